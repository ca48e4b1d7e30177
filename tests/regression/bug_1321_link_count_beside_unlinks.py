"""st_nlink must exclude every link whose unlink has returned, also beside other unlinks."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import expect_equal, expect_true, register_case, write_file


def create_links(cluster, directory_count, links_per_directory):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    write_file(f"{node}/file", b"data")
    for directory_index in range(directory_count):
        os.mkdir(f"{node}/{directory_index}")
        for index in range(links_per_directory):
            os.link(f"{node}/file", f"{node}/{directory_index}/{index}")
    return node, peer


@register_case()
def check_count_beside_local_unlinks(cluster):
    thread_count, links_per_thread = 4, 100
    node, _ = create_links(cluster, thread_count, links_per_thread)
    cluster.inject_fault("--latency", "1ms")
    removed_indexes = []

    def remove_links(directory_index):
        for index in range(links_per_thread):
            os.unlink(f"{node}/{directory_index}/{index}")
            removed_indexes.append(index)

    max_excess = 0
    with ThreadPoolExecutor(thread_count) as executor:
        futures = [executor.submit(remove_links, index) for index in range(thread_count)]
        while not all(future.done() for future in futures):
            max_count = 1 + links_per_thread * thread_count - len(removed_indexes)
            max_excess = max(max_excess, os.stat(f"{node}/file").st_nlink - max_count)
    for future in futures:
        future.result()
    expect_equal(max_excess, 0, "the excess of st_nlink")


@register_case()
def check_count_after_peer_unlink_during_local_unlink(cluster):
    node, peer = create_links(cluster, 2, 1)
    remover = cluster.start_client()
    cluster.inject_fault("--initiator", "node", "--kind", "caw", "--latency", "1500ms")
    remover.start_call(os.unlink, f"{node}/0/0")
    time.sleep(0.3)
    os.unlink(f"{peer}/1/0")
    link_count = os.stat(f"{node}/file").st_nlink
    cluster.inject_fault("--clear")
    assert remover.receive_outcome() == "ok"
    expect_true(link_count < 3, f"st_nlink is {link_count} after the removal of 1 of 3 links")
