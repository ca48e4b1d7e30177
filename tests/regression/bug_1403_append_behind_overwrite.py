"""An overwrite between two appends after a peer's truncation must not misplace the second."""

import os
import time

from harness import expect_equal, read_file, register_case, write_file
from system_calls import RWF_APPEND

RECORD = b"record"
OLD_SIZE = 1000
NEW_SIZE = 100
ROUND_COUNT = 10


@register_case()
def check_queued_overwrite_and_append(cluster):
    """The read-ahead causes a shrink, which the first appender undoes. No page read follows."""
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    reader, *writers = [cluster.start_client() for _ in range(4)]
    first_appender, overwriter, second_appender = writers
    target = reader.run_call(os.open, os.devnull, os.O_WRONLY)
    for index in range(ROUND_COUNT):
        write_file(f"{peer}/{index}", b"x" * OLD_SIZE)
        path = f"{node}/{index}"
        source = reader.run_call(os.open, path, os.O_RDONLY)
        # With pages and no writable handle, the node leaves the shrink to the next page read.
        reader.run_call(os.sendfile, target, source, 0, OLD_SIZE)
        os.truncate(f"{peer}/{index}", NEW_SIZE)
        descriptors = {writer: writer.run_call(os.open, path, os.O_WRONLY) for writer in writers}
        cluster.inject_fault("--initiator", "node", "--kind", "caw", "--latency", "200ms")
        # The later writers queue for the inode lock, ahead of the shrink after the first append.
        calls = {
            first_appender: (os.pwritev, descriptors[first_appender], [RECORD], 0, RWF_APPEND),
            reader: (os.posix_fadvise, source, 0, OLD_SIZE, os.POSIX_FADV_WILLNEED),
            overwriter: (os.pwrite, descriptors[overwriter], b"x", 1),
            second_appender: (os.pwritev, descriptors[second_appender], [RECORD], 0, RWF_APPEND),
        }
        for client, call in calls.items():
            client.start_call(*call)
            time.sleep(0.03)
        for client in calls:
            client.receive_outcome()
        cluster.clear_faults()
        for client, descriptor in [*descriptors.items(), (reader, source)]:
            client.run_call(os.close, descriptor)
        size = len(read_file(f"{peer}/{index}"))
        expect_equal(size, NEW_SIZE + 2 * len(RECORD), f"the size in round {index}")
