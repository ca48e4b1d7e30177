"""The reply to an asynchronous read locks its buffer's pages, whose writeback needs the node."""

import itertools
import os
import random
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


@register_case(is_open=True)
def check_read_beside_page_drop(cluster):
    root, peer = cluster.start_nodes("reader", "peer", lease_seconds=20)
    write_file(f"{root}/source", b"a" * SIZE)
    write_file(f"{root}/target", bytes(SIZE))
    cluster.start_client().start_call(read_repeatedly, f"{peer}/target")
    client = cluster.start_client()
    client.start_call(read_into_mapping, root)
    is_blocked = client.receive_outcome(25) == "BLOCKED"
    wait_channel = read_file(f"/proc/{cluster.node_process_ids['reader']}/wchan").decode()
    expect_true(not (is_blocked and "folio" in wait_channel), f"the node waits in {wait_channel}")
