"""Delegated locks across pauses and takeovers, and SQLite on several nodes."""

import concurrent.futures
import contextlib
import fcntl
import os
import sqlite3
import subprocess
import time
import unittest

from cluster import get_node_name, wait_until
from test_waits import HAS_SHARED_MAPPINGS, LONG_LEASE_PERIOD, WaitTestCase


class DelegationTest(WaitTestCase):
    def start_with_delegated_lock(self, lease_period):
        """Returns a descriptor of each node. The first has an exclusive lock from memory."""
        descriptors = []
        options = ["-o", "read_leases=on"]
        for mount_point in self.start_nodes(lease_period=lease_period, options=options):
            path = mount_point / "file"
            descriptors.append(
                self.call_in_holder(os.open, path, os.O_RDWR | os.O_CREAT)
            )
            self.stack.callback(self.close_in_holder, descriptors[-1])

        def count_writes():
            counters = self.cluster.run_fault_command(None, "--counters")
            return counters["initiators"][get_node_name(0)]["writes"]

        def locks_from_memory():
            write_count = count_writes()
            for mode in [fcntl.LOCK_UN, fcntl.LOCK_EX] * 15:
                self.call_in_holder(fcntl.flock, descriptors[0], mode)
            return count_writes() == write_count

        wait_until(locks_from_memory, "node 0 has a delegation")
        return descriptors

    def close_in_holder(self, descriptor):
        with contextlib.suppress(OSError):
            self.call_in_holder(os.close, descriptor)

    def start_flock(self, descriptor, mode):
        return self.start_call(self.call_in_holder, fcntl.flock, descriptor, mode)

    def test_lock_survives_a_pause(self):
        holder, peer = self.start_with_delegated_lock(LONG_LEASE_PERIOD)
        self.cluster.control_member("pause", 0)
        request = self.start_flock(peer, fcntl.LOCK_EX | fcntl.LOCK_NB)
        time.sleep(0.5)
        self.cluster.control_member("resume", 0)
        self.assertEqual(request.result(), "EAGAIN")
        self.assert_succeed([self.start_flock(holder, fcntl.LOCK_UN)])
        self.assert_succeed([self.start_flock(peer, fcntl.LOCK_EX | fcntl.LOCK_NB)])

    def test_takeover_ends_the_delegation(self):
        holder, peer = self.start_with_delegated_lock(lease_period=4)
        self.cluster.control_member("pause", 0)
        error_name = self.start_flock(peer, fcntl.LOCK_EX).result()
        request = self.start_flock(holder, fcntl.LOCK_SH | fcntl.LOCK_NB)
        self.cluster.control_member("resume", 0)
        self.assertEqual((error_name, request.result()), (None, "EIO"))
        self.assert_fails_with_eio(self.call_in_holder, os.write, holder, b"late")


def run_sqlite(*arguments):
    return subprocess.run(
        ["sqlite3", "-bail", *arguments], capture_output=True, text=True, check=False
    )


class SqliteTest(WaitTestCase):
    def start_with_database(self, journal_mode):
        paths = [
            path / "database"
            for path in self.start_nodes(lease_period=LONG_LEASE_PERIOD)
        ]
        statements = "create table rows (value unique); insert into rows values (0)"
        run_sqlite(
            paths[0], f"pragma journal_mode = {journal_mode}", statements
        ).check_returncode()
        return paths

    def test_concurrent_writers_lose_no_row(self):
        paths = self.start_with_database("delete")
        commands = [
            ".timeout 60000",
            "insert into rows select max(value) + 1 from rows;" * 25,
        ]
        with concurrent.futures.ThreadPoolExecutor(4) as executor:
            runs = executor.map(lambda path: run_sqlite(path, *commands), paths * 2)
            self.assertEqual([run.stderr for run in runs], [""] * 4)
        result = run_sqlite(
            paths[0], "pragma integrity_check", "select max(value) from rows"
        )
        self.assertEqual(result.stdout.split(), ["ok", "100"])

    @unittest.skipUnless(HAS_SHARED_MAPPINGS, "WAL mode requires MAP_SHARED")
    def test_wal_database_admits_readers_on_two_nodes_and_then_no_writer(self):
        paths = self.start_with_database("wal")
        insertion = "insert into rows values (1)"
        with contextlib.closing(
            sqlite3.connect(f"file:{paths[0]}?mode=ro", uri=True)
        ) as reader:
            self.assertEqual(reader.execute("select * from rows").fetchall(), [(0,)])
            result = run_sqlite("-readonly", paths[1], "select * from rows")
            self.assertEqual((result.stdout, result.stderr), ("0\n", ""))
            self.assertIn("locked", run_sqlite(paths[1], insertion).stderr)
            # A writer on the reader's node is admitted once the other node has left.
            self.assertEqual(
                run_sqlite(paths[0], ".timeout 60000", insertion).stderr, ""
            )
            self.assertEqual(
                reader.execute("select * from rows").fetchall(), [(0,), (1,)]
            )
