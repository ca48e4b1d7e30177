"""On a full volume, shortening files used up the reserve, and then every truncation failed (S2)."""

import ctypes
import errno
import fcntl
import os
from concurrent.futures import ThreadPoolExecutor

from harness import (
    expect_equal,
    expect_true,
    get_outcome,
    read_file,
    register_case,
    write_file,
)
from system_calls import libc

FILE_COUNT = 600
PUNCH_HOLE_AND_KEEP_SIZE = 3


def fill_volume(directory):
    for size in (1 << 20, 4096, 0):
        index = 0
        while get_outcome(write_file, f"{directory}/fill-{size}-{index}", bytes(size)) == "ok":
            index += 1


def write_extents(path, extent_count):
    """Returns the size of the new file, whose extents have two blocks each."""
    with open(path, "wb") as file:
        for index in range(extent_count):
            os.pwrite(file.fileno(), b"x" * 8192, index * 16384)
    return os.path.getsize(path)


def punch_hole(path, offset, length):
    """Returns the errno."""
    with open(path, "r+b") as file:
        arguments = (PUNCH_HOLE_AND_KEEP_SIZE, ctypes.c_long(offset), ctypes.c_long(length))
        return ctypes.get_errno() if libc.fallocate(file.fileno(), *arguments) != 0 else 0


def start_node(cluster):
    return cluster.start_nodes(
        "node", size="100M", lease_seconds=20, mkfs_arguments=("--slots", 8)
    )[0]


@register_case("sequential", "concurrent")
def check_truncation_on_full_volume(cluster, variant):
    node = start_node(cluster)
    write_file(f"{node}/log", bytes(8 << 20))
    paths = [f"{node}/{index}" for index in range(FILE_COUNT)]
    for path in paths:
        # Five extents fill the inode, so a sixth needs a tree node.
        size = write_extents(path, extent_count=5)
    shortened_contents = read_file(paths[0])[:-1]
    fill_volume(node)
    failures = []

    def shorten_file(path):
        if not failures and (outcome := get_outcome(os.truncate, path, size - 1)) != "ok":
            failures.append(f"{os.path.basename(path)}: {outcome}")

    with ThreadPoolExecutor(8 if variant == "concurrent" else 1) as executor:
        list(executor.map(shorten_file, paths))
    descriptor = os.open(f"{node}/log", os.O_RDWR)
    outcomes = {
        "failures": failures,
        "flock": get_outcome(fcntl.flock, descriptor, fcntl.LOCK_EX),
        "truncate to 0": get_outcome(os.ftruncate, descriptor, 0),
    }
    expected = {"failures": [], "flock": "ok", "truncate to 0": "ok"}
    expect_equal(outcomes, expected, "the calls on the full volume")
    wrong_paths = [path for path in paths if read_file(path) != shortened_contents]
    expect_equal(wrong_paths, [], "the files with wrong contents")
    os.close(descriptor)
    cluster.stop_node("node")
    cluster.run_tool("fsck", "--verify-data")


@register_case()
def check_truncation_keeps_every_tree_intact(cluster):
    node = start_node(cluster)
    leaf_capacity = 186
    contents = {}
    for extent_count in (1, 4, 6, leaf_capacity, leaf_capacity + 1, 5 * leaf_capacity):
        path = f"{node}/{extent_count}"
        write_extents(path, extent_count)
        contents[path] = read_file(path)
    fill_volume(node)
    for path, data in contents.items():
        for size in (len(data) - 1, len(data) - 2, len(data)):
            os.truncate(path, size)
        expect_true(read_file(path) == data[:-2] + bytes(2), f"{path} has wrong contents")
    cluster.stop_node("node")
    cluster.run_tool("fsck", "--verify-data")


@register_case()
def check_punches_keep_reserve(cluster):
    node = start_node(cluster)
    paths = [f"{node}/{index}" for index in range(FILE_COUNT)]
    for path in paths:
        size = write_extents(path, extent_count=5)
    contents = read_file(paths[0])
    write_file(f"{node}/large", b"x" * 65536)
    fill_volume(node)
    refused_path = None
    for path in [] if cluster.is_control else paths[:-1]:
        if error := punch_hole(path, 0, 1):
            expect_equal(error, errno.ENOSPC, "the error of a punch that needs a tree node")
            expect_true(read_file(path) == contents, "a refused punch changed the contents")
            refused_path = path
            break
    descriptor = os.open(paths[-1], os.O_RDWR)
    outcomes = [
        get_outcome(fcntl.flock, descriptor, fcntl.LOCK_EX),
        get_outcome(os.ftruncate, descriptor, size - 1),
    ]
    expect_equal(outcomes, ["ok", "ok"], "flock and ftruncate")
    os.close(descriptor)
    expect_equal(punch_hole(f"{node}/large", 5000, 1), 0, "a punch that needs no tree node")
    expect_equal(punch_hole(paths[-2], 1, 8191), 0, "a punch that frees a block")
    os.unlink(f"{node}/fill-{1 << 20}-0")
    if refused_path:
        expect_equal(punch_hole(refused_path, 0, 1), 0, "the punch after space was freed")
        expect_true(read_file(refused_path) == bytes(1) + contents[1:], "wrong contents")
    cluster.stop_node("node")
    cluster.run_tool("fsck", "--verify-data")
