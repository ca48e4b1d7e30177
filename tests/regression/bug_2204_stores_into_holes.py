"""Stores into the holes of a mapped file stop at the quota, and none that has succeeded is lost."""

import json
import mmap
import os

from harness import expect_equal, expect_true, read_file, register_case
from snapshot_commands import run_diskbound

MIB = 1 << 20
MAX_BYTES = 4_000_000
# The dirty pages of a mount by root take 16 MiB. The rest allows for running writebacks.
MAX_EXCESS = 48 * MIB


def store_into_holes(path, size, loads_first=False):
    """Stores the number of filled MiB in `path`.count, because SIGBUS ends the process."""
    with open(path, "w+b") as file, open(f"{path}.count", "wb") as count_file:
        file.truncate(size)
        with mmap.mmap(file.fileno(), size) as mapping:
            if loads_first:
                assert not any(mapping[:: mmap.PAGESIZE])
            for index in range(size // MIB):
                mapping[index * MIB : (index + 1) * MIB] = b"x" * MIB
                count_file.truncate(index + 1)
        os.fsync(file)
    return "stored"


def fill_project(cluster, file_count, size, loads_first=False):
    """Returns the project's used_bytes."""
    root, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    os.mkdir(f"{root}/p")
    run_diskbound(cluster, "project", "create", f"{root}/p")
    run_diskbound(cluster, "quota", "set", f"{root}/p", "--bytes", MAX_BYTES)
    for index in range(file_count):
        outcome = cluster.start_client().get_outcome(
            store_into_holes, f"{root}/p/{index}", size, loads_first
        )
        expect_true(outcome in ("stored", "SIGBUS"), f"the stores give {outcome}")
        stored_size = os.stat(f"{peer}/p/{index}.count").st_size * MIB
        contents = read_file(f"{peer}/p/{index}")[:stored_size]
        expect_equal(contents.count(b"x"), stored_size, "the stored bytes")
    (report,) = json.loads(
        run_diskbound(cluster, "quota", "report", "--json", f"{root}/p")
    )
    return report["used_bytes"]


@register_case("small_files", "large_file")
def check_stores_stop_at_quota(cluster, variant):
    file_count, size, max_excess = (
        (7, MIB, MIB) if variant == "small_files" else (1, 128 * MIB, MAX_EXCESS)
    )
    used_bytes = fill_project(cluster, file_count, size)
    expect_true(used_bytes <= MAX_BYTES + max_excess, f"used_bytes is {used_bytes}")


@register_case(wrong_result=r"used_bytes is [56]\d{7}$", is_intermittent=True)
def check_stores_into_cached_holes_stop_at_quota(cluster):
    used_bytes = fill_project(cluster, 1, 64 * MIB, loads_first=not cluster.is_control)
    expect_true(used_bytes <= MAX_BYTES + MAX_EXCESS, f"used_bytes is {used_bytes}")


def load_from_hole(path):
    with (
        open(path, "r+b") as file,
        mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping,
    ):
        return mapping[-1]


@register_case(wrong_result=r"the load: 'SIGBUS'")
def check_load_from_hole_in_full_project(cluster):
    root = cluster.get_mount_point("node")
    fill_project(cluster, 1, MIB if cluster.is_control else 64 * MIB)
    with open(f"{root}/p/sparse", "wb") as file:
        file.truncate(MIB)
    expect_equal(
        cluster.start_client().get_outcome(load_from_hole, f"{root}/p/sparse"),
        0,
        "the load",
    )
