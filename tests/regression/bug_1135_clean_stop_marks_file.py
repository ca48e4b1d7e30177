"""SIGTERM must not mark an intact mapped file as having lost writes."""

import mmap
import os
import time

from harness import expect_equal, get_outcome, read_file, register_case, write_file
from system_calls import libc, raise_on_failure

SIZE = 4096
mappings = []


def map_file(path):
    descriptor = os.open(path, os.O_RDWR)
    mappings.append(mmap.mmap(descriptor, SIZE))
    return descriptor


def store_and_publish(directory, action):
    descriptor = map_file(f"{directory}/mosaic.tmp")
    mappings[0][:] = b"x" * SIZE
    mappings[0].flush()
    if action == "rename":
        os.rename(f"{directory}/mosaic.tmp", f"{directory}/mosaic")
    elif action == "link":
        os.link(f"{directory}/mosaic.tmp", f"{directory}/mosaic")
    elif action == "seek_data":
        os.lseek(descriptor, 0, os.SEEK_DATA)
    elif action == "syncfs":
        raise_on_failure(libc.syncfs(descriptor))


def load_repeatedly(path):
    map_file(path)
    while True:
        mappings[0][0]


@register_case("rename", "link", "seek_data", "syncfs")
def check_stop_after_writeback(cluster, variant):
    writer, peer = cluster.start_nodes("writer", "peer", lease_seconds=20)
    write_file(f"{writer}/mosaic.tmp", bytes(SIZE))
    action = None if cluster.is_control else variant
    client = cluster.start_client()
    client.run_call(store_and_publish, writer, action)
    expect_equal(cluster.stop_node("writer"), 0, "the exit code")
    path = f"{peer}/mosaic" if action == "rename" else f"{peer}/mosaic.tmp"
    expect_equal(read_file(path), b"x" * SIZE, "the contents")
    expect_equal(get_outcome(os.rename, path, f"{peer}/archived"), "ok", "the peer's rename")


@register_case()
def check_stop_during_page_read(cluster):
    reader, peer = cluster.start_nodes("reader", "peer", lease_seconds=20)
    write_file(f"{reader}/scene", bytes(SIZE))
    if not cluster.is_control:
        peer_client = cluster.start_client()
        peer_client.start_call(load_repeatedly, f"{peer}/scene")
    for _ in range(8):
        client = cluster.start_client()
        client.start_call(load_repeatedly, f"{reader}/scene")
        time.sleep(0.5)
        expect_equal(cluster.stop_node("reader"), 0, "the exit code")
        outcome = get_outcome(os.link, f"{peer}/scene", f"{peer}/link{client.process_id}")
        expect_equal(outcome, "ok", "the peer's link")
        cluster.mount_node("reader")
