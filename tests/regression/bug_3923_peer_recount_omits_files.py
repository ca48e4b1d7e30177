"""`project recount` must charge each file that has a link in the project (Q13).

That includes a project that a peer is counting. The control omits the peer's count.
"""

import json
import os
import time

from harness import expect_equal, register_case, wait_until, write_file
from snapshot_commands import run_diskbound

FILE_SIZE = 1 << 20


def read_report(cluster, root):
    return json.loads(run_diskbound(cluster, "quota", "report", root, "--json"))


def recount_beside_peer(cluster, lease_seconds, latency, delay_seconds):
    root, peer = cluster.start_nodes("node", "peer", lease_seconds=lease_seconds)
    for name in "abc":
        run_diskbound(cluster, "project", "create", f"{root}/{name}")
    os.mkdir(f"{root}/b/scratch")
    cluster.run_command("mkdir", "-p", f"{root}/b" + "/d" * 200).check_returncode()
    # The file then counts in no project: bug 3121.
    write_file(f"{root}/a/file", bytes(FILE_SIZE))
    for name in "bc":
        os.link(f"{root}/a/file", f"{root}/{name}/file")
    os.unlink(f"{root}/a/file")
    run_diskbound(cluster, "project", "recount", f"{root}/a")

    # Each count of b takes about 600 times `latency`.
    cluster.inject_fault("--kind", "read", "--latency", latency)
    if not cluster.is_control:
        run_diskbound(cluster, "remove-tree", f"{peer}/b/scratch")
        time.sleep(delay_seconds)
    run_diskbound(cluster, "project", "recount", f"{root}/b")
    cluster.clear_faults()
    wait_until(
        lambda: not any(row["is_counting"] for row in read_report(cluster, root)),
        "the recounts have ended",
    )
    total = sum(row["used_bytes"] for row in read_report(cluster, root))
    expect_equal(total, FILE_SIZE, "the total usage")


@register_case()
def check_recount_finds_omitted_file(cluster):
    recount_beside_peer(cluster, lease_seconds=20, latency="8ms", delay_seconds=2)


@register_case(wrong_result="the total usage: 0,", is_intermittent=True)
def check_recount_after_adoption_finds_omitted_file(cluster):
    """After a lease period, the node that maintains the catalog walks the peer's snapshot too."""
    recount_beside_peer(cluster, lease_seconds=6, latency="25ms", delay_seconds=11)
