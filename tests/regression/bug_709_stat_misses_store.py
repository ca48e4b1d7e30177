"""A store to a mapping must change the time that rsync and make compare."""

import os

from harness import expect_true, register_case, write_file
from system_calls import Mapping


@register_case(wrong_result="st_mtime misses b'one'")
def check_store_advances_modification_time(cluster):
    (node,) = cluster.start_nodes("node", lease_seconds=20)
    path = f"{node}/file"
    write_file(path, b"old")
    mapping = Mapping(os.open(path, os.O_RDWR))
    for data in (b"one", b"two"):
        previous_time = os.stat(path).st_mtime_ns
        mapping.store_bytes(0, data)
        expect_true(os.stat(path).st_mtime_ns > previous_time, f"st_mtime misses {data}")
