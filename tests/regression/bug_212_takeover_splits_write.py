"""A takeover between two parts of a write makes the write short."""

import os
import signal
import time

from harness import (
    BackgroundCall,
    expect_equal,
    expect_true,
    read_file,
    register_case,
    write_file,
)
from lock_calls import revoke_locks
from system_calls import MIB

FLAGS = os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_SYNC


@register_case()
def check_peer_appends_outside_the_write(cluster):
    root, peer = cluster.start_nodes("node", "peer", server_arguments=["--bandwidth", "10M"])
    call = BackgroundCall(os.write, os.open(f"{root}/log", FLAGS), b"A" * 32 * MIB)
    time.sleep(0.6)
    cluster.pause_until_takeover("node")
    write_file(f"{peer}/log", b"B", "ab")
    cluster.signal_node("node", signal.SIGCONT)
    outcome = call.receive_outcome()
    expect_true(b"ABA" not in read_file(f"{peer}/log"), f"the write gave {outcome}, and was split")


@register_case()
def check_next_write_is_complete(cluster):
    root, _ = cluster.start_nodes("node", "peer")
    descriptor = os.open(f"{root}/log", FLAGS)
    os.write(descriptor, bytes(2 * MIB))
    revoke_locks(cluster, "node")
    expect_equal(os.write(descriptor, bytes(2 * MIB)), 2 * MIB, "the written size")
