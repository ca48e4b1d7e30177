"""Stores whose writeback the watchdog has failed, after the helper's death, must mark their file.

The pause lets the watchdog act before the node notices that death, which otherwise is a race. In the
control case, the mapping still exists when the node resumes.
"""

import ctypes
import mmap
import os
import pathlib
import signal
import time

from case_cluster import list_descendants, signal_processes
from harness import (
    expect_equal,
    get_outcome,
    read_file,
    register_case,
    wait_until,
    write_file,
)
from system_calls import libc

addresses = []


def store_and_close(path):
    descriptor = os.open(path, os.O_RDWR)
    protection = mmap.PROT_READ | mmap.PROT_WRITE
    addresses.append(libc.mmap(None, 3, protection, mmap.MAP_SHARED, descriptor, 0))
    os.close(descriptor)
    ctypes.memmove(addresses[0], b"new", 3)


def unmap_file():
    assert libc.munmap(ctypes.c_void_p(addresses[0]), 3) == 0


def has_exited(process_id):
    status = get_outcome(read_file, f"/proc/{process_id}/status")
    return not isinstance(status, bytes) or b"State:\tZ" in status


@register_case()
def check_unmapped_file_is_marked(cluster):
    writer, peer = cluster.start_nodes("writer", "peer", lease_seconds=20)
    write_file(f"{writer}/file", b"old")
    client, other_client = cluster.start_client(), cluster.start_client()
    client.run_call(store_and_close, f"{writer}/file")
    children = {
        pathlib.Path(f"/proc/{process_id}/comm").read_text().strip(): process_id
        for process_id in list_descendants(cluster.node_process_ids["writer"])
    }
    cluster.signal_node("writer", signal.SIGSTOP)
    time.sleep(0.1)
    # This request makes the node's event loop serve /dev/fuse before the helper's socket.
    other_client.start_call(os.statvfs, writer)
    time.sleep(0.1)
    signal_processes([children["diskbound-help"]], signal.SIGKILL)
    wait_until(lambda: has_exited(children["fuse-watchdog"]), "the watchdog has exited")
    if not cluster.is_control:
        client.run_call(unmap_file)
    cluster.signal_node("writer", signal.SIGCONT)
    cluster.wait_for_exit(cluster.node_process_ids.pop("writer"))
    if read_file(f"{peer}/file") != b"new":
        outcome = get_outcome(os.rename, f"{peer}/file", f"{peer}/target")
        expect_equal(outcome, "EIO", "the rename of the file without its store")
