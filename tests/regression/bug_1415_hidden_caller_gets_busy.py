"""Hidden callers share one lookup history, which must not fail their unrelated renames."""

import collections
import itertools
import os
import time

from harness import expect_equal, get_outcome, register_case
from transfer_calls import start_node_and_peer

DURATION_SECONDS = 5


def replace_private_names(directory):
    """Returns the outcome counts of rename and rmdir in `directory`, which no other process uses."""
    os.mkdir(directory)
    outcomes = collections.Counter()
    deadline = time.monotonic() + DURATION_SECONDS
    while not outcomes or time.monotonic() < deadline:
        get_outcome(os.mknod, f"{directory}/new")
        outcomes["rename: " + get_outcome(os.rename, f"{directory}/new", f"{directory}/file")] += 1
        get_outcome(os.mkdir, f"{directory}/child")
        outcomes["rmdir: " + get_outcome(os.rmdir, f"{directory}/child")] += 1
        get_outcome(os.unlink, f"{directory}/file")
    return outcomes


def poll_open_directories(prefix):
    # The lookup of a new directory reads the device, since the node has no key for it.
    for index in itertools.count():
        directory = f"{prefix}-{index}"
        os.mkdir(directory)
        descriptor = os.open(directory, os.O_RDONLY)
        for _ in range(3):
            os.stat(directory)
            time.sleep(0.01)
        os.close(descriptor)


@register_case("on", "off")
def check_private_names_with_read_leases(cluster, variant):
    cluster.options.mount_options = f"read_leases={variant}"
    node, _ = start_node_and_peer(cluster, "default" if cluster.is_control else "hidden_caller")
    cluster.inject_fault("--latency", "1ms")
    cluster.start_client().start_call(poll_open_directories, f"{node}/unrelated")
    outcomes = replace_private_names(f"{node}/private")
    expect_equal(set(outcomes), {"rename: ok", "rmdir: ok"}, f"the outcomes {dict(outcomes)}")
