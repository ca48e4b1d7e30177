"""The kernel grants leases, and locks on directories and FIFOs, without a request."""

import fcntl
import os
import signal

from harness import expect_equal, expect_true, get_outcome, register_case, write_file


@register_case("directory", "fifo", wrong_result="both nodes have the exclusive lock")
def check_one_holder(cluster, variant):
    roots = cluster.start_nodes("node", "peer", lease_seconds=20)
    (os.mkdir if variant == "directory" else os.mkfifo)(f"{roots[0]}/lock")
    descriptors = [os.open(f"{root}/lock", os.O_RDONLY | os.O_NONBLOCK) for root in roots]
    mode = fcntl.LOCK_EX | fcntl.LOCK_NB
    outcomes = [get_outcome(fcntl.flock, descriptor, mode) for descriptor in descriptors]
    expect_true(outcomes != ["ok", "ok"], "both nodes have the exclusive lock")


@register_case(wrong_result="the open for writing: 'ok',")
def check_open_breaks_lease(cluster):
    """The control opens the file on the node that has the lease."""
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    write_file(f"{peer}/file", b"data")
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    fcntl.fcntl(os.open(f"{node}/file", os.O_RDONLY), fcntl.F_SETLEASE, fcntl.F_RDLCK)
    path = f"{node if cluster.is_control else peer}/file"
    outcome = get_outcome(lambda: os.close(os.open(path, os.O_WRONLY | os.O_NONBLOCK)))
    expect_equal(outcome, "EAGAIN", "the open for writing")
