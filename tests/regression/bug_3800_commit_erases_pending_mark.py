"""A loss of stores that is recorded while a commit of the inode runs must mark the file.

The control cases omit the call that commits: `utime`, or a peer's `stat` during the node's exit.
"""

import ctypes
import mmap
import os
import pathlib
import signal
import threading
import time

from case_cluster import list_descendants, signal_processes
from harness import (
    BackgroundCall,
    expect_equal,
    get_outcome,
    read_file,
    register_case,
    write_file,
)
from system_calls import libc

FILE_COUNT = 16
mappings = []


def store_into_files(paths):
    for path in paths:
        mappings.append(mmap.mmap(os.open(path, os.O_RDWR), 3))
        mappings[-1][:] = b"new"


def write_without_sync(path):
    os.write(os.open(path, os.O_WRONLY), bytes(10000))


def kill_helper(cluster):
    process_ids = list_descendants(cluster.node_process_ids["writer"])
    names = {pathlib.Path(f"/proc/{id_}/comm").read_text().strip(): id_ for id_ in process_ids}
    signal_processes([names["diskbound-help"]], signal.SIGKILL)


def expect_refused_renames(peer, names):
    incomplete_names = [
        name
        for name in names
        if b"new" not in read_file(f"{peer}/{name}")
        and get_outcome(os.rename, f"{peer}/{name}", f"{peer}/{name}.done") == "ok"
    ]
    expect_equal(incomplete_names, [], "the renamed files that lack their store")


@register_case()
def check_killed_helper(cluster):
    writer, peer = cluster.start_nodes("writer", "peer", lease_seconds=20)
    names = [f"file{index}" for index in range(FILE_COUNT)]
    for name in *names, "log":
        write_file(f"{writer}/{name}", b"old")
    client = cluster.start_client()
    client.run_call(store_into_files, [f"{writer}/{name}" for name in names])
    client.run_call(write_without_sync, f"{writer}/log")
    # The commit of `log` delays the node's exit, and the latency lengthens the other commits.
    cluster.inject_fault("--initiator", "writer", "--kind", "write", "--stall", "--duration", "2s")
    cluster.inject_fault("--initiator", "writer", "--kind", "caw", "--latency", "50ms")
    kill_helper(cluster)
    time.sleep(0.5)
    calls = [BackgroundCall(os.stat, f"{peer}/{name}") for name in names if not cluster.is_control]
    cluster.wait_for_exit(cluster.node_process_ids.pop("writer"))
    assert all(call.receive_outcome() != "BLOCKED" for call in calls)
    expect_refused_renames(peer, names)


def write_back_beside_utime(path, sets_times):
    def set_times():
        while sets_times and not has_ended.is_set():
            get_outcome(os.utime, path)

    has_ended = threading.Event()
    descriptor = os.open(path, os.O_RDWR)
    with mmap.mmap(descriptor, 0) as mapping:
        mapping[:] = b"new" * (len(mapping) // 3)
        thread = BackgroundCall(set_times)
        time.sleep(0.05)
        # Unlike msync, this leaves the inode lock to utime, as the kernel's periodic writeback does.
        libc.sync_file_range(descriptor, ctypes.c_long(0), ctypes.c_long(0), 7)
        has_ended.set()
        thread.join()
    get_outcome(os.close, descriptor)


@register_case()
def check_full_volume(cluster):
    writer, peer = cluster.start_nodes(
        "writer", "peer", lease_seconds=20, size="200M", server_arguments=("--latency", "1ms")
    )
    names = [f"file{index}" for index in range(FILE_COUNT)]
    for name in names:
        write_file(f"{writer}/{name}", b"old")
        os.truncate(f"{writer}/{name}", 3 << 16)
    for block_size in "1M", "4K":
        cluster.run_command("dd", "if=/dev/zero", f"of={writer}/{block_size}", f"bs={block_size}")
    client = cluster.start_client()
    for name in names:
        client.run_call(write_back_beside_utime, f"{writer}/{name}", not cluster.is_control)
    os.unlink(f"{peer}/1M")
    expect_refused_renames(peer, names)
