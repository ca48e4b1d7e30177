"""The result of a truncation must say whether it has taken effect on all nodes."""

import os

from harness import (
    expect_equal,
    expect_true,
    get_outcome,
    read_file,
    register_case,
    write_file,
)
from stalled_peers import stall_request_polls


@register_case()
def check_shrink_beside_stalled_polls(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=10)
    write_file(f"{peer}/file", b"old")
    os.open(f"{peer}/file", os.O_WRONLY | os.O_APPEND)
    stall_request_polls(cluster, "peer")
    expect_equal(get_outcome(os.truncate, f"{node}/file", 0), "ETIMEDOUT", "the truncation")
    expect_equal(read_file(f"{node}/file"), b"old", "the contents")


@register_case()
def check_failed_open_keeps_contents(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    for skip_count in range(20):
        name = f"file-{skip_count}"
        write_file(f"{peer}/{name}", b"old")
        cluster.inject_fault(
            *["--initiator", "node", "--kind", "read", "--skip", skip_count],
            *["--fail", "--duration", "300ms"],
        )
        outcome = get_outcome(os.open, f"{node}/{name}", os.O_WRONLY | os.O_TRUNC)
        cluster.clear_faults()
        is_empty = not read_file(f"{peer}/{name}")
        expect_true(isinstance(outcome, int) == is_empty, f"{name}: {outcome=}, {is_empty=}")
