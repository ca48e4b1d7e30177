"""An append that took its offset before a truncation must not expose zeros beyond the end."""

import os
import time

from harness import expect_true, register_case, write_file
from system_calls import RWF_APPEND

RECORD = b"record"
OLD_SIZE = 3 * 4096 + 100
NEW_SIZE = 100
READER_COUNT = 3
RUN_SECONDS = 12


def find_max_sent_size(source, seconds):
    target = os.open(os.devnull, os.O_WRONLY)
    max_size = os.sendfile(target, source, 0, OLD_SIZE)
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        max_size = max(max_size, os.sendfile(target, source, 0, OLD_SIZE))
    os.close(target)
    return max_size


@register_case(is_open=True)
def check_sendfile_beside_append(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    appender = cluster.start_client()
    readers = [cluster.start_client() for _ in range(READER_COUNT)]
    cluster.inject_fault("--initiator", "node", "--kind", "caw", "--latency", "10ms")
    deadline = time.monotonic() + RUN_SECONDS
    index = 0
    while time.monotonic() < deadline:
        index += 1
        write_file(f"{peer}/{index}", b"x" * OLD_SIZE)
        path = f"{node}/{index}"
        sources = {reader: reader.run_call(os.open, path, os.O_RDONLY) for reader in readers}
        # With pages and no writable handle, the node leaves the shrink to the next page read.
        readers[0].run_call(find_max_sent_size, sources[readers[0]], 0)
        os.truncate(f"{peer}/{index}", NEW_SIZE)
        # An open with O_APPEND lowers the kernel's size.
        flags = os.O_WRONLY | (os.O_APPEND if cluster.is_control else 0)
        descriptor = appender.run_call(os.open, path, flags)
        appender.start_call(os.pwritev, descriptor, [RECORD], 0, RWF_APPEND)
        time.sleep(0.003)
        # The appender waits for their locked pages, and raises the size after their shrink.
        for reader, source in sources.items():
            reader.start_call(find_max_sent_size, source, 0.005)
        assert appender.receive_outcome() == len(RECORD)
        sizes = [reader.receive_outcome() for reader in readers]
        expect_true(max(sizes) <= NEW_SIZE + len(RECORD), f"round {index} sent {sizes} bytes")
        for client, opened in [(appender, descriptor), *sources.items()]:
            client.run_call(os.close, opened)
