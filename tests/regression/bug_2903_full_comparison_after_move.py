"""`snapshot diff` compares all files after a file has passed through the project."""

import os
import time

from harness import expect_equal, get_outcome, register_case, wait_until, write_file
from snapshot_commands import run_diskbound


@register_case()
def check_diff_uses_change_hints(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    for project in "pq":
        os.mkdir(f"{root}/{project}")
        run_diskbound(cluster, "project", "create", f"{root}/{project}")
    os.makedirs(f"{root}/q/inbox")
    write_file(f"{root}/q/inbox/file", b"old")
    run_diskbound(cluster, "snapshot", "create", f"{root}/p@old")
    source = f"{root}/q/inbox/file"
    if not cluster.is_control:
        os.rename(source, f"{root}/p/file")
        source = f"{root}/p/file"
    os.rename(source, f"{root}/q/done")
    write_file(f"{root}/q/done", b"new")
    run_diskbound(cluster, "snapshot", "create", f"{root}/p@new")
    result = cluster.run_command(cluster.binary, "snapshot", "diff", f"{root}/p@old", "@new")
    expect_equal(result.stderr, "", "the standard error of snapshot diff")


@register_case(
    wrong_result=r"the standard error of snapshot diff: .*comparing all files: sector \d+ has no copy",
    is_intermittent=True,
)
def check_diff_uses_change_hints_for_a_moved_directory(cluster):
    (root,) = cluster.start_nodes("node", size="256M")
    for project in "pq":
        run_diskbound(cluster, "project", "create", f"{root}/{project}")
    os.mkdir(f"{root}/q/directory")
    run_diskbound(cluster, "snapshot", "create", f"{root}/p@old")
    # The directory's version of that instant gets a copy, whose block is then reused.
    run_diskbound(cluster, "snapshot", "create", f"{root}/q@temporary")
    os.chmod(f"{root}/q/directory", 0o700)
    run_diskbound(cluster, "snapshot", "delete", f"{root}/q@temporary")
    time.sleep(8)
    get_outcome(write_file, f"{root}/filler", b"x" * (256 << 20))
    os.unlink(f"{root}/filler")
    wait_until(lambda: os.statvfs(root).f_bavail > 1000, "the filler has been freed")
    os.rename(f"{root}/q/directory", f"{root}/p/directory")
    write_file(f"{root}/p/directory/file", b"new")
    run_diskbound(cluster, "snapshot", "create", f"{root}/p@new")
    result = cluster.run_command(cluster.binary, "snapshot", "diff", f"{root}/p@old", "@new")
    expect_equal(result.stderr, "", "the standard error of snapshot diff")
