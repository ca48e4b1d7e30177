"""The unnamed files of all nodes together stay within their project's quota."""

import os

from harness import expect_true, get_outcome, register_case
from snapshot_commands import run_diskbound

MAX_BYTES = 4_000_000
FILE_SIZE = 3 << 20


@register_case()
def check_unnamed_files_share_the_quota(cluster):
    roots = cluster.start_nodes("first", "second", "third", lease_seconds=20)
    run_diskbound(cluster, "project", "create", f"{roots[0]}/p")
    run_diskbound(cluster, "quota", "set", f"{roots[0]}/p", "--bytes", MAX_BYTES)
    size = 0
    for root in roots:
        # A node applies a limit from its next commit on.
        os.mkdir(f"{root}/{os.path.basename(root)}")
        descriptor = os.open(f"{root}/p", os.O_TMPFILE | os.O_WRONLY)
        get_outcome(os.write, descriptor, bytes(FILE_SIZE))
        get_outcome(os.fsync, descriptor)
        size += os.fstat(descriptor).st_size
    expect_true(size <= MAX_BYTES + FILE_SIZE, f"the nodes have stored {size} bytes")
