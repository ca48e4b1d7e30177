"""Snapshots of a project whose writers are killed and paused."""

import itertools
import os
import signal

from harness import (
    expect_equal,
    expect_true,
    read_file,
    register_case,
    wait_until,
    write_file,
)
from snapshot_commands import expect_clean_volume, run_diskbound

WINDOW_SIZE = 20


def make_contents(index):
    return f"{index},".encode() * 2000


def publish_sequence(directory):
    """Keeps the last WINDOW_SIZE files of a sequence, and then logs the newest index."""
    for index in itertools.count():
        write_file(f"{directory}/{index}.tmp", make_contents(index))
        os.rename(f"{directory}/{index}.tmp", f"{directory}/{index}")
        if index >= WINDOW_SIZE:
            os.unlink(f"{directory}/{index - WINDOW_SIZE}")
        write_file(f"{directory}.log", b"%08d" % index, "ab")


def count_logged_files(directory):
    return os.stat(f"{directory}.log").st_size // 8


def read_window(directory):
    """Checks that the files are those of one instant, and returns how many had been logged."""
    logged_count = count_logged_files(directory)
    indexes = sorted(int(name) for name in os.listdir(directory) if not name.endswith(".tmp"))
    windows = [
        list(range(max(logged_count - WINDOW_SIZE + removed, 0), logged_count + added))
        for added, removed in [(0, 0), (1, 0), (1, 1)]
    ]
    expect_true(indexes in windows, f"{directory} has {indexes} after {logged_count} files")
    for index in indexes:
        expect_equal(read_file(f"{directory}/{index}"), make_contents(index), f"file {index}")
    return logged_count


@register_case("kill", "pause")
def check_snapshots_are_instants_beside_a_failed_node(cluster, variant):
    victim, writer, peer = cluster.start_nodes("victim", "writer", "peer")
    run_diskbound(cluster, "project", "create", f"{peer}/p")
    clients = {}
    for root in (victim, writer):
        name = os.path.basename(root)
        os.mkdir(f"{root}/p/{name}")
        write_file(f"{root}/p/{name}.log", b"")
        clients[name] = cluster.start_client()
        clients[name].start_call(publish_sequence, f"{root}/p/{name}")
    counts = {}

    def take_snapshot(name):
        target_count = count_logged_files(f"{writer}/p/writer") + 2 * WINDOW_SIZE
        wait_until(
            lambda: count_logged_files(f"{writer}/p/writer") >= target_count, "it has written"
        )
        run_diskbound(cluster, "snapshot", "create", f"{peer}/p@{name}")
        counts[name] = [read_window(f"{peer}/p/.snapshots/{name}/{node}") for node in clients]
        expect_true(counts[name][1] >= target_count, f"{name} lacks synced files: {counts[name]}")

    take_snapshot("healthy")
    # The victim has the lowest slot, so it is also the node that finishes deletions.
    cluster.signal_node("victim", signal.SIGKILL if variant == "kill" else signal.SIGSTOP)
    take_snapshot("failed")
    take_snapshot("deleted")
    run_diskbound(cluster, "snapshot", "delete", f"{writer}/p@deleted")
    del counts["deleted"]
    cluster.wait_for_takeover("victim")
    take_snapshot("recovered")
    if variant == "kill":
        cluster.stop_node("victim", signal.SIGKILL)
        cluster.mount_node("victim")
    else:
        cluster.resume_until_rejoin("victim")
    take_snapshot("rejoined")
    for client in clients.values():
        client.send_signal(signal.SIGKILL)
        cluster.wait_for_exit(client.process_id)

    for name, expected in counts.items():
        actual = [read_window(f"{victim}/p/.snapshots/{name}/{node}") for node in clients]
        expect_equal(actual, expected, f"the files of the snapshot {name}")
    expect_clean_volume(cluster)
