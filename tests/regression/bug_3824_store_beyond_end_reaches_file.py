"""A store beyond the end of a mapped file must not appear in the hole of a later write.

The control case uses a local filesystem.
"""

import os

from harness import expect_equal, read_file, register_case, write_file
from system_calls import Mapping


@register_case()
def check_hole_has_zeros(cluster):
    (node,) = cluster.start_nodes("node", lease_seconds=20)
    path = f"{cluster.directory if cluster.is_control else node}/file"
    write_file(path, b"data")
    descriptor = os.open(path, os.O_RDWR)
    mapping = Mapping(descriptor)
    mapping.store_bytes(100, b"x")
    os.pwrite(descriptor, b"end", 9000)
    mapping.sync_pages()
    expect_equal(read_file(path)[100:101], b"\0", "the byte in the hole")
