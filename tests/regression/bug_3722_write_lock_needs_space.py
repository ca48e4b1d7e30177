"""A load from a file that a snapshot contains must not take root's reserve.

The control case has no snapshot.
"""

import mmap
import os

from harness import expect_true, register_case, set_user, write_file
from snapshot_commands import run_diskbound

USER_ID = 1234
MIB = 1 << 20
BLOCK_SIZE = 4096


def create_files(cluster, root, file_count, free_bytes):
    run_diskbound(cluster, "project", "create", f"{root}/p")
    for index in range(file_count):
        write_file(f"{root}/p/{index}", b"x")
        os.chown(f"{root}/p/{index}", USER_ID, USER_ID)
    with open(f"{root}/filler", "wb", buffering=0) as file:
        file.writelines([bytes(MIB)] * ((os.statvfs(root).f_bfree * BLOCK_SIZE - free_bytes) >> 20))
    if not cluster.is_control:
        run_diskbound(cluster, "snapshot", "create", f"{root}/p@base")


def load_from_files(root, file_count, user_id):
    set_user(user_id)
    for index in range(file_count):
        with (
            open(f"{root}/p/{index}", "r+b") as file,
            mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping,
        ):
            assert mapping[0] == ord("x")


@register_case()
def check_loads_leave_root_reserve(cluster):
    # The reserve has 26 MB, of which users may take a sixteenth, or 400 blocks.
    (root,) = cluster.start_nodes("node", size="1300M", lease_seconds=20)
    create_files(cluster, root, 800, 20_000_000)
    free_count = os.statvfs(root).f_bfree
    cluster.start_client().run_call(load_from_files, root, 800, USER_ID)
    taken_count = free_count - os.statvfs(root).f_bfree
    expect_true(taken_count <= 400, f"the user has taken {taken_count} blocks of root's reserve")
