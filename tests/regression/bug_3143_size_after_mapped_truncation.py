"""A peer's descriptor has the new size once the truncation of a mapped file has returned.

In the control, the truncating node does not store to its mapping.
"""

import fcntl
import os
import struct
import termios

from framework import CaseSkipped
from harness import expect_equal, get_outcome, register_case, write_file
from i386_programs import build_i386_program
from system_calls import Mapping, run_io_uring_entry
from transfer_calls import start_node_and_peer

OLD_SIZE, NEW_SIZE = 40_000, 5_000
IORING_OP_FTRUNCATE = 55
I386_TRUNCATE = 92


def truncate_file(cluster, variant, path, descriptor):
    if variant == "ftruncate":
        os.ftruncate(descriptor, NEW_SIZE)
    elif variant == "io_uring":
        entry = struct.pack("=BBHiQ", IORING_OP_FTRUNCATE, 0, 0, descriptor, NEW_SIZE)
        outcome = get_outcome(run_io_uring_entry, entry)
        if outcome == "EINVAL":
            raise CaseSkipped("IORING_OP_FTRUNCATE needs Linux 6.9")
        assert outcome == 0, outcome
    else:
        body = f'return InvokeSystemCall({I386_TRUNCATE}, (long)"{path}", {NEW_SIZE}, 0);'
        cluster.run_command(build_i386_program(cluster, body)).check_returncode()


def expect_new_size(cluster, variant, node, peer):
    write_file(f"{node}/file", bytes(OLD_SIZE))
    peer_descriptor = os.open(f"{peer}/file", os.O_RDONLY)
    descriptor = os.open(f"{node}/file", os.O_RDWR)
    mapping = Mapping(descriptor, OLD_SIZE)
    if not cluster.is_control:
        mapping.store_bytes(0, b"x")

    truncate_file(cluster, variant, f"{node}/file", descriptor)

    (size,) = struct.unpack(
        "i", fcntl.ioctl(peer_descriptor, termios.FIONREAD, bytes(4))
    )
    expect_equal(size, NEW_SIZE, "FIONREAD after the truncation")


@register_case("ftruncate", "io_uring", "i386")
def check_peer_has_new_size(cluster, variant):
    expect_new_size(cluster, variant, *cluster.start_nodes("node", "peer", lease_seconds=20))


# The peer's kernel gets the size a moment after the call.
@register_case(wrong_result=f"FIONREAD after the truncation: {OLD_SIZE},", is_intermittent=True)
def check_peer_of_restricted_node_has_new_size(cluster):
    node, peer = start_node_and_peer(cluster, "untraceable_caller")
    expect_new_size(cluster, "ftruncate", node, peer)
