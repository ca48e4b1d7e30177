"""The file receives a prefix of the parts of an asynchronous append, in order."""

import ctypes
import mmap
import os

from harness import (
    expect_equal,
    expect_true,
    get_outcome,
    read_file,
    register_case,
    write_file,
)
from lock_calls import open_locked_file, revoke_locks
from mapped_stores import fill_volume
from system_calls import MIB, PAGE_SIZE, submit_aio

RECORD = b"".join(bytes([letter]) * MIB for letter in b"ABCDEFG") + b"H" * PAGE_SIZE


def append_record(path):
    buffer = mmap.mmap(-1, len(RECORD))
    buffer.write(RECORD)
    address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DIRECT)
    outcome = get_outcome(submit_aio, True, descriptor, address, len(RECORD), 0)
    os.close(descriptor)
    return outcome


@register_case()
def check_order_beside_lost_lock(cluster):
    root, peer = cluster.start_nodes("node", "peer")
    holder = cluster.start_client()
    holder.run_call(open_locked_file, f"{root}/lock")
    revoke_locks(cluster, "node")
    for index in range(8):
        assert append_record(f"{root}/{index}") == len(RECORD)
        expect_equal(read_file(f"{peer}/{index}")[::MIB], b"ABCDEFGH", "the parts")


@register_case()
def check_no_part_follows_failed_part(cluster):
    (root,) = cluster.start_nodes("node", size="128M")
    write_file(f"{root}/log", b"")
    write_file(f"{root}/spare", bytes(3 * MIB // 2))
    fill_volume(root)
    os.unlink(f"{root}/spare")
    assert append_record(f"{root}/log") == "ENOSPC"
    contents = read_file(f"{root}/log")
    expect_true(RECORD.startswith(contents), f"the file has the parts {contents[::MIB]}")
