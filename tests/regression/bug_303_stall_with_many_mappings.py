"""The expiry of many files' pages must not starve the node's event loop."""

import os
import time

from harness import (
    BackgroundCall,
    expect_equal,
    expect_true,
    read_file,
    register_case,
    write_file,
)
from system_calls import Mapping


def map_files(directory):
    os.mkdir(directory)
    for index in range(750):
        write_file(f"{directory}/{index}", b"x")
        descriptor = os.open(f"{directory}/{index}", os.O_RDONLY)
        Mapping(descriptor, is_writable=False).load_bytes(0, 1)
        os.close(descriptor)


@register_case()
def check_node_answers_after_stall(cluster):
    node, _ = cluster.start_nodes("node", "peer", lease_seconds=20)
    clients = [cluster.start_client() for _ in range(8)]
    for index, client in enumerate(clients):
        client.start_call(map_files, f"{node}/{index}")
    for client in clients:
        assert client.receive_outcome(200) == "ok"
    cluster.inject_fault("--stall", "--duration", "15s")
    time.sleep(15)
    expect_equal(BackgroundCall(read_file, f"{node}/0/0").receive_outcome(40), b"x", "a read")
    expect_true("took over" not in cluster.read_log("peer"), "the node was taken over")
