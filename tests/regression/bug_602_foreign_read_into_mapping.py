"""An invalidation removes a page that another mount's read has pinned as its buffer."""

import os

from foreign_reads import expect_stored_read
from harness import register_case
from system_calls import Mapping


@register_case(wrong_result="the stored byte count: 0,", is_intermittent=True)
def check_read_beside_second_mapping(cluster):
    expect_stored_read(cluster, Mapping)


@register_case("O_RDONLY", "O_RDWR", wrong_result="the stored byte count: 0,", is_intermittent=True)
def check_read_beside_open(cluster, variant):
    path = f"{cluster.get_mount_point('node')}/target"
    expect_stored_read(cluster, lambda _: os.close(os.open(path, getattr(os, variant))))
