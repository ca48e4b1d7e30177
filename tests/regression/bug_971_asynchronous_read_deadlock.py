"""The reply to an asynchronous read locks its buffer's pages, whose writeback needs the node."""

import itertools
import os
import pathlib
import random
import signal
import time

from harness import expect_true, get_outcome, read_file, register_case, write_file
from system_calls import PAGE_SIZE, Mapping, submit_aio

SIZE = 128 * PAGE_SIZE


def read_repeatedly(path):
    descriptor = os.open(path, os.O_RDONLY)
    while True:
        os.pread(descriptor, 1, 0)
        time.sleep(random.random() * 0.05)


def read_into_mapping(root):
    source = os.open(f"{root}/source", os.O_RDONLY)
    target = os.open(f"{root}/target", os.O_RDWR)
    mapping = Mapping(target, SIZE)
    deadline = time.monotonic() + 15
    for _ in itertools.takewhile(lambda _: time.monotonic() < deadline, range(3000)):
        if get_outcome(submit_aio, False, source, mapping.address, SIZE, 0) == SIZE:
            mapping.sync_pages()
            os.pread(target, SIZE, 0)


def start_reads_and_drops(cluster):
    root, peer = cluster.start_nodes("reader", "peer", lease_seconds=20)
    write_file(f"{root}/source", b"a" * SIZE)
    write_file(f"{root}/target", bytes(SIZE))
    cluster.start_client().start_call(read_repeatedly, f"{peer}/target")
    client = cluster.start_client()
    client.start_call(read_into_mapping, root)
    return client


@register_case()
def check_read_beside_page_drop(cluster):
    client = start_reads_and_drops(cluster)
    is_blocked = client.receive_outcome(25) == "BLOCKED"
    wait_channel = read_file(f"/proc/{cluster.node_process_ids['reader']}/wchan").decode()
    expect_true(not (is_blocked and "folio" in wait_channel), f"the node waits in {wait_channel}")
    expect_true(not is_blocked or client.receive_outcome() == "ok", "the reads have not ended")


@register_case(is_open=True)
def check_kill_during_blocked_reply(cluster):
    start_reads_and_drops(cluster)
    node_id = cluster.node_process_ids["reader"]
    for _ in range(300):
        cluster.signal_node("reader", signal.SIGCONT)
        time.sleep(0.01)
        cluster.signal_node("reader", signal.SIGSTOP)
        time.sleep(0.01)
        wait_channels = pathlib.Path(f"/proc/{node_id}/task").glob("*/wchan")
        if any("folio" in path.read_text() for path in wait_channels):
            break
    cluster.signal_node("reader", signal.SIGKILL)
    time.sleep(5)
    expect_true(cluster.poll_process(node_id) is not None, "the killed node has not exited")
