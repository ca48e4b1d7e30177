"""The last page of a file must not show zeros in place of appended data."""

import json
import mmap
import os
import pathlib
import signal
import time

from harness import (
    expect_equal,
    expect_true,
    read_file,
    register_case,
    wait_until,
    write_file,
)
from system_calls import PAGE_SIZE

RECORD = b"record"
PREFIX_SIZE = 16 << 20
SUFFIX_SIZE = 17 * PAGE_SIZE


def read_with_sendfile(descriptor, offset):
    with open(os.memfd_create("output"), "rb") as output:
        size = os.sendfile(output.fileno(), descriptor, offset, PAGE_SIZE)
        return os.pread(output.fileno(), size, 0)


def append_from_mapping(
    descriptor, source_descriptor, source_node_process_id, prefix=()
):
    """The page fault on the buffer blocks the write after the kernel has chosen its offset."""
    with mmap.mmap(
        source_descriptor, len(RECORD), mmap.MAP_PRIVATE, mmap.PROT_READ
    ) as buffer:
        pause_process(source_node_process_id)
        return os.pwritev(descriptor, [*prefix, buffer], 0, os.RWF_APPEND)


def pause_process(process_id):
    os.kill(process_id, signal.SIGSTOP)
    status_path = pathlib.Path(f"/proc/{process_id}/status")
    wait_until(
        lambda: "(stopped)" in status_path.read_text(), f"{process_id} has stopped"
    )


def is_in_append(process_id):
    """Tests for the sixth argument of pwritev2."""
    fields = pathlib.Path(f"/proc/{process_id}/syscall").read_text().split()
    return fields[4:5] == ["0x0"] and fields[6] == hex(os.RWF_APPEND)


@register_case("growth", "truncation")
def check_append_after_peer_change(cluster, variant):
    local, peer, source = cluster.start_nodes(
        "local", "peer", "source", lease_seconds=20
    )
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
    wait_until(
        lambda: is_in_append(writer.process_id), "the append waits for its buffer"
    )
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


def find_suffix_sectors(trace):
    commands = map(json.loads, read_file(trace).split(b"\n")[:-1])
    writes = [
        item
        for item in commands
        if item["kind"] == "write" and item["length"] == SUFFIX_SIZE
    ]
    sector = writes[-1]["sector"]
    return f"{sector}-{sector + SUFFIX_SIZE // 512 - 1}"


@register_case()
def check_lookup_between_parts_of_append(cluster):
    """A lookup that changes the kernel's size waits for the last page, and then zeroes its end."""
    trace = f"{cluster.directory}/trace"
    local, peer, source = cluster.start_nodes(
        "local", "peer", "source", lease_seconds=20, server_arguments=("--trace", trace)
    )
    write_file(f"{source}/record", RECORD)
    reader, writer, observer = (cluster.start_client() for _ in range(3))
    for index in range(3):
        path = f"{local}/log{index}"
        write_file(f"{peer}/log{index}", b"x" * PREFIX_SIZE)
        write_file(f"{peer}/log{index}", b"x" * (SUFFIX_SIZE - 1000), "ab")
        sectors = find_suffix_sectors(trace)
        read_descriptor = reader.run_call(os.open, path, os.O_RDONLY)
        write_descriptor = writer.run_call(os.open, path, os.O_WRONLY | os.O_APPEND)
        # One request holds at most 256 buffers.
        writer.start_call(
            append_from_mapping,
            write_descriptor,
            writer.run_call(os.open, f"{source}/record", os.O_RDONLY),
            cluster.node_process_ids["source"],
            prefix=[b"x"] * 256,
        )
        wait_until(lambda: is_in_append(writer.process_id), "the append has started")
        time.sleep(0.1)
        cluster.inject_fault("--sectors", sectors, "--kind", "read", "--stall")
        reader.start_call(
            read_with_sendfile,
            read_descriptor,
            PREFIX_SIZE + SUFFIX_SIZE - PAGE_SIZE - 1,
        )
        time.sleep(0.1)
        observer.start_call(os.open, path, os.O_PATH)
        outcome = observer.receive_outcome(timeout=10)
        cluster.signal_node("source", signal.SIGCONT)
        cluster.clear_faults()
        expect_true(
            isinstance(outcome, int),
            f"the lookup beside a stalled page read: {outcome}",
        )
        assert writer.receive_outcome() == 256 + len(RECORD)
        expect_equal(reader.receive_outcome().count(0), 0, "the number of zero bytes")
