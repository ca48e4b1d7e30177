"""A failed descriptor changes no attributes."""

import os

from harness import expect_equal, get_outcome, register_case
from lock_calls import revoke_locks
from system_calls import PAGE_SIZE, Mapping


@register_case()
def check_only_descriptor_is_refused(cluster):
    root, _ = cluster.start_nodes("node", "peer")
    descriptor = os.open(f"{root}/file", os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, PAGE_SIZE)
    Mapping(descriptor).store_bytes(0, b"lost")
    revoke_locks(cluster, "node")
    expect_equal(get_outcome(os.utime, descriptor, (1, 1)), "ESTALE", "futimens")
    expect_equal(get_outcome(os.utime, f"{root}/file", (2, 2)), "ok", "utimensat")
