"""The remaining ways to exceed a quota. Bug 2204 is the variant with a mapping."""

import json
import mmap
import os

from harness import expect_true, get_outcome, register_case, write_file
from snapshot_commands import run_diskbound

MAX_BYTES = 4_000_000
FILE_SIZE = 1 << 20


def store_into_holes(path):
    with open(path, "w+b") as file:
        file.truncate(FILE_SIZE)
        with mmap.mmap(file.fileno(), FILE_SIZE) as mapping:
            mapping[:] = b"x" * FILE_SIZE
        os.fsync(file)


def grow_while_linked_elsewhere(path, outside_path):
    write_file(path, b"")
    os.link(path, f"{path}.link")
    os.rename(f"{path}.link", outside_path)
    write_file(path, bytes(FILE_SIZE))
    os.unlink(outside_path)


@register_case("mapping", "link", wrong_result=r"used_bytes is 10485760,")
def check_usage_stays_within_quota(cluster, variant):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    os.mkdir(f"{root}/p")
    run_diskbound(cluster, "project", "create", f"{root}/p")
    run_diskbound(cluster, "quota", "set", f"{root}/p", "--bytes", MAX_BYTES)
    client = cluster.start_client()
    for index in range(10):
        path = f"{root}/p/{index}"
        if cluster.is_control:
            get_outcome(write_file, path, bytes(FILE_SIZE))
        elif variant == "mapping":
            client.run_call(store_into_holes, path)
        else:
            get_outcome(grow_while_linked_elsewhere, path, f"{root}/link")
    (report,) = json.loads(run_diskbound(cluster, "quota", "report", "--json", f"{root}/p"))
    expect_true(
        report["used_bytes"] <= MAX_BYTES + FILE_SIZE,
        f"used_bytes is {report['used_bytes']}, and max_bytes {MAX_BYTES}",
    )
