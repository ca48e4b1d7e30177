"""Overwrites of sparse files must not refuse other accesses in a project that has room.

In the control cases, the overwritten files have no holes.
"""

import mmap
import os
import time

from harness import expect_equal, register_case, write_file
from snapshot_commands import run_diskbound

MIB = 1 << 20
FILE_COUNT = 6
DATA_SIZE = 6 * MIB
SECONDS = 6


def overwrite_data(path):
    mapping = mmap.mmap(os.open(path, os.O_RDWR), DATA_SIZE)
    end_time = time.monotonic() + SECONDS
    while time.monotonic() < end_time:
        mapping[:] = b"y" * DATA_SIZE
        mapping.flush()


def overwrite_by_writes(path):
    descriptor = os.open(path, os.O_WRONLY)
    end_time = time.monotonic() + SECONDS
    while time.monotonic() < end_time:
        for offset in range(0, DATA_SIZE, MIB):
            os.pwrite(descriptor, b"y" * MIB, offset)


def access_holes(path, variant):
    """Adds at most 256 blocks."""
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0) if variant in ("load", "store") else None
    if mapping:
        mapping.madvise(mmap.MADV_RANDOM)
    end_time = time.monotonic() + SECONDS
    for offset in range(0, 200 * MIB, MIB):
        if time.monotonic() > end_time:
            break
        if variant == "write":
            os.pwrite(descriptor, b"z", offset)
        elif variant == "large_write":
            os.pwrite(descriptor, b"z" * MIB, 0)
            os.ftruncate(descriptor, 0)
        elif variant == "store":
            mapping[offset] = 1
        else:
            assert mapping[offset] == 0
        time.sleep(SECONDS / 200)
    return "done"


def access_holes_during_overwrites(cluster, variant, overwrite=overwrite_data):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    run_diskbound(cluster, "project", "create", f"{root}/p")
    run_diskbound(cluster, "quota", "set", f"{root}/p", "--bytes", 40 * MIB)
    paths = [f"{root}/p/{index}" for index in range(FILE_COUNT)]
    for path in paths:
        write_file(path, b"x" * DATA_SIZE)
        if not cluster.is_control:
            os.truncate(path, 1024 * MIB)
    write_file(f"{root}/p/other", b"")
    os.truncate(f"{root}/p/other", 1024 * MIB)
    reader, *writers = (cluster.start_client() for _ in range(FILE_COUNT + 1))
    for writer, path in zip(writers, paths):
        writer.start_call(overwrite, path)
    outcome = reader.get_outcome(access_holes, f"{root}/p/other", variant)
    for writer in writers:
        writer.receive_outcome()
    assert os.statvfs(f"{root}/p").f_bavail > 800
    expect_equal(outcome, "done", "the accesses")


@register_case("load", "store")
def check_project_with_room_admits_page_faults(cluster, variant):
    access_holes_during_overwrites(cluster, variant)


@register_case("beside_stores", "beside_writes")
def check_project_with_room_admits_writes(cluster, variant):
    if variant == "beside_stores":
        access_holes_during_overwrites(cluster, "write")
    else:
        access_holes_during_overwrites(cluster, "large_write", overwrite_by_writes)
