"""An untraceable caller's plain write must not give EINTR if no peer has changed the file."""

import os
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import expect_equal, get_outcome, register_case, write_file
from transfer_calls import start_node_and_peer, transfer_synchronously, write_data

DATA = b"x" * 512
THREAD_COUNT = 3
WRITE_COUNT = 200


def overwrite_beside_opens(path):
    descriptor = os.open(path, os.O_RDWR)
    outcomes = Counter()
    for _ in range(WRITE_COUNT):
        # os.pwrite would retry after EINTR.
        outcomes[get_outcome(write_data, transfer_synchronously, descriptor, DATA, 1)] += 1
        os.close(os.open(path, os.O_RDONLY))
    return outcomes


def expect_no_eintr(cluster, overwrite_file):
    node, _ = start_node_and_peer(cluster, "untraceable_caller")
    path = f"{node}/file"
    write_file(path, DATA * 2)
    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        outcomes = sum(pool.map(overwrite_file, [path] * THREAD_COUNT), Counter())
    assert set(outcomes) <= {len(DATA), "EINTR"}, outcomes
    expect_equal(outcomes["EINTR"], 0, "the count of EINTR")


@register_case()
def check_untraceable_pwrite_beside_local_opens(cluster):
    expect_no_eintr(cluster, overwrite_beside_opens)


def overwrite_beside_truncations(path):
    descriptor = os.open(path, os.O_WRONLY)
    outcomes = Counter()
    for index in range(WRITE_COUNT):
        os.ftruncate(descriptor, index % 2 * len(DATA))
        os.stat(path)
        outcomes[get_outcome(write_data, transfer_synchronously, descriptor, DATA, 1)] += 1
    return outcomes


@register_case()
def check_untraceable_pwrite_beside_local_truncations(cluster):
    expect_no_eintr(cluster, overwrite_beside_truncations)
