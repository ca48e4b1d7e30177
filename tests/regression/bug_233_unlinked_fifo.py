"""The kernel opens a FIFO without a request, so its inode is reclaimed while it is in use."""

import os
import stat

from harness import expect_equal, get_outcome, register_case, wait_until


def remove_and_reclaim(node, remove, path):
    def get_inode_count():
        statistics = os.statvfs(node)
        return statistics.f_files - statistics.f_ffree

    inode_count = get_inode_count()
    remove(path)
    wait_until(lambda: get_inode_count() < inode_count, "the inode is reclaimed")


@register_case()
def check_fstat_of_unlinked_fifo(cluster):
    [node] = cluster.start_nodes("node")
    os.mkfifo(f"{node}/fifo", 0o600)
    descriptor = os.open(f"{node}/fifo", os.O_RDWR)
    remove_and_reclaim(node, os.unlink, f"{node}/fifo")
    outcome = get_outcome(lambda: (os.fstat(descriptor).st_mode, os.fstat(descriptor).st_nlink))
    expect_equal(outcome, (stat.S_IFIFO | 0o600, 0), "the mode and the link count")


@register_case()
def check_parent_of_removed_working_directory(cluster):
    [node] = cluster.start_nodes("node", mount_options="default_permissions")
    os.mkdir(f"{node}/job")
    os.chdir(f"{node}/job")
    remove_and_reclaim(node, os.rmdir, f"{node}/job")
    expect_equal(get_outcome(os.chdir, ".."), "ok", "chdir to the parent")
