"""The kernel does not advance the file position for io_uring, so no transfer may rely on that."""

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


def open_file(cluster, contents, access_mode=os.O_RDWR):
    [node] = cluster.start_nodes("node", lease_seconds=20)
    write_file(f"{node}/file", contents)
    return f"{node}/file", os.open(f"{node}/file", access_mode | os.O_DIRECT)


def write_with(submit):
    return lambda descriptor, data: write_data(submit, descriptor, data, -1)


def read_with(submit, size=3):
    return lambda descriptor: read_asynchronously(submit, descriptor, size, -1)


def expect_consecutive_writes(cluster, writers, size=3, initial_data=b"", position=0):
    """Each write either follows the previous one, or fails with ESPIPE and has no effect.

    A plain write may fail only after io_uring has written.
    """
    path, descriptor = open_file(cluster, initial_data)
    os.lseek(descriptor, position, os.SEEK_SET)
    expected, outcomes = bytearray(initial_data), []
    has_io_uring_written = False
    for letter, write in zip(b"ABC", writers):
        data = bytes([letter]) * size
        outcomes.append(get_outcome(write, descriptor, data))
        may_fail = has_io_uring_written or write is not os.write
        is_refused = may_fail and outcomes[-1] == "ESPIPE"
        expect_true(outcomes[-1] == size or is_refused, f"the results are {outcomes}")
        if not is_refused:
            has_io_uring_written |= write is not os.write
            expected[position : position + size] = data
            position += size
    expect_true(read_file(path) == expected, f"wrong contents after the results {outcomes}")


@register_case("io_uring", "io_uring_worker")
def check_second_write(cluster, variant):
    expect_consecutive_writes(cluster, [write_with(SUBMITTERS[variant])] * 2)


@register_case("new", "existing")
def check_second_write_in_several_parts(cluster, variant):
    initial_data = b"." * 7 * MIB if variant == "existing" else b""
    expect_consecutive_writes(cluster, [write_with(submit_io_uring)] * 2, 3 * MIB, initial_data)


@register_case("io_uring", "io_uring_after_closed_ring", "plain", "plain_after_closed_ring")
def check_second_read(cluster, variant):
    has_closed_ring = variant.endswith("closed_ring")
    _, descriptor = open_file(cluster, b"AAABBB", os.O_RDONLY if has_closed_ring else os.O_RDWR)
    first_submit = submit_io_uring if has_closed_ring else submit_to_lasting_ring
    second_submit = transfer_synchronously if variant.startswith("plain") else submit_io_uring
    outcomes = [get_outcome(read_with(submit), descriptor) for submit in (first_submit, second_submit)]
    if variant.startswith("plain"):
        expect_true(outcomes != ["ESPIPE"] * 2, "the plain read fails after a refused one")
    data = [outcome for outcome in outcomes if outcome != "ESPIPE"]
    expect_true(data == [b"AAA", b"BBB"][: len(data)], f"the reads returned {outcomes}")


@register_case("new", "existing")
def check_plain_write_after_io_uring(cluster, variant):
    writers = [write_with(submit_to_lasting_ring), os.write]
    expect_consecutive_writes(cluster, writers, initial_data=b"." * 9 * (variant == "existing"))


@register_case("start", "after_seek")
def check_plain_write_after_closed_ring(cluster, variant):
    position = 2 if variant == "after_seek" else 0
    expect_consecutive_writes(cluster, [write_with(submit_io_uring), os.write], 3, b"." * 9, position)


@register_case()
def check_io_uring_between_plain_writes(cluster):
    writers = [os.write, write_with(submit_to_lasting_ring), os.write]
    expect_consecutive_writes(cluster, writers, initial_data=b"." * 9)


@register_case()
def check_worker_of_closed_ring_between_plain_writes(cluster):
    writers = [os.write, write_with(SUBMITTERS["io_uring_worker"]), os.write]
    expect_consecutive_writes(cluster, writers, initial_data=b"." * 9)


@register_case(wrong_result=r"wrong contents after the results \[3, 3, 3\]")
def check_closed_ring_between_plain_writes(cluster):
    """The second write is not inspected, and the third equals one after lseek(2)."""
    writers = [os.write, write_with(submit_io_uring), os.write]
    expect_consecutive_writes(cluster, writers, initial_data=b"." * 9)


def expect_write_after_io_uring_read(
    cluster, plain_read_size, submit=submit_to_lasting_ring, first_data=b""
):
    path, descriptor = open_file(cluster, b"AAABBBCCC")
    position = os.write(descriptor, first_data) + len(os.read(descriptor, plain_read_size))
    has_io_uring_read = get_outcome(read_with(submit), descriptor) != "ESPIPE"
    position += 3 if has_io_uring_read else 0
    expected = bytearray(b"AAABBBCCC")
    outcome = get_outcome(os.write, descriptor, b"x")
    if outcome != "ESPIPE" or not has_io_uring_read:
        expected[position] = ord("x")
    expect_true(read_file(path) == expected, f"wrong contents after {outcome}")


@register_case()
def check_write_after_io_uring_read(cluster):
    expect_write_after_io_uring_read(cluster, 0)


@register_case("first_write", "later_write")
def check_write_after_plain_read_and_io_uring_read(cluster, variant):
    expect_write_after_io_uring_read(cluster, 3, first_data=b"A" * (variant == "later_write"))


@register_case(wrong_result="wrong contents after 1$")
def check_write_after_plain_read_and_closed_ring(cluster):
    """The second read is not inspected, and the write equals one after lseek(2)."""
    expect_write_after_io_uring_read(cluster, 3, submit_io_uring)


@register_case()
def check_write_after_plain_reads_and_seek(cluster):
    _, descriptor = open_file(cluster, b"AAABBBCCC")
    read_asynchronously(submit_to_lasting_ring, descriptor, 3, 6)
    assert [os.read(descriptor, 3), os.read(descriptor, 3)] == [b"AAA", b"BBB"]
    os.lseek(descriptor, 3, os.SEEK_SET)
    outcome = get_outcome(os.write, descriptor, b"x")
    expect_true(outcome == 1, f"the write after lseek gives {outcome}")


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


@register_case()
def check_seek_after_entry_of_equal_size(cluster):
    expect_rewind_after_entry_of_equal_size(cluster, 1)
