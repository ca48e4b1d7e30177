"""A descriptor that a takeover has failed must give EIO, and no retryable error."""

import os
import signal

from harness import expect_equal, get_outcome, register_case, write_file
from system_calls import Mapping


def store_first_byte(descriptor):
    Mapping(descriptor).store_bytes(0, b"O")


def truncate_repeatedly(descriptor):
    return {get_outcome(os.ftruncate, descriptor, 1) for _ in range(10)}


@register_case()
def check_truncations_during_rejoin(cluster):
    node, _ = cluster.start_nodes("node", "peer")
    write_file(f"{node}/file", b"old")
    clients = [cluster.start_client() for _ in range(2)]
    descriptors = [
        client.run_call(os.open, f"{node}/file", os.O_RDWR) for client in clients
    ]
    clients[0].run_call(store_first_byte, descriptors[0])
    cluster.signal_node("node", signal.SIGSTOP)
    for client, descriptor in zip(clients, descriptors, strict=True):
        client.start_call(truncate_repeatedly, descriptor)
    cluster.wait_for_takeover("node")
    cluster.resume_until_rejoin("node")
    expect_equal(
        [client.receive_outcome() for client in clients], [{"EIO"}] * 2, "the errors"
    )
