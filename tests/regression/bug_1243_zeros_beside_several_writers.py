"""Several writers after a peer's truncation must not expose zeros beyond the end to sendfile."""

import os
import random
import time

from direct_sendfile import require_direct_sendfile
from harness import expect_true, register_case, write_file
from system_calls import RWF_APPEND

PREFIX_SIZE = 1000
RUN_SECONDS = 15


def append_record(descriptor):
    size = random.choice((50, 50, 50, random.randrange(50, 10000)))
    os.pwritev(descriptor, [b"a" * size], 0, RWF_APPEND)


def truncate_to_prefix(descriptor):
    os.ftruncate(descriptor, PREFIX_SIZE)


def has_sent_zeros(descriptor):
    with open(os.memfd_create("copy"), "rb") as target:
        offset = random.choice((0, random.randrange(41000)))
        size = os.sendfile(target.fileno(), descriptor, offset, 1 << 19)
        return b"\0" in os.pread(target.fileno(), size, 0)


def repeat_call(function, path, flags, max_delay, marker_path):
    """Repeats `function` until `marker_path` exists, and creates that if it returns true."""
    descriptor = os.open(path, flags)
    deadline = time.monotonic() + RUN_SECONDS
    while time.monotonic() < deadline and not os.path.exists(marker_path):
        if function(descriptor):
            write_file(marker_path, b"")
        time.sleep(random.uniform(0, max_delay))


@register_case()
def check_sendfile_beside_several_writers(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    require_direct_sendfile(cluster)
    write_file(f"{peer}/file", b"x" * PREFIX_SIZE)
    marker_path = f"{node}.has_zeros"
    cluster.inject_fault("--initiator", "node", "--kind", "caw", "--latency", "1ms")
    workloads = [
        *[(append_record, f"{node}/file", os.O_WRONLY, 0.008)] * 2,
        *[(has_sent_zeros, f"{node}/file", os.O_RDONLY, 0.001)] * 2,
        (truncate_to_prefix, f"{peer}/file", os.O_WRONLY, 0.1),
    ]
    clients = [cluster.start_client() for _ in workloads]
    for client, workload in zip(clients, workloads, strict=True):
        client.start_call(repeat_call, *workload, marker_path)
    outcomes = [client.receive_outcome() for client in clients]
    expect_true(set(outcomes) == {"ok"}, f"the workloads ended with {outcomes}")
    expect_true(not os.path.exists(marker_path), "the data from sendfile contained zeros")
