"""A shrink must reach the current kernel inode while a retired one is still open."""

import os

from harness import expect_equal, get_outcome, register_case, write_file
from system_calls import Mapping
from unprivileged_mounts import start_restricted_node_and_peer


@register_case()
def check_size_after_truncation(cluster):
    node, peer = start_restricted_node_and_peer(cluster)
    write_file(f"{peer}/file", bytes(50_000))
    Mapping(os.open(f"{node}/file", os.O_RDWR)).load_bytes(0, 1)
    cluster.pause_until_takeover("node")
    cluster.resume_until_rejoin("node")
    descriptor = os.open(f"{node}/file", os.O_RDONLY)
    expect_equal(get_outcome(os.truncate, f"{peer}/file", 10_000), "ok", "the truncation")
    sink = os.open(os.devnull, os.O_WRONLY)
    expect_equal(os.sendfile(sink, descriptor, 0, 50_000), 10_000, "the size for sendfile")
    expect_equal(os.lseek(descriptor, 0, os.SEEK_END), 10_000, "the size for lseek")
