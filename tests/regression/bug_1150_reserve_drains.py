"""On a full volume, shortening files uses up the reserve, and then every truncation fails (S2)."""

import fcntl
import os

from harness import expect_equal, get_outcome, register_case, write_file

FILE_COUNT = 600


def fill_volume(directory):
    for size in (1 << 20, 4096, 0):
        index = 0
        while (
            get_outcome(write_file, f"{directory}/fill-{size}-{index}", bytes(size))
            == "ok"
        ):
            index += 1


@register_case(is_open=True)
def check_truncation_on_full_volume(cluster):
    [node] = cluster.start_nodes(
        "node", size="100M", lease_seconds=4, mkfs_arguments=("--slots", 8)
    )
    write_file(f"{node}/log", bytes(8 << 20))
    # Five extents fill the inode, so a sixth needs a tree node.
    extent_count = 5
    size = extent_count * 16384 - 8192
    for index in range(FILE_COUNT):
        with open(f"{node}/{index}", "wb") as file:
            for offset in range(0, size, 16384):
                os.pwrite(file.fileno(), b"x" * 8192, offset)
    fill_volume(node)
    shortened_count = 0
    while shortened_count < FILE_COUNT:
        if get_outcome(os.truncate, f"{node}/{shortened_count}", size - 1) != "ok":
            break
        shortened_count += 1
    descriptor = os.open(f"{node}/log", os.O_RDWR)
    outcomes = {
        "shortened": shortened_count,
        "flock": get_outcome(fcntl.flock, descriptor, fcntl.LOCK_EX),
        "truncate to 0": get_outcome(os.ftruncate, descriptor, 0),
    }
    expected = {"shortened": FILE_COUNT, "flock": "ok", "truncate to 0": "ok"}
    expect_equal(outcomes, expected, "the calls on the full volume")
