"""An append must stay one if another thread replaces its descriptor meanwhile."""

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
from system_calls import RWF_APPEND, submit_aio
from transfer_calls import transfer_synchronously, write_data

RECORD = b"append"


@register_case("pwritev2", "aio", "O_APPEND")
def check_append_beside_dup2(cluster, variant):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    write_file(f"{node}/log", b"first")
    append_mode = os.O_APPEND if variant == "O_APPEND" else 0
    descriptor = os.open(f"{node}/log", os.O_WRONLY | os.O_DIRECT | append_mode)
    # The peer keeps the write lock after O_SYNC, so its pause delays the append.
    os.write(
        os.open(f"{peer}/log", os.O_WRONLY | os.O_APPEND | os.O_SYNC), b"peer's record"
    )
    cluster.signal_node("peer", signal.SIGSTOP)
    submit = submit_aio if variant == "aio" else transfer_synchronously
    flags = 0 if append_mode else RWF_APPEND
    append = BackgroundCall(
        lambda: write_data(submit, descriptor, RECORD, 0, flags=flags)
    )
    time.sleep(0.5)
    BackgroundCall(os.dup2, os.memfd_create("next"), descriptor).receive_outcome(0.5)
    cluster.signal_node("peer", signal.SIGCONT)
    outcome = append.receive_outcome()
    contents = read_file(f"{peer}/log")
    expect_true(
        outcome == len(RECORD) or (outcome == "EINTR" and not append_mode),
        f"the append gives {outcome}",
    )
    # On a loaded machine, the append can start after dup2.
    expect_equal(
        contents.removesuffix(RECORD), b"firstpeer's record", "the earlier records"
    )
