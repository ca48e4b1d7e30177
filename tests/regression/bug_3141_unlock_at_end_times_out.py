"""An unlock takes effect although it times out, also if its range is relative to SEEK_END.

The control names the same range relative to SEEK_SET.
"""

import fcntl
import os

from harness import expect_equal, get_outcome, register_case, write_file

FILE_SIZE = 1000


@register_case()
def check_unlock_takes_effect_after_timeout(cluster):
    (peer,) = cluster.start_nodes("peer", lease_seconds=20)
    holder = cluster.mount_node("holder", "io_timeout=1s")
    write_file(f"{holder}/file", bytes(FILE_SIZE))
    client = cluster.start_client()
    peer_descriptor = client.run_call(os.open, f"{peer}/file", os.O_RDWR)
    descriptor = os.open(f"{holder}/file", os.O_RDWR)
    start = (FILE_SIZE, os.SEEK_SET) if cluster.is_control else (0, os.SEEK_END)
    fcntl.lockf(descriptor, fcntl.LOCK_EX, 0, *start)

    cluster.inject_fault("--stall", "--initiator", "holder")
    outcome = get_outcome(fcntl.lockf, descriptor, fcntl.LOCK_UN, 0, *start)
    cluster.clear_faults()
    assert outcome in ("ok", "ETIMEDOUT"), outcome

    client.start_call(fcntl.lockf, peer_descriptor, fcntl.LOCK_EX, 0, FILE_SIZE)
    expect_equal(
        client.receive_outcome(timeout=10), "ok", "the peer's request after the unlock"
    )
