"""A writer that dies between its commit and its size push must not leave peers at the old size."""

import os
import signal
import time

from direct_sendfile import require_direct_sendfile
from harness import (
    BackgroundCall,
    expect_equal,
    get_outcome,
    register_case,
    wait_until,
    write_file,
)
from stalled_peers import get_request_list_sector

OLD_SIZE = 3
NEW_SIZE = 6


def get_cached_size(descriptor):
    """At the kernel's end of the file, sendfile returns 0 without a request."""
    with open(os.memfd_create("copy"), "wb") as copy:
        return OLD_SIZE + os.sendfile(copy.fileno(), descriptor, OLD_SIZE, 100)


def kill_writer_before_push(cluster, call_name, lease_seconds):
    """Returns the reader's descriptor, and the file's path on a third node."""
    names = ["reader", "observer", "writer"]
    reader, observer, writer = cluster.start_nodes(*names, lease_seconds=lease_seconds)
    write_file(f"{observer}/file", bytes(OLD_SIZE))
    source = os.open(f"{reader}/file", os.O_RDONLY)
    target = os.open(f"{writer}/file", os.O_WRONLY)
    # The first request is the recall that precedes the commit.
    cluster.inject_fault(
        *["--initiator", "writer", "--kind", "caw", "--skip", 1, "--hold"],
        *["--sectors", get_request_list_sector(cluster, "reader")],
    )
    calls = {
        "pwrite": (os.pwrite, target, bytes(NEW_SIZE - OLD_SIZE), OLD_SIZE),
        "ftruncate": (os.ftruncate, target, NEW_SIZE),
        "truncate": (os.truncate, f"{writer}/file", NEW_SIZE),
    }
    call = BackgroundCall(*calls[call_name])
    wait_until(lambda: cluster.get_json("fault")["held"], "the push is held")
    cluster.stop_node("writer", signal.SIGKILL)
    call.receive_outcome()
    get_outcome(os.close, target)
    return source, f"{observer}/file"


@register_case("pwrite", "ftruncate")
def check_size_after_takeover(cluster, variant):
    source, path = kill_writer_before_push(cluster, variant, lease_seconds=6)
    cluster.wait_for_takeover("writer")
    assert os.path.getsize(path) == NEW_SIZE
    expect_equal(get_cached_size(source), NEW_SIZE, "the reader's size")


@register_case()
def check_size_follows_eviction(cluster):
    source, path = kill_writer_before_push(cluster, "pwrite", lease_seconds=20)
    cluster.run_tool("evict", "writer")
    assert os.path.getsize(path) == NEW_SIZE
    deadline = time.monotonic() + 15
    while get_cached_size(source) != NEW_SIZE and time.monotonic() < deadline:
        time.sleep(0.05)
    expect_equal(get_cached_size(source), NEW_SIZE, "the reader's size")


@register_case()
def check_size_directly_after_truncation_by_path(cluster):
    source, path = kill_writer_before_push(cluster, "truncate", lease_seconds=20)
    require_direct_sendfile(cluster)
    size = os.path.getsize(path)
    expect_equal(get_cached_size(source), size, "the reader's size")
