"""stat must not remove a mapping's pages, which another filesystem's read may have pinned."""

import os

from foreign_reads import expect_stored_read
from harness import register_case


@register_case()
def check_read_beside_stat(cluster):
    expect_stored_read(cluster, os.fstat)
