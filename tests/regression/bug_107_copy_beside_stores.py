"""copy_file_range must keep the stores to other bytes of the pages that it writes."""

import mmap
import os

from harness import expect_equal, read_file, register_case, write_file
from system_calls import PAGE_SIZE

COUNTER_INDEX = 256


def repeat_copy(directory):
    source = os.open(f"{directory}/source", os.O_RDONLY)
    target = os.open(f"{directory}/target", os.O_WRONLY)
    for _ in range(300):
        assert os.copy_file_range(source, target, 64, 0, 0) == 64


@register_case()
def check_counter_beside_copies(cluster):
    node, peer = cluster.start_nodes(
        "node", "peer", mount_options="read_leases=on", lease_seconds=20
    )
    for name in ("source", "target"):
        write_file(f"{node}/{name}", bytes(PAGE_SIZE))
    mapping = mmap.mmap(os.open(f"{node}/target", os.O_RDWR), PAGE_SIZE)
    words = memoryview(mapping).cast("Q")
    copier = cluster.start_client(prefix=["nice", "-n", "19"])
    copier.start_call(repeat_copy, node)
    increment_count = 0
    while (outcome := copier.receive_outcome(0)) == "BLOCKED":
        words[COUNTER_INDEX] += 1
        increment_count += 1
    expect_equal(outcome, "ok", "the copies")
    mapping.flush()
    stored_words = memoryview(read_file(f"{peer}/target")).cast("Q")
    expect_equal(stored_words[COUNTER_INDEX], increment_count, "the counter")
