"""After `evict`, the evicted node's kernel reported the old end of a file."""

import os
import signal
import time

from direct_sendfile import require_direct_sendfile
from harness import BackgroundCall, expect_equal, expect_true, register_case, write_file
from system_calls import read_asynchronously, submit_aio


@register_case("paused", "cut_off", "paused_after_rejoin")
def check_size_after_evict(cluster, variant):
    reader, writer = cluster.start_nodes("reader", "writer", lease_seconds=8)
    write_file(f"{writer}/file", b"old")
    descriptor = os.open(f"{reader}/file", os.O_RDONLY)
    if variant == "paused_after_rejoin":
        cluster.run_tool("evict", "reader")
        cluster.resume_until_rejoin("reader")
        time.sleep(2)
    if variant == "cut_off":
        cluster.inject_fault("--initiator", "reader", "--stall")
    else:
        cluster.signal_node("reader", signal.SIGSTOP)
    cluster.run_tool("evict", "reader")
    write_file(f"{writer}/file", b"new", "ab")
    call = BackgroundCall(os.sendfile, os.memfd_create("copy"), descriptor, 3, 100)
    outcome = call.receive_outcome(1)
    cluster.clear_faults()
    cluster.signal_node("reader", signal.SIGCONT)
    call.receive_outcome()
    expect_true(outcome != 0, "sendfile reports the end of the file before a peer's synced append")


@register_case()
def check_size_after_evict_of_running_node(cluster):
    """The node closes its own journal, and takes seconds to store its size key again."""
    reader, writer = cluster.start_nodes("reader", "writer", lease_seconds=20)
    write_file(f"{writer}/file", b"old")
    descriptor = os.open(f"{reader}/file", os.O_RDONLY)
    target = os.open(f"{writer}/file", os.O_WRONLY | os.O_APPEND)
    cluster.inject_fault("--initiator", "reader", "--latency", "100ms")
    cluster.run_tool("evict", "reader")
    os.write(target, b"new")
    data = read_asynchronously(submit_aio, descriptor, 100, 3)
    expect_equal(data, b"new", "the peer's append")


@register_case()
def check_open_on_full_thin_pool(cluster):
    reader, writer = cluster.start_nodes("reader", "writer", lease_seconds=8)
    require_direct_sendfile(cluster)
    write_file(f"{writer}/file", b"old")
    # The slot table, which precedes these sectors, still accepts heartbeats.
    cluster.inject_fault("--no-space", "--initiator", "reader", "--sectors", "600-4000000")
    descriptor = os.open(f"{reader}/file", os.O_RDONLY)
    cluster.signal_node("reader", signal.SIGSTOP)
    cluster.clear_faults()
    cluster.run_tool("evict", "reader")
    write_file(f"{writer}/file", b"new", "ab")
    call = BackgroundCall(os.sendfile, os.memfd_create("copy"), descriptor, 3, 100)
    outcome = call.receive_outcome(1)
    cluster.signal_node("reader", signal.SIGCONT)
    call.receive_outcome()
    expect_true(outcome != 0, "sendfile reports the end of the file before a peer's synced append")
