"""Killing one process must not fail the listing that another shares with it."""

import ctypes
import os
import signal
import time

from harness import expect_equal, register_case, write_file
from system_calls import libc, raise_on_failure


def read_directory(descriptor):
    """Unlike os.listdir, this sends no request but READDIR. Returns whether it has found "file"."""
    buffer = ctypes.create_string_buffer(4096)
    raise_on_failure(libc.getdents64(descriptor, buffer, len(buffer)))
    return b"file" in buffer.raw


@register_case()
def check_listing_survives_killed_listers(cluster):
    [node] = cluster.start_nodes("node", lease_seconds=60)
    write_file(f"{node}/file", b"")
    clients = [cluster.start_client() for _ in range(3)]
    descriptors = [client.run_call(os.open, node, os.O_RDONLY) for client in clients]
    cluster.inject_fault("--stall")
    for client, descriptor in zip(clients, descriptors):
        client.start_call(read_directory, descriptor)
        time.sleep(0.3)
    for client in clients[:2]:
        client.send_signal(signal.SIGKILL)
        cluster.wait_for_exit(client.process_id)
    cluster.clear_faults()
    expect_equal(clients[2].receive_outcome(), True, "the result of the remaining listing")
