"""A running count retains deleted files although users other than root get ENOSPC."""

import json
import os
import time

from harness import expect_equal, register_case, wait_until, write_file
from snapshot_commands import run_diskbound

USER_ID = 1000


def write_as_user(cluster, path, megabyte_count):
    """Returns the last message of dd, or "ok"."""
    command = ["dd", "if=/dev/zero", f"of={path}", "bs=1M", f"count={megabyte_count}"]
    result = cluster.run_command(*command, "status=none", user=USER_ID, group=USER_ID)
    return result.stderr.split(": ")[-1].strip() or "ok"


def is_counting(cluster, project):
    return json.loads(run_diskbound(cluster, "quota", "report", project, "--json"))[0][
        "is_counting"
    ]


@register_case()
def check_deletion_frees_space(cluster):
    counter, writer = cluster.start_nodes(
        "counter", "writer", size="1300M", lease_seconds=8
    )
    statistics = os.statvfs(writer)
    assert statistics.f_blocks * statistics.f_frsize > 1e9, "a smaller volume has no reserve"
    project = f"{writer}/project"
    run_diskbound(cluster, "project", "create", project)
    os.chown(project, USER_ID, USER_ID)
    cluster.run_command(
        "mkdir", "-p", f"{counter}/project" + "/d" * 1200
    ).check_returncode()
    write_file(f"{project}/old", bytes(200_000_000))
    assert (
        write_as_user(cluster, f"{project}/filler", 2000) == "No space left on device"
    )
    # A count that retains nothing still ends while only root's reserve is left.
    run_diskbound(cluster, "project", "recount", project)

    # The count of the chain then takes over 90 s on any node, as that of millions of files does.
    cluster.inject_fault("--kind", "read", "--latency", "40ms")
    if not cluster.is_control:
        cluster.start_process(
            cluster.binary, "project", "recount", f"{counter}/project"
        )
        wait_until(
            lambda: is_counting(cluster, project), "the count has been requested"
        )
        # The case passes without the fix if the count's snapshot takes longer.
        time.sleep(3)
    os.unlink(f"{project}/old")
    deadline = time.monotonic() + 8 * cluster.lease_seconds
    while os.statvfs(writer).f_bavail * 4096 < 100e6 and time.monotonic() < deadline:
        time.sleep(0.1)
    outcome = write_as_user(cluster, f"{project}/new", 50)
    cluster.clear_faults()
    expect_equal(outcome, "ok", "the write after the deletion")
