"""A range lock on a mapped file excludes peers even before the mapping's first access."""

import fcntl
import os

from harness import expect_equal, get_outcome, register_case
from mapped_stores import map_new_file


@register_case()
def check_peer_is_excluded(cluster):
    root, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    map_new_file(f"{root}/file")
    fcntl.lockf(os.open(f"{root}/file", os.O_RDWR), fcntl.LOCK_EX, 1, 0)
    descriptor = os.open(f"{peer}/file", os.O_RDWR)
    outcome = get_outcome(fcntl.lockf, descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 100)
    expect_equal(outcome, "EAGAIN", "the peer's lock of another range")


@register_case(wrong_result="the peer's lock of another range: 'ok',")
def check_mapping_of_another_process_excludes_peer(cluster):
    root, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    client = cluster.start_client()
    mapping = client.run_call(map_new_file, f"{root}/file")
    if cluster.is_control:
        client.run_call(mapping.load_bytes, 0, 1)
    fcntl.lockf(os.open(f"{root}/file", os.O_RDWR), fcntl.LOCK_EX, 1, 0)
    descriptor = os.open(f"{peer}/file", os.O_RDWR)
    outcome = get_outcome(fcntl.lockf, descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 100)
    expect_equal(outcome, "EAGAIN", "the peer's lock of another range")
