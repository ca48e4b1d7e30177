"""The unnamed files of all nodes together stay within their project's quota."""

import os

from harness import expect_true, get_outcome, register_case
from snapshot_commands import run_diskbound

MAX_BYTES = 4_000_000
FILE_SIZE = 3 << 20


def open_deleted_file(directory):
    descriptor = os.open(f"{directory}/file", os.O_CREAT | os.O_WRONLY)
    os.unlink(f"{directory}/file")
    return descriptor


def store_file_on_each_node(cluster, open_file):
    roots = cluster.start_nodes("first", "second", "third", lease_seconds=20)
    run_diskbound(cluster, "project", "create", f"{roots[0]}/p")
    run_diskbound(cluster, "quota", "set", f"{roots[0]}/p", "--bytes", MAX_BYTES)
    size = 0
    for root in roots:
        # A node applies a limit from its next commit on.
        os.mkdir(f"{root}/{os.path.basename(root)}")
        descriptor = open_file(f"{root}/p")
        get_outcome(os.write, descriptor, bytes(FILE_SIZE))
        get_outcome(os.fsync, descriptor)
        size += os.fstat(descriptor).st_size
    expect_true(size <= MAX_BYTES + FILE_SIZE, f"the nodes have stored {size} bytes")


@register_case()
def check_unnamed_files_share_the_quota(cluster):
    store_file_on_each_node(cluster, lambda path: os.open(path, os.O_TMPFILE | os.O_WRONLY))


@register_case(wrong_result=r"the nodes have stored 9437184 bytes")
def check_deleted_files_share_the_quota(cluster):
    store_file_on_each_node(cluster, open_deleted_file)
