"""An append must drop the page at the file's end, which may differ from the kernel's offset."""

import mmap
import os
import pathlib
import signal

from harness import expect_equal, register_case, wait_until, write_file
from system_calls import PAGE_SIZE

RECORD = b"record"


def read_with_sendfile(descriptor, offset):
    with open(os.memfd_create("output"), "rb") as output:
        size = os.sendfile(output.fileno(), descriptor, offset, PAGE_SIZE)
        return os.pread(output.fileno(), size, 0)


def append_from_mapping(descriptor, source_descriptor, source_node_process_id):
    """The page fault on the buffer blocks the write after the kernel has chosen its offset."""
    with mmap.mmap(source_descriptor, len(RECORD), mmap.MAP_PRIVATE, mmap.PROT_READ) as buffer:
        pause_process(source_node_process_id)
        return os.pwritev(descriptor, [buffer], 0, os.RWF_APPEND)


def pause_process(process_id):
    os.kill(process_id, signal.SIGSTOP)
    status_path = pathlib.Path(f"/proc/{process_id}/status")
    wait_until(lambda: "(stopped)" in status_path.read_text(), f"{process_id} has stopped")


def is_in_append(process_id):
    """Tests for the sixth argument of pwritev2."""
    fields = pathlib.Path(f"/proc/{process_id}/syscall").read_text().split()
    return fields[3:5] == ["0x1", "0x0"] and fields[6] == hex(os.RWF_APPEND)


@register_case("growth", "truncation")
def check_append_after_peer_change(cluster, variant):
    local, peer, source = cluster.start_nodes("local", "peer", "source", lease_seconds=20)
    write_file(f"{peer}/log", b"x" * (2 * PAGE_SIZE + 100))
    write_file(f"{source}/record", RECORD)
    reader, writer = cluster.start_client(), cluster.start_client()
    read_descriptor = reader.run_call(os.open, f"{local}/log", os.O_RDONLY)
    writer.start_call(
        append_from_mapping,
        writer.run_call(os.open, f"{local}/log", os.O_WRONLY),
        writer.run_call(os.open, f"{source}/record", os.O_RDONLY),
        cluster.node_process_ids["source"],
    )
    wait_until(lambda: is_in_append(writer.process_id), "the append waits for its buffer")
    size = 4 * PAGE_SIZE + 100 if variant == "growth" else 100
    if variant == "growth":
        write_file(f"{peer}/log", b"x" * (2 * PAGE_SIZE), "ab")
    else:
        os.truncate(f"{peer}/log", size)
    assert reader.run_call(read_with_sendfile, read_descriptor, size - 1) == b"x"
    cluster.signal_node("source", signal.SIGCONT)
    assert writer.receive_outcome() == len(RECORD)
    data = reader.run_call(read_with_sendfile, read_descriptor, size)
    expect_equal(data, RECORD, f"the data at offset {size}")
