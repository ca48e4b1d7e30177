"""The reply to an asynchronous read locks its buffer's pages, whose writeback needs the node."""

import itertools
import mmap
import os
import pathlib
import random
import signal
import time

from framework import CaseSkipped
from harness import (
    BackgroundCall,
    expect_equal,
    expect_true,
    get_outcome,
    read_file,
    register_case,
    write_file,
)
from system_calls import PAGE_SIZE, Mapping, submit_aio, submit_io_uring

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


def expect_exit_after_kill(cluster, name):
    node_id = cluster.node_process_ids[name]
    cluster.signal_node(name, signal.SIGKILL)
    deadline = time.monotonic() + 10
    while cluster.poll_process(node_id) is None and time.monotonic() < deadline:
        time.sleep(0.1)
    expect_true(cluster.poll_process(node_id) is not None, "the killed node has not exited")


@register_case()
def check_kill_during_blocked_reply(cluster):
    client = start_reads_and_drops(cluster)
    node_id = cluster.node_process_ids["reader"]
    for _ in range(600):
        time.sleep(0.01)
        cluster.signal_node("reader", signal.SIGSTOP)
        time.sleep(0.01)
        wait_channels = pathlib.Path(f"/proc/{node_id}/task").glob("*/wchan")
        if any("folio" in path.read_text() for path in wait_channels):
            expect_exit_after_kill(cluster, "reader")
            return
        cluster.signal_node("reader", signal.SIGCONT)
    # A kill at another moment can deadlock the kernel until a reboot; see the journal.
    expect_equal(client.receive_outcome(), "ok", "the outcome of the reads")
    raise CaseSkipped("no reply has blocked")


def map_page(descriptor):
    Mapping(descriptor)


@register_case()
def check_no_shared_mapping_without_resend(cluster):
    source = pathlib.Path(__file__).with_name("hidden_resend_flag.c")
    library = f"{cluster.directory}/hidden_resend_flag.so"
    cluster.run_command("gcc", "-shared", "-fPIC", "-o", library, source).check_returncode()
    (node,) = cluster.start_nodes("node", prefix=["env", f"LD_PRELOAD={library}"], lease_seconds=20)
    write_file(f"{node}/file", bytes(PAGE_SIZE))
    descriptor = os.open(f"{node}/file", os.O_RDWR)
    expect_equal(get_outcome(mmap.mmap, descriptor, PAGE_SIZE), "ENODEV", "a shared mapping")
    expect_equal(mmap.mmap(descriptor, PAGE_SIZE, mmap.MAP_PRIVATE)[0], 0, "a private mapping")


@register_case()
def check_kill_with_unanswered_reads(cluster):
    """The end of each read locks a page whose WRITE the node has not received."""
    root, peer = cluster.start_nodes("reader", "peer", lease_seconds=20)
    write_file(f"{peer}/source", b"a" * PAGE_SIZE)
    write_file(f"{root}/target", bytes(PAGE_SIZE))
    source, target = os.open(f"{root}/source", os.O_RDONLY), os.open(f"{root}/target", os.O_RDWR)
    mapper = cluster.start_client()
    mapper_descriptor = mapper.run_call(os.open, f"{root}/target", os.O_RDWR)
    mapping = Mapping(target)
    mapping.store_bytes(0, b"x")
    cluster.inject_fault("--initiator", "reader", "--kind", "read", "--stall")
    for _ in range(4):
        BackgroundCall(submit_aio, False, source, mapping.address, PAGE_SIZE, 0)
    time.sleep(0.5)
    cluster.signal_node("reader", signal.SIGSTOP)
    time.sleep(0.5)
    mapper.start_call(map_page, mapper_descriptor)
    time.sleep(0.5)
    expect_exit_after_kill(cluster, "reader")
    expect_true(mapper.receive_outcome(30) != "BLOCKED", "mmap has not returned")


def map_repeatedly(path):
    descriptor = os.open(path, os.O_RDONLY)
    while True:
        # Both processes call mmap at the same time.
        period_index = time.monotonic() // 0.03
        while time.monotonic() // 0.03 == period_index:
            pass
        Mapping(descriptor, is_writable=False).unmap_pages()


def read_into_foreign_mapping(source_path, target_path):
    source = os.open(source_path, os.O_RDONLY)
    mapping = Mapping(os.open(target_path, os.O_RDWR), SIZE)
    deadline = time.monotonic() + 8
    while time.monotonic() < deadline:
        get_outcome(submit_io_uring, False, source, mapping.address, SIZE, 0)


@register_case()
def check_crossed_reads(cluster):
    """Each reply can wait for a writeback of the other node."""
    roots = cluster.start_nodes("first", "second", lease_seconds=20)
    write_file(f"{roots[0]}/source", b"a" * SIZE)
    clients = [cluster.start_client() for _ in roots]
    for index, client in enumerate(clients):
        write_file(target := f"{roots[index]}/target{index}", bytes(SIZE))
        cluster.start_client().start_call(map_repeatedly, target)
        client.start_call(read_into_foreign_mapping, f"{roots[1 - index]}/source", target)
    for client in clients:
        expect_equal(client.receive_outcome(40), "ok", "the outcome of the reads")
