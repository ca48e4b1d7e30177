"""A call that has returned changes nothing later, and ETIMEDOUT means that it changed nothing."""

import collections
import contextlib
import errno
import functools
import json
import operator
import os
import threading
import time

from client import open_descriptor
from cluster import SECTORS_AFTER_SLOT_TABLE, start_file_holder
from cluster_test_case import (
    ClusterTestCase,
    call_with_retries,
    get_error_name,
    get_inode_sector,
    publish_file,
    select_sector,
    write_file,
)
from recorder import run_concurrently

OLD_CONTENTS = b"old contents"
NEW_CONTENTS = b"new contents, synced"
TIMEOUT_ERRORS = {"ETIMEDOUT", "EIO"}


def open_with_truncation(path):
    os.close(os.open(path, os.O_WRONLY | os.O_TRUNC))


def rewrite_file(path):
    call_with_retries(
        write_file, path, NEW_CONTENTS, error_numbers=(errno.ETIMEDOUT, errno.EIO)
    )


class TimeoutTest(ClusterTestCase):
    def start_nodes(self, node_count=2, lease_period=4, options=()):
        options = [*options, "-o", f"io_timeout={2 * lease_period}s"]
        return super().start_nodes(node_count, lease_period, options)

    def prepare_calls(self, mount_point, call_in_holder):
        """Returns five calls by name. Each would destroy the contents of NAME/file.

        The kernel would serialize calls in one directory.
        """
        functions = {
            "open": open_with_truncation,
            "truncate": lambda path: os.truncate(path, 0),
            "unlink": os.unlink,
            "rename": lambda path: os.rename(path.with_name("source"), path),
            "pwrite": lambda _: call_in_holder(os.pwrite, descriptor, b"late", 0),
        }
        for name in functions:
            (mount_point / name).mkdir()
            write_file(mount_point / name / "file", OLD_CONTENTS)
        write_file(mount_point / "rename/source", b"source")
        descriptor = call_in_holder(os.open, mount_point / "pwrite/file", os.O_WRONLY)
        return {
            name: functools.partial(function, mount_point / name / "file")
            for name, function in functions.items()
        }

    def wait_for_late_effects(self):
        """Ends the faults, and lets node 0 run for a lease period after it can commit again."""
        self.cluster.end_faults()
        rewrite_file(self.cluster.mount_points[0] / "probe")
        time.sleep(self.cluster.lease_period)

    def assert_new_contents(self, names):
        for mount_point in self.cluster.mount_points:
            paths = {name: mount_point / name / "file" for name in names}
            contents = {
                name: path.exists() and path.read_bytes()
                for name, path in paths.items()
            }
            self.assertEqual(
                {name: data for name, data in contents.items() if data != NEW_CONTENTS},
                {},
            )

    def find_journal_sector(self, path):
        """Returns the sector besides its inode's that each change of `path` on node 0 writes."""
        for _ in range(30):
            os.utime(path)
        lines = (self.cluster.directory / "trace").read_text().split("\n")[:-1]
        counts = collections.Counter(
            command["sector"]
            for command in map(json.loads, lines)
            if command["kind"] == "caw" and command["initiator"] == "node-0"
        )
        del counts[get_inode_sector(path)], counts[self.cluster.find_slot_sector(0)]
        return counts.most_common(1)[0][0]

    def test_failed_calls_do_not_run_after_a_rejoin(self):
        local, peer = self.start_nodes(lease_period=2)
        with start_file_holder() as call_in_holder:
            calls = self.prepare_calls(local, call_in_holder)
            self.cluster.run_fault_command(0, "--stall", "--kind", "write,caw")
            errors = run_concurrently(get_error_name, calls.values())
            self.assertLessEqual(set(errors), TIMEOUT_ERRORS)
            self.cluster.wait_for_recovery(0)
            for name in calls:
                call_with_retries(write_file, peer / name / "file", NEW_CONTENTS)
            self.wait_for_late_effects()
        self.assert_new_contents(calls)

    def test_failed_calls_of_a_live_node_start_no_new_attempt(self):
        local, peer = self.start_nodes(lease_period=2)
        with start_file_holder() as call_in_holder:
            calls = self.prepare_calls(local, call_in_holder)
            selection = ["--kind", "caw", "--sectors", SECTORS_AFTER_SLOT_TABLE]
            self.cluster.run_fault_command(0, "--hold", *selection)
            # No intent was stored, so no commit can have been sent.
            errors = run_concurrently(get_error_name, calls.values())
            for name in calls:
                replace_file = (
                    publish_file if name in ("unlink", "rename") else write_file
                )
                call_with_retries(replace_file, peer / name / "file", NEW_CONTENTS)
            self.wait_for_late_effects()
        self.assert_new_contents(calls)
        self.assertEqual(set(errors), {"ETIMEDOUT"})

    def test_commit_in_flight_does_not_land_after_a_later_call(self):
        local, peer = self.start_nodes(options=["--trace", "{directory}/trace"])
        with start_file_holder() as call_in_holder:
            calls = self.prepare_calls(local, call_in_holder)
            selection = select_sector(self.find_journal_sector(local / "open/file"))
            self.cluster.run_fault_command(0, "--hold", "--kind", "caw", *selection)
            errors = run_concurrently(get_error_name, calls.values())
            self.assertLessEqual(set(errors), TIMEOUT_ERRORS)
            self.assertTrue(self.cluster.list_held_commands())
            for name in calls:
                call_with_retries(write_file, peer / name / "file", NEW_CONTENTS)
            self.wait_for_late_effects()
        self.assert_new_contents(calls)

    def test_retries_after_an_outage_are_not_undone_by_the_failed_calls(self):
        local, _ = self.start_nodes()
        names = [str(index) for index in range(4)]
        with contextlib.ExitStack() as stack:
            paths = []
            for name in names:
                (local / name).mkdir()
                write_file(local / name / "file", OLD_CONTENTS)
                # This path needs no lookup, so the request that times out is the truncating one.
                descriptor = stack.enter_context(
                    open_descriptor(local / name / "file", os.O_PATH)
                )
                paths.append(f"/proc/self/fd/{descriptor}")
            self.cluster.run_fault_command(None, "--hold")
            errors = run_concurrently(
                functools.partial(get_error_name, open_with_truncation), paths
            )
            self.assertLessEqual(set(errors), TIMEOUT_ERRORS)
            # The commands of the retries overtake the held commands of the failed calls.
            self.cluster.run_fault_command(None, "--clear")
            run_concurrently(rewrite_file, paths)
            self.wait_for_late_effects()
        self.assert_new_contents(names)

    def test_retried_synchronous_append_appears_once(self):
        local, peer = self.start_nodes(lease_period=2)
        write_file(local / "log", b"")
        selection = select_sector(get_inode_sector(peer / "log"))
        self.cluster.run_fault_command(
            0, "--latency", "300ms", "--kind", "caw", *selection
        )
        has_returned = threading.Event()

        def cause_conflicts():
            while not has_returned.wait(0.01):
                call_with_retries(os.fchmod, peer_descriptor, 0o644)

        def append_record():
            time.sleep(0.1)
            error = get_error_name(os.write, descriptor, b"C")
            has_returned.set()
            if error is not None:
                self.assertEqual(error, "ETIMEDOUT")
                call_with_retries(os.write, descriptor, b"C")

        with (
            open_descriptor(
                local / "log", os.O_WRONLY | os.O_APPEND | os.O_SYNC
            ) as descriptor,
            open_descriptor(peer / "log", os.O_RDONLY) as peer_descriptor,
        ):
            os.write(descriptor, b"A")
            os.write(descriptor, b"B")
            run_concurrently(operator.call, [cause_conflicts, append_record])
        self.assertEqual((peer / "log").read_bytes(), b"ABC")

    def test_synchronous_append_that_times_out_is_withdrawn(self):
        local, peer = self.start_nodes()
        flags = os.O_CREAT | os.O_WRONLY | os.O_APPEND | os.O_SYNC
        with start_file_holder() as call:
            descriptor = call(os.open, local / "log", flags)
            call(os.write, descriptor, b"A")
            self.cluster.run_fault_command(0, "--stall", "--kind", "write")
            self.assertEqual(
                get_error_name(call, os.write, descriptor, b"B"), "ETIMEDOUT"
            )
            self.cluster.end_faults()
            call(os.write, descriptor, b"C")
        self.assertEqual((peer / "log").read_bytes(), b"AC")

    def test_waits_that_add_up_end_with_etimedout(self):
        local, peer = self.start_nodes(lease_period=2)
        target = "/".join(["ancestor"] * 40)
        for path in (target, "parent", "source"):
            (peer / path).mkdir(parents=True)
        with open_descriptor(local / "parent", os.O_PATH) as parent:
            # A move into `parent` then reads ancestors that node 0 has not cached, one at a time.
            os.rename(peer / "parent", peer / target)
            selection = ["--kind", "read,caw", "--sectors", SECTORS_AFTER_SLOT_TABLE]
            self.cluster.run_fault_command(0, "--latency", "300ms", *selection)
            error = get_error_name(
                lambda: os.rename(local / "source", "moved", dst_dir_fd=parent)
            )
        self.assertEqual(error, "ETIMEDOUT")
        self.wait_for_late_effects()
        self.assertEqual(os.listdir(peer / target), [])
