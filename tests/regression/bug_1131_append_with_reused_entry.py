"""An io_uring append whose queue entry is gone must not overwrite a peer's append."""

import mmap
import os
import pathlib
import signal
import struct

from bug_1051_zeros_beside_append import pause_process
from harness import expect_equal, read_file, register_case, wait_until, write_file
from system_calls import RWF_APPEND, get_address, run_io_uring_entry
from transfer_calls import retry_after_eintr

RECORD = b"record"


def append_from_mapping(descriptor, source_descriptor, source_node_process_id):
    """The page fault on the buffer blocks the worker after the kernel has chosen its offset."""
    buffer = mmap.mmap(source_descriptor, len(RECORD), mmap.MAP_PRIVATE)
    pause_process(source_node_process_id)
    ioring_op_write, iosqe_async = 23, 16
    fields = (descriptor, 0, get_address(buffer), len(RECORD), RWF_APPEND)
    entry = struct.pack("=BBHiqQII", ioring_op_write, iosqe_async, 0, *fields)
    return retry_after_eintr(run_io_uring_entry, entry, reuses_entry=True)


def has_blocked_worker(process_id):
    for thread in pathlib.Path(f"/proc/{process_id}/task").iterdir():
        status = (thread / "status").read_text()
        if "iou-wrk" in status and "State:\tD" in status:
            return True
    return False


@register_case()
def check_size_raised_during_append(cluster):
    node, peer, source = cluster.start_nodes("node", "peer", "source", lease_seconds=20)
    write_file(f"{peer}/log", b"old")
    write_file(f"{source}/record", RECORD)
    writer = cluster.start_client()
    writer.start_call(
        append_from_mapping,
        writer.run_call(os.open, f"{node}/log", os.O_RDWR | os.O_DIRECT),
        writer.run_call(os.open, f"{source}/record", os.O_RDONLY),
        cluster.node_process_ids["source"],
    )
    wait_until(lambda: has_blocked_worker(writer.process_id), "the append waits")
    write_file(f"{peer}/log", b"peer's record", "ab")
    cluster.signal_node("source", signal.SIGCONT)
    assert writer.receive_outcome() == len(RECORD)
    expect_equal(read_file(f"{peer}/log"), b"oldpeer's record" + RECORD, "the contents")
