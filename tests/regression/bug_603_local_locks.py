"""The kernel grants locks on directories and FIFOs without a request."""

import fcntl
import os

from harness import expect_true, get_outcome, register_case


@register_case("directory", "fifo", wrong_result="both nodes have the exclusive lock")
def check_one_holder(cluster, variant):
    roots = cluster.start_nodes("node", "peer", lease_seconds=20)
    (os.mkdir if variant == "directory" else os.mkfifo)(f"{roots[0]}/lock")
    descriptors = [os.open(f"{root}/lock", os.O_RDONLY | os.O_NONBLOCK) for root in roots]
    mode = fcntl.LOCK_EX | fcntl.LOCK_NB
    outcomes = [get_outcome(fcntl.flock, descriptor, mode) for descriptor in descriptors]
    expect_true(outcomes != ["ok", "ok"], "both nodes have the exclusive lock")
