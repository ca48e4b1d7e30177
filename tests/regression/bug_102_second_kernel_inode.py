"""A thread's lookup in an earlier system call must not give a file a second kernel inode."""

import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from harness import expect_equal, get_outcome, read_file, register_case, write_file
from system_calls import Mapping


def map_file(name):
    return Mapping(os.open(name, os.O_RDWR))


def send_only_lookup(name):
    assert get_outcome(os.readlink, name) == "EINVAL"


def start_in_mount(cluster):
    """Returns the peer's mount point."""
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    os.chdir(node)
    return peer


@register_case("local_rename", "peer_rename", "two_renames", "reused_node_id")
def check_mappings_share_pages(cluster, variant):
    peer = start_in_mount(cluster)
    thread = ThreadPoolExecutor(1)
    write_file("old", b"..")
    thread.submit(send_only_lookup, "old").result()
    if variant == "reused_node_id":
        os.unlink("old")
        # The kernel's FORGET frees the node id.
        time.sleep(0.5)
        write_file("new", b"..")
        first = map_file("new")
    else:
        first = map_file("old")
        directory = "." if variant == "local_rename" else peer
        name = "middle" if variant == "two_renames" else "new"
        os.rename(f"{directory}/old", f"{directory}/{name}")
        if name != "new":
            thread.submit(os.rename, name, "new").result()
    second = thread.submit(map_file, "new").result()
    first.store_bytes(0, b"A")
    second.store_bytes(1, b"B")
    first.sync_pages()
    second.sync_pages()
    expect_equal(read_file(f"{peer}/new"), b"AB", "the contents after both msync calls")


@register_case("connect", "sendto")
def check_renamed_socket_is_reachable(cluster, variant):
    start_in_mount(cluster)
    server, client = (socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) for _ in range(2))
    server.bind("old")
    thread = ThreadPoolExecutor(1)
    thread.submit(send_only_lookup, "old").result()
    os.rename("old", "new")
    call = (client.connect, "new") if variant == "connect" else (client.sendto, b"x", "new")
    expected = "ok" if variant == "connect" else 1
    expect_equal(thread.submit(get_outcome, *call).result(), expected, variant)
