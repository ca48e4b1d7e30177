"""The position after an append must be the end of its data."""

import fcntl
import os

from harness import BackgroundCall, expect_equal, read_file, register_case, write_file


def open_on_two_nodes(cluster):
    nodes = cluster.start_nodes("first", "second", lease_seconds=20)
    return [os.open(f"{node}/log", os.O_WRONLY | os.O_APPEND | os.O_CREAT) for node in nodes]


def append_bytes(descriptor, values):
    """Returns the position after each value."""
    positions = {}
    for value in values:
        os.write(descriptor, bytes([value]))
        positions[value] = os.lseek(descriptor, 0, os.SEEK_CUR)
    return positions


def expect_positions(cluster, positions):
    contents = read_file(f"{cluster.get_mount_point('first')}/log")
    expected = {value: index + 1 for index, value in enumerate(contents)}
    expect_equal(positions, expected, "the positions")


@register_case()
def check_sequential_appends(cluster):
    descriptors = open_on_two_nodes(cluster)
    positions = {}
    for value in range(20):
        positions |= append_bytes(descriptors[value % 2], [value])
    expect_positions(cluster, positions)


@register_case(wrong_result="the positions: {", is_intermittent=True)
def check_concurrent_appends(cluster):
    calls = [
        BackgroundCall(append_bytes, descriptor, range(index, 60, 2))
        for index, descriptor in enumerate(open_on_two_nodes(cluster))
    ]
    expect_positions(cluster, calls[0].receive_outcome() | calls[1].receive_outcome())


@register_case("RWF_APPEND", "F_SETFL")
def check_later_appends_without_open_flag(cluster, variant):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    descriptor = os.open(f"{node}/log", os.O_WRONLY | os.O_CREAT)
    if variant == "F_SETFL":
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    positions = []
    for _ in range(4):
        write_file(f"{peer}/log", b"B", "ab")
        os.pwritev(descriptor, [b"A"], -1, os.RWF_APPEND if variant == "RWF_APPEND" else 0)
        positions.append(os.lseek(descriptor, 0, os.SEEK_CUR))
    expect_equal(positions[1:], [4, 6, 8], "the positions after the first")


@register_case(wrong_result="the position: 1,")
def check_write_only_descriptor(cluster):
    """After an open with plain O_WRONLY, peers push no size until the node has seen an append."""
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    descriptor = os.open(f"{node}/log", os.O_WRONLY | os.O_CREAT)
    write_file(f"{peer}/log", b"B", "ab")
    os.pwritev(descriptor, [b"A"], -1, os.RWF_APPEND)
    expect_equal(os.lseek(descriptor, 0, os.SEEK_CUR), 2, "the position")
