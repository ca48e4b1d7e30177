"""A write that no counter has taken is counted, even if its node crashes."""

import json
import os
import signal
import time

from harness import expect_equal, register_case, write_file
from lun_file import get_inode_sector
from snapshot_commands import run_diskbound

EPOCH_SECTOR = 10
CATALOG_SECTOR = 96
FILE_SIZE = 1 << 20


def crash_after_uncounted_write(cluster, unwritable_sectors):
    root, writer = cluster.start_nodes("node", "writer", lease_seconds=10)
    project = f"{root}/project"
    run_diskbound(cluster, "project", "create", project)
    os.mkdir(f"{project}/directory")
    write_file(f"{project}/directory/file", b"")
    descriptor = os.open(f"{writer}/project/directory/file", os.O_WRONLY)
    # The cut makes `writer` read the file's ancestors again.
    run_diskbound(cluster, "snapshot", "create", f"{project}@cut")
    fault = ["--initiator", "writer", "--fail", "--sectors"]
    cluster.inject_fault(*fault, get_inode_sector(f"{project}/directory"))
    for sector in unwritable_sectors:
        cluster.inject_fault(*fault, sector, "--kind", "caw")
    os.write(descriptor, bytes(FILE_SIZE))
    os.fsync(descriptor)
    os.close(descriptor)
    cluster.stop_node("writer", signal.SIGKILL)
    cluster.clear_faults()
    cluster.wait_for_takeover("writer")
    return project


def expect_exact_usage(cluster, project, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    while True:
        (report,) = json.loads(run_diskbound(cluster, "quota", "report", "--json", project))
        if report["used_bytes"] == FILE_SIZE or time.monotonic() > deadline:
            break
        time.sleep(0.2)
    expect_equal(report["used_bytes"], FILE_SIZE, "used_bytes")


@register_case()
def check_recount_follows_with_unwritable_catalog(cluster):
    project = crash_after_uncounted_write(cluster, [CATALOG_SECTOR])
    expect_exact_usage(cluster, project, timeout_seconds=60)


@register_case(wrong_result=r"used_bytes: 0,", is_intermittent=True)
def check_recount_follows_with_unwritable_epoch_record(cluster):
    project = crash_after_uncounted_write(cluster, [CATALOG_SECTOR, EPOCH_SECTOR])
    expect_exact_usage(cluster, project, timeout_seconds=5)
