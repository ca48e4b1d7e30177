"""Opening a publisher read all of the caller's descriptors, on workers that other calls need."""

import os
import re
import resource

from client_library import load_library, publish_files
from harness import expect_equal, expect_true, read_file, register_case

DESCRIPTOR_COUNT = 4000


def open_descriptors():
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
    for _ in range(DESCRIPTOR_COUNT):
        os.open(os.devnull, os.O_RDONLY)


def count_read_calls(process_id):
    return int(re.search(rb"syscr: (\d+)", read_file(f"/proc/{process_id}/io"))[1])


@register_case()
def check_open_reads_no_unrelated_descriptor(cluster):
    [mount] = cluster.start_nodes("node", lease_seconds=20)
    client = cluster.start_client()
    client.run_call(load_library, cluster.binary)
    client.run_call(open_descriptors)
    read_counts = []
    for _ in range(5):
        start_count = count_read_calls(cluster.node_process_ids["node"])
        expect_equal(
            client.get_outcome(publish_files, mount, {"tile": b"x"}),
            ["ok"],
            "the batch",
        )
        read_counts.append(
            count_read_calls(cluster.node_process_ids["node"]) - start_count
        )
    # The node's background work can only add to a count.
    expect_true(
        min(read_counts) < DESCRIPTOR_COUNT, f"the node's reads per open: {read_counts}"
    )
