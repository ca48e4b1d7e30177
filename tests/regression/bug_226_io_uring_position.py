"""The kernel does not advance the file position for io_uring, so a second transfer must fail."""

import functools
import os
import struct

from harness import expect_true, get_outcome, read_file, register_case, write_file
from system_calls import (
    MIB,
    get_address,
    read_asynchronously,
    run_io_uring_entry,
    submit_io_uring,
)
from transfer_calls import SUBMITTERS, transfer_synchronously, write_data

submit_to_lasting_ring = functools.partial(submit_io_uring, keeps_ring=True)


def expect_first_write_kept(cluster, submit, size, write_again, initial_data=b""):
    [node] = cluster.start_nodes("node", lease_seconds=20)
    write_file(f"{node}/file", initial_data)
    descriptor = os.open(f"{node}/file", os.O_RDWR | os.O_CREAT | os.O_DIRECT)
    assert write_data(submit, descriptor, b"A" * size, -1) == size
    outcome = get_outcome(write_again, descriptor, b"B" * size)
    expected = b"A" * size + (b"" if outcome == "ESPIPE" else b"B" * size)
    expect_true(
        read_file(f"{node}/file") == expected,
        f"wrong contents after the result {outcome}",
    )


def expect_second_io_uring_write_refused(cluster, submit, size):
    expect_first_write_kept(
        cluster,
        submit,
        size,
        lambda descriptor, data: write_data(submit, descriptor, data, -1),
    )


@register_case("io_uring", "io_uring_worker")
def check_second_write(cluster, variant):
    expect_second_io_uring_write_refused(cluster, SUBMITTERS[variant], 3)


@register_case()
def check_second_write_in_several_parts(cluster):
    expect_second_io_uring_write_refused(cluster, submit_io_uring, 3 * MIB)


def read_first_half(cluster, submit=submit_to_lasting_ring, access_mode=os.O_RDWR):
    """Returns a descriptor of "AAABBB", whose position should be 3."""
    [node] = cluster.start_nodes("node", lease_seconds=20)
    write_file(f"{node}/file", b"AAABBB")
    descriptor = os.open(f"{node}/file", access_mode | os.O_DIRECT)
    assert read_asynchronously(submit, descriptor, 3, -1) == b"AAA"
    return descriptor


@register_case("io_uring", "io_uring_after_closed_ring", "plain")
def check_second_read(cluster, variant):
    if variant == "io_uring_after_closed_ring":
        descriptor = read_first_half(cluster, submit_io_uring, os.O_RDONLY)
    else:
        descriptor = read_first_half(cluster)
    submit = transfer_synchronously if variant == "plain" else submit_io_uring
    outcome = get_outcome(read_asynchronously, submit, descriptor, 3, -1)
    expect_true(outcome in (b"BBB", "ESPIPE"), f"the second read returned {outcome}")


@register_case()
def check_plain_write_after_io_uring(cluster):
    expect_first_write_kept(cluster, submit_to_lasting_ring, 3, os.write)


@register_case(wrong_result="wrong contents after the result 3$")
def check_plain_write_after_closed_ring(cluster):
    """Without the queue entry, the node cannot tell this write(2) from one after lseek(2)."""
    # Linux 7.3 does advance the position after a write that extends the file.
    expect_first_write_kept(cluster, submit_io_uring, 3, os.write, initial_data=b"...")


@register_case(wrong_result="wrong contents after 1$")
def check_write_after_io_uring_read(cluster):
    """The node cannot tell this write(2) from one that follows lseek(2), which is common."""
    descriptor = read_first_half(cluster)
    outcome = get_outcome(os.write, descriptor, b"C")
    expected = b"AAABBB" if outcome == "ESPIPE" else b"AAACBB"
    expect_true(
        os.pread(descriptor, 6, 0) == expected, f"wrong contents after {outcome}"
    )


@register_case()
def check_rewind_after_entry_of_closed_file(cluster):
    [node] = cluster.start_nodes("node", lease_seconds=20)
    descriptor = os.memfd_create("local")
    vector = bytearray(16)
    ioring_op_writev = 2
    entry = struct.pack(
        "=B3xiqQI", ioring_op_writev, descriptor, -1, get_address(vector), 1
    )
    run_io_uring_entry(entry, keeps_ring=True)
    os.dup2(os.open(f"{node}/file", os.O_RDWR | os.O_CREAT | os.O_DIRECT), descriptor)
    os.write(descriptor, b"old")
    os.lseek(descriptor, 0, os.SEEK_SET)
    outcome = get_outcome(os.write, descriptor, b"new")
    expect_true(outcome == 3, f"the write after lseek gives {outcome}")


def expect_rewind_after_entry_of_equal_size(cluster, offset):
    [node] = cluster.start_nodes("node", lease_seconds=20)
    descriptor = os.memfd_create("local")
    assert write_data(submit_to_lasting_ring, descriptor, b"old", -1) == 3
    os.dup2(os.open(f"{node}/file", os.O_RDWR | os.O_CREAT | os.O_DIRECT), descriptor)
    for data in (b"one", b"two"):
        os.lseek(descriptor, offset, os.SEEK_SET)
        outcome = get_outcome(os.write, descriptor, data)
        expect_true(outcome == 3, f"the write of {data} gives {outcome}")


@register_case()
def check_rewind_after_entry_of_equal_size(cluster):
    expect_rewind_after_entry_of_equal_size(cluster, 0)


@register_case(wrong_result="the write of b'two' gives ESPIPE")
def check_seek_after_entry_of_equal_size(cluster):
    """Only a transfer at offset 0 is inspected before its offset is repeated."""
    expect_rewind_after_entry_of_equal_size(cluster, 1)
