"""Cached directories give no stale result, and descriptors below them survive a takeover."""

import collections
import concurrent.futures
import contextlib
import errno
import functools
import multiprocessing
import os
import random
import signal
import time
import unittest

from client import open_descriptor
from cluster import get_node_name, wait_until
from cluster_test_case import (
    ClusterTestCase,
    call_with_retries,
    get_error_name,
    publish_file,
)

USER_ID = 65534
NODE_COUNT = 3
CHANGES = ("rename", "rmdir", "chmod", "chown")
# Each subject is a directory that one node changes, and all nodes walk.
SUBJECTS = [
    (change, node_index) for change in CHANGES for node_index in range(NODE_COUNT)
]
FAULT_ROUND_COUNT = int(os.environ.get("FAULT_ROUND_COUNT", "1"))
FORK_CONTEXT = multiprocessing.get_context("fork")

started_versions = FORK_CONTEXT.RawArray("q", len(SUBJECTS))
completed_versions = FORK_CONTEXT.RawArray("q", len(SUBJECTS))
is_stopping = FORK_CONTEXT.RawValue("b")


def apply_change(change, base, version):
    """Is idempotent. After an odd version, a chmod or chown denies USER_ID the search."""
    path = f"{base}/0"
    if change == "chmod":
        os.chmod(path, 0o700 if version % 2 else 0o755)
    elif change == "chown":
        os.chown(path, 0 if version % 2 else USER_ID, 0)
    elif change == "rename":
        with contextlib.suppress(FileNotFoundError):
            os.rename(f"{base}/{version - 1}", f"{base}/{version}")
    else:
        with contextlib.suppress(FileNotFoundError, FileExistsError):
            (os.rmdir if version % 2 else os.mkdir)(f"{path}/inner")


def run_changes(mount_point, index):
    while not is_stopping.value:
        time.sleep(random.uniform(0.2, 1))
        started_versions[index] += 1
        arguments = (
            SUBJECTS[index][0],
            mount_point / str(index),
            started_versions[index],
        )
        call_with_retries(
            apply_change, *arguments, error_numbers=(errno.ETIMEDOUT, errno.EIO)
        )
        completed_versions[index] += 1
    return {"changes": completed_versions[index]}


def create_file(directory):
    os.close(os.open(f"{directory}/file", os.O_CREAT | os.O_RDONLY))


def observe_subject(index):
    """Returns a description of the result of one call."""
    change, version = SUBJECTS[index][0], completed_versions[index]
    name = version - random.randrange(2) if change == "rename" else 0
    if change == "rename":
        expected = None if name == version else "ENOENT"
    else:
        expected = (
            ("ENOENT" if change == "rmdir" else "EACCES") if version % 2 else None
        )
    calls = [os.stat, os.listdir, os.listxattr, open_path]
    call = random.choice(calls + ([] if change == "rmdir" else [create_file]))
    error_name = get_error_name(call, f"{index}/{name}/inner")
    # The fstat of opendir(3) gives ESTALE if the directory has been reclaimed since the open.
    concurrent_errors = (None, "ENOENT", "ESTALE" if change == "rmdir" else "EACCES")
    if started_versions[index] != version and error_name in concurrent_errors:
        return "concurrent"
    if error_name in (expected, "ETIMEDOUT", "EIO"):
        return "correct" if error_name == expected else "failed"
    return (
        f"wrong: {call.__name__} after {change} gave {error_name}, expected {expected}"
    )


def run_observer(mount_point):
    os.chdir(mount_point)
    os.setuid(USER_ID)
    results = collections.Counter()
    while not is_stopping.value:
        index = random.randrange(len(SUBJECTS))
        results.update(observe_subject(index) for _ in range(4))
    return results


def use_directory(descriptor):
    os.fstat(descriptor)
    os.stat("file", dir_fd=descriptor)
    os.mkdir("new", dir_fd=descriptor)
    os.rmdir("new", dir_fd=descriptor)
    os.fchmod(descriptor, 0o755)


def open_path(path):
    os.close(os.open(path, os.O_PATH))


class DirectoryKeyTestCase(ClusterTestCase):
    def start_call(self, function, *arguments):
        """Returns a future for the result of a call in a new process."""
        executor = concurrent.futures.ProcessPoolExecutor(1, FORK_CONTEXT)
        return self.executors.enter_context(executor).submit(function, *arguments)

    def setUp(self):
        self.executors = contextlib.ExitStack()

    def tearDown(self):
        self.executors.close()
        super().tearDown()

    @contextlib.contextmanager
    def pause_node(self, node_index):
        """Acts at once, unlike `diskbound cluster pause`."""
        path = self.cluster.directory / "run" / f"{get_node_name(node_index)}.pid"
        process_id = int(path.read_text())
        os.kill(process_id, signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(process_id, signal.SIGCONT)

    def inject_faults(self, node_index):
        for _ in range(10):
            time.sleep(random.uniform(0, 0.2))
            with self.pause_node(random.randrange(NODE_COUNT)):
                time.sleep(random.uniform(0, 0.1))
        if node_index > 0:
            with self.pause_node(node_index):
                self.cluster.wait_for_recovery(node_index)
                time.sleep(0.5)
        else:
            # The node keeps running and reading while peers take it over.
            self.cluster.run_fault_command(node_index, "--stall", "--kind", "caw")
            self.cluster.wait_for_recovery(node_index)
            time.sleep(0.5)
            self.cluster.end_faults()

    def assert_correct_results(self, futures):
        results = collections.Counter()
        for future in futures:
            results.update(future.result())
        print(dict(results))
        self.assertEqual(
            [result for result in results if result.startswith("wrong")], []
        )
        self.assertGreater(results["correct"], 10 * results["failed"])

    def count_reads(self):
        counters = self.cluster.run_fault_command(None, "--counters")["initiators"]
        return sum(counter["reads"] for counter in counters.values())

    def cache_path(self, path):
        """Returns once node 0 walks `path` without a command, which takes keys and a read lease."""
        call_count = 300

        def is_cached():
            initial_count = self.count_reads()
            for _ in range(call_count):
                open_path(path)
            return self.count_reads() - initial_count < call_count

        wait_until(is_cached, f"{path} is walked without commands")


class CachedDirectoryTest(DirectoryKeyTestCase):
    def test_descriptors_survive_a_rename_during_a_takeover(self):
        holder, changer = self.start_nodes(lease_period=2)
        (changer / "old/inner").mkdir(parents=True)
        create_file(changer / "old/inner")
        self.cache_path(holder / "old/inner")
        with (
            open_descriptor(holder / "old/inner", os.O_RDONLY) as descriptor,
            open_descriptor(holder / "old/inner", os.O_PATH) as path_descriptor,
            concurrent.futures.ThreadPoolExecutor() as executor,
        ):
            with self.pause_node(0):
                call_with_retries(os.rename, changer / "old", changer / "new")
                calls = [
                    (os.fstat, descriptor),
                    (functools.partial(os.stat, dir_fd=path_descriptor), "file"),
                    (os.stat, holder / "new/inner/file"),
                    (os.stat, holder / "old/inner"),
                ]
                futures = [executor.submit(get_error_name, *call) for call in calls]
            self.assertEqual(
                [future.result() for future in futures], [None, None, None, "ENOENT"]
            )
            use_directory(descriptor)

    def test_chmod_waits_for_a_paused_holder_without_blocking_the_directory(self):
        holder, changer = (
            path / "outer/shared" for path in self.start_nodes(lease_period=60)
        )
        changer.mkdir(parents=True)
        self.cache_path(holder)
        with concurrent.futures.ThreadPoolExecutor() as executor, self.pause_node(0):
            future = executor.submit(os.chmod, changer, 0o700)
            time.sleep(0.3)
            publish_file(changer / "tile", b"data")
            self.assertFalse(future.done())
        future.result()
        self.assertEqual(holder.stat().st_mode & 0o777, 0o700)

    def test_rename_of_a_cached_directory_keeps_its_working_directory(self):
        holder, _ = self.start_nodes()
        (holder / "queued/job").mkdir(parents=True)
        (holder / "done").mkdir()
        with contextlib.chdir(holder / "queued/job"):
            self.cache_path(holder / "queued/job")
            os.rename(holder / "queued/job", holder / "done/job")
            os.stat(holder / "done/job")
            self.assertEqual(os.getcwd(), str(holder / "done/job"))


class WithoutReadLeaseTest(DirectoryKeyTestCase):
    def start_stalled_holder(self):
        """Node 0 has keys for old/inner. Its clock shows too little time to suggest a takeover."""
        holder, changer = self.start_nodes(
            lease_period=200, options=["-o", "read_leases=off"]
        )
        (changer / "old/inner").mkdir(parents=True)
        for _ in range(200):
            os.stat(holder / "old/inner")
        self.cluster.run_fault_command(0, "--hold")
        return holder, changer

    def test_call_without_a_last_request_sees_a_rename_after_a_takeover(self):
        holder, changer = self.start_stalled_holder()
        self.cluster.evict_node(0)
        os.rename(changer / "old", changer / "new")
        calls = [
            (open_path, f"{holder}/old/inner"),
            (os.open, f"{holder}/old/inner", os.O_WRONLY),
            (open_path, f"{holder}/old/.."),
            (os.statvfs, f"{holder}/old/inner/../.."),
        ]
        with concurrent.futures.ThreadPoolExecutor() as executor:
            futures = [executor.submit(get_error_name, *call) for call in calls]
            concurrent.futures.wait(futures, 0.3)
            self.cluster.end_faults()
        self.assertEqual(
            [future.result() for future in futures], ["ENOENT"] * len(calls)
        )


@unittest.skipUnless(os.getuid() == 0, "requires root")
class HistoryTest(DirectoryKeyTestCase):
    def test_no_call_sees_a_directory_from_before_a_completed_change(self):
        mount_points = self.start_nodes(NODE_COUNT, lease_period=2)
        for index, (change, _) in enumerate(SUBJECTS):
            path = mount_points[0] / f"{index}/0/inner"
            path.mkdir(parents=True)
            path.chmod(0o777)
            if change == "chown":
                path.parent.chmod(0o700)
                os.chown(path.parent, USER_ID, 0)
        try:
            futures = [self.start_call(run_observer, path) for path in mount_points * 2]
            for index, (_, node_index) in enumerate(SUBJECTS):
                futures.append(
                    self.start_call(run_changes, mount_points[node_index], index)
                )
            for node_index in list(range(NODE_COUNT)) * FAULT_ROUND_COUNT:
                self.inject_faults(node_index)
            wait_until(
                lambda: min(completed_versions) >= 3, "every subject has changed"
            )
        finally:
            is_stopping.value = True
            self.cluster.end_faults()
        self.assert_correct_results(futures)
