"""`scrub` reports no damage in the files of a tree that `remove-tree` has freed meanwhile."""

import os
import signal

from harness import expect_equal, register_case, wait_until, write_file
from snapshot_commands import run_diskbound

FILE_COUNT = 40
FILE_SIZE = 120_000
OTHER_FILE_COUNT = 640


@register_case()
def check_scrub_ignores_removed_tree(cluster):
    creator, writer = cluster.start_nodes("creator", "writer", size="600M")
    # The inodes and leaves are between other files, so only the data is unmapped.
    os.mkdir(f"{creator}/tree")
    for index in range(FILE_COUNT):
        write_file(f"{creator}/tree/{index}", b"")
        write_file(f"{creator}/other-{index}", b"data")
    for index in range(FILE_COUNT, OTHER_FILE_COUNT):
        write_file(f"{creator}/other-{index}", b"data")
    for index in range(FILE_COUNT):
        write_file(f"{writer}/tree/{index}", os.urandom(FILE_SIZE))
    wait_until(
        lambda: count_used_inodes(creator) > FILE_COUNT + OTHER_FILE_COUNT,
        "statfs counts the files",
    )
    scrub, _ = cluster.start_service(
        "scrub",
        "so far read",
        cluster.binary,
        "scrub",
        cluster.device,
        "/tree",
        "--bandwidth",
        "1M",
    )
    os.kill(scrub, signal.SIGSTOP)
    used_inode_count = count_used_inodes(creator)
    if cluster.is_control:
        cluster.run_command("rm", "-r", f"{creator}/tree")
    else:
        run_diskbound(cluster, "remove-tree", f"{creator}/tree")
    wait_until(
        lambda: count_used_inodes(creator) <= used_inode_count - FILE_COUNT, "the tree is freed"
    )
    wait_until(lambda: cluster.get_json("status")["orphan_count"] == 0, "the data is freed")
    run_diskbound(cluster, "trim", creator)
    os.kill(scrub, signal.SIGCONT)

    exit_code = cluster.wait_for_exit(scrub)
    findings = [line for line in cluster.read_log("scrub").splitlines() if "/tree" in line]
    expect_equal(exit_code, 0, f"the exit code of scrub ({''.join(findings[:1])})")


def count_used_inodes(mount):
    status = os.statvfs(mount)
    return status.f_files - status.f_ffree
