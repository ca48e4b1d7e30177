"""The work of a chdir, which runs on the thread that sends heartbeats, must have a limit."""

import os

from harness import expect_true, register_case

# The depth of the longest path.
DEPTH = 2048


def create_directories(descriptor, depth):
    for _ in range(depth):
        os.mkdir("d", dir_fd=descriptor)
        child = os.open("d", os.O_PATH, dir_fd=descriptor)
        os.close(descriptor)
        descriptor = child
    return descriptor


@register_case()
def check_chdir_visits_limited_ancestors(cluster):
    [node] = cluster.start_nodes("node", lease_seconds=20)

    def get_read_count():
        return cluster.get_json("fault", "--counters")["initiators"]["node"]["reads"]

    descriptor = os.open(node, os.O_PATH)
    read_counts = []
    for depth in (DEPTH, 2 * DEPTH):
        descriptor = create_directories(descriptor, depth)
        start_count = get_read_count()
        os.fchdir(descriptor)
        read_counts.append(get_read_count() - start_count)
    expect_true(
        read_counts[1] < 1.5 * read_counts[0],
        f"fchdir took {read_counts} reads at the depths {DEPTH} and {3 * DEPTH}",
    )
