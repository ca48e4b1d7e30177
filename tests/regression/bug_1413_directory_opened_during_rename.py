"""A directory that is opened during a rename onto its old name must not list as empty."""

import os
import time

from harness import expect_equal, get_outcome, register_case

DURATION_SECONDS = 15


def count_empty_listings(root, index):
    """Repeatedly renames a non-empty directory to "lock" and back, and lists "lock"."""
    private, lock = f"{root}/private-{index}", f"{root}/lock"
    os.makedirs(f"{private}/owner-{index}")
    empty_count = 0
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        is_owner = get_outcome(os.rename, private, lock) == "ok"
        empty_count += get_outcome(os.listdir, lock) == []
        if is_owner:
            get_outcome(os.rename, lock, private)
        time.sleep(0.003)
    return empty_count


@register_case()
def check_listing_of_lock_directory(cluster):
    roots = cluster.start_nodes("first", "second", "third", lease_seconds=20) * 2
    clients = [cluster.start_client() for _ in roots]
    for index, client in enumerate(clients):
        client.start_call(count_empty_listings, roots[index], index)
    empty_count = sum(client.receive_outcome() for client in clients)
    expect_equal(empty_count, 0, "the number of empty listings")
