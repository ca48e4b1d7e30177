"""A backlog must not raise the cost of each file, or an overload sustains itself."""

import os
import time

from harness import expect_true, register_case
from system_calls import MIB

FILE_COUNT = 16
WRITES_PER_FILE = 6


def count_caws(cluster, prefix, file_indexes):
    """Returns the CAWs of one write to each of `file_indexes`, at a constant total rate."""
    first_count = cluster.get_json("fault", "--counters")["total"]["caws"]
    flags = os.O_WRONLY | os.O_CREAT
    descriptors = [os.open(f"{prefix}{index}", flags) for index in range(FILE_COUNT)]
    for index in file_indexes:
        os.write(descriptors[index], bytes(MIB))
        time.sleep(0.03)
    for descriptor in descriptors:
        os.close(descriptor)
    return cluster.get_json("fault", "--counters")["total"]["caws"] - first_count


@register_case(wrong_result=r"concurrent streams take \d{3} CAWs")
def check_concurrent_streams(cluster):
    [node] = cluster.start_nodes("node", size="500M")
    file_indexes = list(range(FILE_COUNT)) * WRITES_PER_FILE
    sequential_count = count_caws(cluster, f"{node}/sequential", sorted(file_indexes))
    concurrent_count = count_caws(cluster, f"{node}/concurrent", file_indexes)
    expect_true(
        concurrent_count < 1.25 * sequential_count,
        f"concurrent streams take {concurrent_count} CAWs, and sequential ones {sequential_count}",
    )
