"""The kernel must not keep every inode that it has seen, since each takes memory in the node."""

import concurrent.futures
import fcntl
import os
import struct

from harness import expect_equal, read_file, register_case, write_file

F_GET_RW_HINT, F_SET_RW_HINT = 1035, 1036
# A write hint is stored only in the kernel's inode, so it ends with that inode's eviction.
HINT, NO_HINT = struct.pack("Q", 2), struct.pack("Q", 0)
# Their product exceeds NodeIdTable::kMinGrowthCount.
DIRECTORY_COUNT, FILES_PER_DIRECTORY = 32, 550
HAS_PRUNING = tuple(map(int, os.uname().release.split("-")[0].split(".")[:2])) >= (6, 18)


def control_hint(path, command, hint):
    with open(path, "rb") as file:
        return fcntl.fcntl(file, command, hint)


def fill_directory(path):
    os.mkdir(path)
    descriptor = os.open(path, os.O_PATH)
    for index in range(FILES_PER_DIRECTORY):
        os.mknod(str(index), dir_fd=descriptor)


@register_case(wrong_result=None if HAS_PRUNING else "the hint of 'unused'", is_intermittent=True)
def check_unused_inode_is_evicted(cluster):
    [node] = cluster.start_nodes("node", lease_seconds=20)
    for name in ("unused", "open"):
        write_file(f"{node}/{name}", b"data")
        control_hint(f"{node}/{name}", F_SET_RW_HINT, HINT)
    os.open(f"{node}/open", os.O_RDONLY)
    with concurrent.futures.ThreadPoolExecutor(DIRECTORY_COUNT) as pool:
        list(pool.map(fill_directory, [f"{node}/{index}" for index in range(DIRECTORY_COUNT)]))
    for name, hint in (("unused", NO_HINT), ("open", HINT)):
        path = f"{node}/{name}"
        expect_equal(control_hint(path, F_GET_RW_HINT, NO_HINT), hint, f"the hint of {name!r}")
        expect_equal(read_file(path), b"data", f"the contents of {name!r}")
