"""A peer's descriptor has the new size once the truncation of a mapped file has returned.

In the control, the truncating node does not store to its mapping.
"""

import fcntl
import os
import struct
import termios

from harness import expect_equal, register_case, write_file
from system_calls import Mapping

OLD_SIZE, NEW_SIZE = 40_000, 5_000


@register_case()
def check_peer_has_new_size(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    write_file(f"{node}/file", bytes(OLD_SIZE))
    peer_descriptor = os.open(f"{peer}/file", os.O_RDONLY)
    descriptor = os.open(f"{node}/file", os.O_RDWR)
    mapping = Mapping(descriptor, OLD_SIZE)
    if not cluster.is_control:
        mapping.store_bytes(0, b"x")

    os.ftruncate(descriptor, NEW_SIZE)

    (size,) = struct.unpack(
        "i", fcntl.ioctl(peer_descriptor, termios.FIONREAD, bytes(4))
    )
    expect_equal(size, NEW_SIZE, "FIONREAD after the truncation")
