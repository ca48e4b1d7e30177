"""Q1: a directory's rename into a project counts a peer's buffered writes to the files below it."""

import json
import os
import time

from harness import BackgroundCall, expect_true, get_outcome, register_case, write_file
from lun_file import get_inode_sector
from snapshot_commands import run_diskbound

MAX_BYTES = 4_000_000
WRITE_SIZE = 1 << 20
WRITE_COUNT = 20


def create_project(cluster):
    writer, mover = cluster.start_nodes("writer", "mover", lease_seconds=20)
    for directory in ("p", "job"):
        os.mkdir(f"{mover}/{directory}")
    run_diskbound(cluster, "project", "create", f"{mover}/p")
    run_diskbound(cluster, "quota", "set", f"{mover}/p", "--bytes", MAX_BYTES)
    return writer, mover


def expect_usage_within_quota(cluster, mover):
    (report,) = json.loads(
        run_diskbound(cluster, "quota", "report", "--json", f"{mover}/p")
    )
    expect_true(
        report["used_bytes"] <= MAX_BYTES + WRITE_SIZE,
        f"used_bytes is {report['used_bytes']}, and max_bytes {MAX_BYTES}",
    )


@register_case()
def check_quota_limits_writes_of_peer(cluster):
    writer, mover = create_project(cluster)
    descriptor = os.open(f"{writer}/job/output", os.O_WRONLY | os.O_CREAT)
    for _ in range(WRITE_COUNT):
        os.write(descriptor, bytes(WRITE_SIZE))
    if cluster.is_control:
        os.fsync(descriptor)
    get_outcome(os.rename, f"{mover}/job", f"{mover}/p/job")
    os.close(descriptor)
    expect_usage_within_quota(cluster, mover)


@register_case(wrong_result=r"used_bytes is 20971520,", is_intermittent=True)
def check_quota_limits_writes_during_rename(cluster):
    writer, mover = create_project(cluster)
    sector = get_inode_sector(f"{mover}/job")
    # The rename counts the directory before it changes this inode.
    cluster.inject_fault(
        "--initiator", "mover", "--kind", "caw", "--sectors", sector, "--stall"
    )
    rename = BackgroundCall(os.rename, f"{mover}/job", f"{mover}/p/job")
    time.sleep(1)
    get_outcome(write_file, f"{writer}/job/output", bytes(WRITE_COUNT * WRITE_SIZE))
    cluster.clear_faults()
    rename.receive_outcome()
    run_diskbound(cluster, "project", "recount", f"{mover}/p")
    expect_usage_within_quota(cluster, mover)
