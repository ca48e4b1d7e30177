"""A store to a mapping must change the time that rsync and make compare."""

import os

from harness import expect_true, register_case, write_file
from system_calls import Mapping
from transfer_calls import start_node_and_peer


@register_case("visible_caller", "hidden_caller")
def check_store_advances_modification_time(cluster, variant):
    node, _ = start_node_and_peer(cluster, variant)
    path = f"{node}/file"
    write_file(path, b"old")
    mapping = Mapping(os.open(path, os.O_RDWR))
    for data in (b"one", b"two"):
        previous_time = os.stat(path).st_mtime_ns
        mapping.store_bytes(0, data)
        expect_true(os.stat(path).st_mtime_ns > previous_time, f"st_mtime misses {data}")
