"""The rename of a large directory into a project with a quota fails after one count."""

import os

from harness import expect_equal, get_outcome, register_case
from snapshot_commands import run_diskbound

LEASE_SECONDS = 8


@register_case()
def check_uncounted_directory_is_refused(cluster):
    (mount,) = cluster.start_nodes("node", lease_seconds=LEASE_SECONDS)
    for name in ("scratch", "products"):
        run_diskbound(cluster, "project", "create", f"{mount}/{name}")
    if not cluster.is_control:
        run_diskbound(cluster, "quota", "set", f"{mount}/products", "--bytes", "1G")
    # With the latency, the count of this chain exceeds its timeout of half a lease period.
    cluster.run_command(
        "mkdir", "-p", f"{mount}/scratch/job" + "/d" * 600
    ).check_returncode()
    cluster.inject_fault("--latency", "5ms")
    outcome = get_outcome(os.rename, f"{mount}/scratch/job", f"{mount}/products/job")
    expect_equal(outcome, "ok" if cluster.is_control else "EXDEV", "the rename")
