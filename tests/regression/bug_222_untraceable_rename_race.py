"""A caller that the node may not trace must not win a rename that a peer has won."""

import os
import time

from harness import (
    BackgroundCall,
    expect_equal,
    get_outcome,
    read_file,
    register_case,
    write_file,
)
from transfer_calls import start_node_and_peer


def send_other_requests(path):
    while True:
        os.statvfs(path)
        time.sleep(0.002)


@register_case()
def check_one_rename_succeeds(cluster):
    node, peer = start_node_and_peer(cluster, "untraceable_caller")
    os.chdir(node)
    BackgroundCall(send_other_requests, node)
    cluster.inject_fault("--initiator", "node", "--kind", "read", "--latency", "30ms")
    for index in range(12):
        source, target = f"a{index}", f"b{index}"
        write_file(f"{peer}/{source}", b"data")
        call = BackgroundCall(os.rename, source, target)
        time.sleep(0.015 * index)
        peer_outcome = get_outcome(os.rename, f"{peer}/{source}", f"{peer}/{target}")
        outcomes = sorted([peer_outcome, call.receive_outcome()])
        expect_equal(outcomes, ["ENOENT", "ok"], f"the results of race {index}")
        expect_equal(get_outcome(read_file, target), b"data", f"the contents of {target}")


@register_case()
def check_open_after_peer_rename(cluster):
    node, peer = start_node_and_peer(cluster, "untraceable_caller")
    write_file(f"{peer}/old", b"data")
    os.stat(f"{node}/old")
    os.rename(f"{peer}/old", f"{peer}/new")
    expect_equal(get_outcome(read_file, f"{node}/new"), b"data", "the contents")
