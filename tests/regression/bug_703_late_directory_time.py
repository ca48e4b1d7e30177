"""A create's update of the directory's time, held until after its node's takeover."""

import os

from harness import BackgroundCall, expect_equal, register_case, wait_until, write_file

SECTORS_PER_BLOCK = 8
DIRECTORY_STATE_INDEX = 1


def count_held_commands(cluster):
    return len(cluster.get_json("fault")["held"])


@register_case()
def check_time_is_stable_after_takeover(cluster):
    victim, peer = cluster.start_nodes("victim", "peer")
    os.mkdir(f"{peer}/tiles")
    sector = os.stat(f"{peer}/tiles").st_ino * SECTORS_PER_BLOCK + DIRECTORY_STATE_INDEX
    cluster.inject_fault("--initiator", "victim", "--kind", "caw", "--sectors", sector, "--hold")
    cluster.start_client().start_call(write_file, f"{victim}/tiles/tile", b"")
    wait_until(lambda: count_held_commands(cluster), "the update is held")
    cluster.pause_until_takeover("victim")
    before = os.stat(f"{peer}/tiles").st_mtime_ns
    cluster.inject_fault("--release")
    wait_until(lambda: not count_held_commands(cluster), "the update has been executed")
    expect_equal(os.stat(f"{peer}/tiles").st_mtime_ns, before, "the directory's mtime")


@register_case("shared", "separate")
def check_updates_outnumber_journal_tickets(cluster, variant):
    """More threads create files in observed directories than a journal has transactions."""
    [mount] = cluster.start_nodes("node", lease_seconds=20)
    paths = [f"{mount}/{0 if variant == 'shared' else index}/{index}" for index in range(100)]
    for directory in map(os.path.dirname, paths):
        os.makedirs(directory, exist_ok=True)
        os.stat(directory)
    cluster.inject_fault("--kind", "caw", "--latency", "20ms")
    calls = [BackgroundCall(write_file, path, b"") for path in paths]
    expect_equal({call.receive_outcome() for call in calls}, {"ok"}, "the creates")
