"""An invalidation removes a page that another mount's read has pinned as its buffer."""

from foreign_reads import expect_stored_read
from harness import register_case
from system_calls import Mapping


@register_case(is_open=True)
def check_read_beside_second_mapping(cluster):
    expect_stored_read(cluster, Mapping)
