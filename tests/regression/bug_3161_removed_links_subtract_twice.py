"""Q1: remove-tree gives a quota the room of its hard-linked files twice, until the next recount."""

import json
import os
import time

from harness import expect_true, get_outcome, register_case, wait_until, write_file
from snapshot_commands import run_diskbound

MAX_BYTES = 8 << 20
WRITE_SIZE = 1 << 16
LINKED_FILE_COUNT = 64
# Covers the removal of both levels, at a lease period of 4 s.
WRITE_SECONDS = 10


def read_settled_report(cluster, path):
    (report,) = json.loads(run_diskbound(cluster, "quota", "report", "--json", path))
    return not report["is_counting"] and report


@register_case()
def check_quota_holds_during_removal(cluster):
    (root,) = cluster.start_nodes("node")
    os.makedirs(f"{root}/p/tree/copy")
    run_diskbound(cluster, "project", "create", f"{root}/p")
    run_diskbound(cluster, "quota", "set", f"{root}/p", "--bytes", MAX_BYTES)
    for index in range(LINKED_FILE_COUNT):
        write_file(f"{root}/p/tree/{index}", bytes(WRITE_SIZE))
        if not cluster.is_control:
            os.link(f"{root}/p/tree/{index}", f"{root}/p/tree/copy/{index}")
    write_file(f"{root}/p/kept", bytes(MAX_BYTES // 2))
    run_diskbound(cluster, "remove-tree", f"{root}/p/tree")
    deadline = time.monotonic() + WRITE_SECONDS
    with open(f"{root}/p/output", "wb", buffering=0) as file:
        while time.monotonic() < deadline:
            if get_outcome(file.write, bytes(WRITE_SIZE)) == "EDQUOT":
                time.sleep(0.005)
    wait_until(
        lambda: read_settled_report(cluster, f"{root}/p"), "the recounts have ended"
    )
    size = sum(os.stat(f"{root}/p/{name}").st_size for name in ("kept", "output"))
    expect_true(
        size <= MAX_BYTES * 1.01 + WRITE_SIZE,
        f"the files have {size} bytes, and max_bytes is {MAX_BYTES}",
    )
