"""What the disk server's trace shows for a node that is paused in the middle of its writes."""

import contextlib
import functools
import hashlib
import json
import operator
import os
import signal
import subprocess
import time
import unittest

from cluster import (
    get_node_name,
    run_test_program,
    start_cluster,
    start_process,
    wait_until,
)
from recorder import run_concurrently

SECTOR_SIZE = 512
SECTORS_PER_BLOCK = 8
# A node starts a new incarnation with a compare-and-write of the volume record.
VOLUME_RECORD_SECTOR = 8
INITIAL_NAMES = ("overwritten", "renamed", "replaced", "unlinked")
ALL_NAMES = (*INITIAL_NAMES, "created")
# A node caches only what it has read repeatedly.
CACHE_WARMUP_COUNT = 50
WRITER_COUNT = 8
WRITER_SCRIPT = (
    """while head -c 300000 /dev/urandom >temporary && mv temporary file; do :; done"""
)


def hash_files(directory):
    paths = [path for path in directory.rglob("*") if path.is_file()]
    return {
        path.relative_to(directory): hashlib.sha256(path.read_bytes()).digest()
        for path in paths
    }


def read_attributes(path):
    """Returns None if `path` does not exist."""
    try:
        status = path.stat()
    except FileNotFoundError:
        return None
    return status.st_ino, status.st_mode, status.st_size, status.st_mtime_ns


def read_directory_state(directory):
    """The calls are concurrent, so that each can precede the rejoin of a resumed node."""
    queries = [lambda: sorted(os.listdir(directory))]
    queries += [
        functools.partial(read_attributes, directory / name) for name in ALL_NAMES
    ]
    queries += [(directory / name).read_bytes for name in ("overwritten", "replaced")]
    return run_concurrently(operator.call, queries)


def modify_entries(directory):
    (directory / "created").write_text("new file")
    (directory / "overwritten").write_text("new contents")
    (directory / "renamed").rename(directory / "replaced")
    (directory / "unlinked").unlink()


def list_blocks(command):
    last_sector = command["sector"] + command["length"] // SECTOR_SIZE - 1
    return range(
        command["sector"] // SECTORS_PER_BLOCK, last_sector // SECTORS_PER_BLOCK + 1
    )


def read_quarantine(cluster, incarnation):
    lines = run_test_program("print_quarantine", cluster.device).splitlines()
    runs = [map(int, line.split()) for line in lines]
    return {
        block
        for owner, first_block, count in runs
        if owner == incarnation
        for block in range(first_block, first_block + count)
    }


def count_held_commands(cluster, kind):
    return sum(command["kind"] == kind for command in cluster.list_held_commands())


def pause_during_writes(cluster, stack):
    """Pauses node 0 while the disk server holds writes and compare-and-writes of it.

    Returns the killed writers, whose children may still be in a call.
    """
    directories = [
        cluster.mount_points[0] / str(index) for index in range(WRITER_COUNT)
    ]
    writers = []
    for directory in directories:
        directory.mkdir()
        options = {"cwd": directory, "stderr": subprocess.PIPE, "process_group": 0}
        process = start_process("sh", "-c", WRITER_SCRIPT, **options)
        writers.append(stack.enter_context(process))
    wait_until(
        lambda: all((path / "file").exists() for path in directories),
        "all have written",
    )
    # Each held command blocks at most one writer, so others remain to be caught in a commit.
    cluster.run_fault_command(0, "--hold", *cluster.select_data_writes(), "--count", 2)
    wait_until(
        lambda: count_held_commands(cluster, "write") == 2, "two writes are held"
    )
    cluster.run_fault_command(0, "--hold", "--kind", "write,caw")
    wait_until(
        lambda: count_held_commands(cluster, "caw") > 0, "a compare-and-write is held"
    )
    time.sleep(0.2)
    cluster.control_member("pause", 0)
    cluster.run_fault_command(0, "--clear")
    for writer in writers:
        os.killpg(writer.pid, signal.SIGKILL)
    return writers


class FencingTest(unittest.TestCase):
    def trace_paused_node(self, *arguments):
        """Returns what node 0's old incarnation sent after the takeover, and its quarantine.

        The third result is the other sectors that it still owned: its key lists, and the deferred
        body of each file that it had not synced or not renamed.
        """
        arguments = (*os.environ.get("CLUSTER_OPTIONS", "").split(), *arguments)
        with (
            contextlib.ExitStack() as stack,
            start_cluster(2, 4, "--trace", "{directory}/trace", *arguments) as cluster,
        ):
            trace_path = cluster.directory / "trace"
            incarnation = cluster.find_slot(0)["incarnation"]
            owned_sectors = set(cluster.list_key_sectors(0))
            directory, peer_directory = (
                path / "shared" for path in cluster.mount_points
            )
            peer_directory.mkdir()
            for name in INITIAL_NAMES:
                (peer_directory / name).write_text(name)
            for _ in range(CACHE_WARMUP_COUNT):
                read_directory_state(directory)
            writers = pause_during_writes(cluster, stack)
            cluster.wait_for_recovery(0)
            takeover_offset = trace_path.read_bytes().rindex(b"\n") + 1
            files = hash_files(cluster.mount_points[1])
            for path in files:
                status = (cluster.mount_points[1] / path).stat()
                if status.st_size == 0:
                    owned_sectors.add(status.st_ino * SECTORS_PER_BLOCK + 1)
                elif path.name == "temporary":
                    owned_sectors.add(status.st_ino * SECTORS_PER_BLOCK + 2)
            cluster.control_member("pause", 1)
            report = cluster.check_volume()
            quarantine = read_quarantine(cluster, incarnation)

            cluster.run_fault_command(0, "--release")
            wait_until(
                lambda: b'"node-0"' in trace_path.read_bytes()[takeover_offset:],
                "release",
            )
            self.assertEqual(cluster.check_volume(), report)
            cluster.control_member("resume", 1)
            self.assertEqual(hash_files(cluster.mount_points[1]), files)

            modify_entries(peer_directory)
            expected_state = read_directory_state(peer_directory)
            cluster.control_member("resume", 0)
            self.assertEqual(read_directory_state(directory), expected_state)
            # The node can still execute the request of a killed `mv`.
            for writer in writers:
                writer.communicate(timeout=60)
            self.assertEqual(*map(hash_files, cluster.mount_points))
            (cluster.mount_points[0] / "rejoined").touch()
            cluster.stop_nodes()
            self.assertEqual(cluster.check_volume()["quarantined_block_count"], 0)

            commands = []
            for line in trace_path.read_bytes()[takeover_offset:].splitlines():
                command = json.loads(line)
                if command["initiator"] == get_node_name(0) and command["kind"] in (
                    "write",
                    "caw",
                ):
                    if command["sector"] == VOLUME_RECORD_SECTOR:
                        break
                    commands.append(command)
        outcomes = sorted((command["kind"], command["result"]) for command in commands)
        print({outcome: outcomes.count(outcome) for outcome in outcomes})
        self.assertEqual({command["kind"] for command in commands}, {"write", "caw"})
        return commands, quarantine, owned_sectors

    def test_no_command_lands_with_reservations(self):
        commands, quarantine, _ = self.trace_paused_node("--reservations")
        self.assertEqual(
            [command for command in commands if command["result"] == "ok"], []
        )
        self.assertEqual(quarantine, set())

    def test_writes_land_only_in_quarantine_without_reservations(self):
        commands, quarantine, owned_sectors = self.trace_paused_node()
        writes = [command for command in commands if command["kind"] == "write"]
        self.assertIn("ok", [write["result"] for write in writes])
        for write in writes:
            is_owned = (
                write["length"] == SECTOR_SIZE and write["sector"] in owned_sectors
            )
            self.assertTrue(
                is_owned or quarantine.issuperset(list_blocks(write)), write
            )
