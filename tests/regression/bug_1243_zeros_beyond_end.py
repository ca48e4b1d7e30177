"""An append that took its offset before a truncation must not expose zeros beyond the end."""

import os
import time

from direct_sendfile import require_direct_sendfile
from harness import expect_equal, expect_true, register_case, write_file
from system_calls import RWF_APPEND

RECORD = b"record"
OLD_SIZE = 3 * 4096 + 100
SMALL_OLD_SIZE = 1000
NEW_SIZE = 100
FINAL_SIZE = NEW_SIZE + len(RECORD)
RUN_SECONDS = 12
CONVERGENCE_TIMEOUT_SECONDS = 20
# Each names the read for which the appender waits.
VARIANTS = ("read_ahead", "single_page", "old_last_page")


def find_max_sent_size(source, seconds, offset=0):
    target = os.open(os.devnull, os.O_WRONLY)
    max_size = os.sendfile(target, source, offset, OLD_SIZE)
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        max_size = max(max_size, os.sendfile(target, source, offset, OLD_SIZE))
    os.close(target)
    return max_size


def run_rounds(cluster, variant, needs_direct_sendfile=False):
    """Yields the wrong results of sendfile in each round, and fails if one persists."""
    old_size = SMALL_OLD_SIZE if variant == "single_page" else OLD_SIZE
    offsets = (OLD_SIZE - 1 if variant == "old_last_page" else 0, 0, 0)
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    if needs_direct_sendfile:
        require_direct_sendfile(cluster)
    appender = cluster.start_client()
    readers = [cluster.start_client() for _ in offsets]
    cluster.inject_fault("--initiator", "node", "--kind", "caw", "--latency", "10ms")
    deadline = time.monotonic() + RUN_SECONDS
    index = 0
    while time.monotonic() < deadline:
        index += 1
        write_file(f"{peer}/{index}", b"x" * old_size)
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
        # The appender waits for their locked pages before it raises the size.
        for reader, offset in zip(readers, offsets, strict=True):
            reader.start_call(find_max_sent_size, sources[reader], 0.005, offset)
        assert appender.receive_outcome() == len(RECORD)
        sizes = [reader.receive_outcome() for reader in readers]
        # A reader can finish before the append takes effect.
        wrong_sizes = [
            size
            for size, offset in zip(sizes, offsets, strict=True)
            if size not in {max(end - offset, 0) for end in (NEW_SIZE, FINAL_SIZE)}
        ]
        convergence_deadline = time.monotonic() + CONVERGENCE_TIMEOUT_SECONDS
        reader = readers[0]
        while (size := reader.run_call(find_max_sent_size, sources[reader], 0)) != FINAL_SIZE:
            expect_true(time.monotonic() < convergence_deadline, f"the size stays {size}")
            wrong_sizes.append(size)
        for client, opened in [(appender, descriptor), *sources.items()]:
            client.run_call(os.close, opened)
        yield wrong_sizes


@register_case(*VARIANTS)
def check_sendfile_beside_append(cluster, variant):
    for index, wrong_sizes in enumerate(run_rounds(cluster, variant, needs_direct_sendfile=True)):
        expect_equal(wrong_sizes, [], f"the wrong results of sendfile in round {index}")


@register_case(*VARIANTS)
def check_zeros_are_rare_and_transient(cluster, variant):
    rounds = list(run_rounds(cluster, variant))
    failure_count = sum(map(bool, rounds))
    expect_true(
        failure_count <= 2 + len(rounds) // 10,
        f"{failure_count} of {len(rounds)} rounds had a wrong result",
    )
