"""Cached entries, attributes and files give no stale result under pauses and takeovers."""

import collections
import concurrent.futures
import contextlib
import errno
import os
import pathlib
import random
import time

from client import open_descriptor
from cluster import wait_until
from cluster_test_case import call_with_retries, publish_file, write_file
from test_directory_keys import FORK_CONTEXT, NODE_COUNT, DirectoryKeyTestCase

LEASE_SECONDS = 2
CHANGES = ("rename", "replace", "append", "utime")
# Each subject is a directory that one node changes, and all nodes read.
SUBJECTS = [
    (change, node_index) for change in CHANGES for node_index in range(NODE_COUNT)
]

started_versions = FORK_CONTEXT.RawArray("q", len(SUBJECTS))
# A version that a completed change has written, or that a completed call has seen.
visible_versions = FORK_CONTEXT.Array("q", len(SUBJECTS))
is_stopping = FORK_CONTEXT.RawValue("b")


def write_version(change, directory, version):
    """Is idempotent."""
    if change == "rename":
        with contextlib.suppress(FileNotFoundError):
            os.rename(directory / str(version - 1), directory / str(version))
    elif change == "replace":
        publish_file(directory / "0", bytes(version))
    elif change == "append":
        with open_descriptor(directory / "0", os.O_WRONLY | os.O_SYNC) as descriptor:
            os.pwrite(descriptor, b"x", version - 1)
    else:
        os.utime(directory / "0", (0, version))


def read_version(change, directory):
    names = os.listdir(directory)
    if change == "rename":
        [name] = names
        return int(name)
    if change == "utime":
        return int(os.stat(directory / "0").st_mtime)
    if random.random() < 0.5:
        return os.stat(directory / "0").st_size
    return len((directory / "0").read_bytes())


def record_visible_version(index, version):
    with visible_versions.get_lock():
        visible_versions[index] = max(visible_versions[index], version)


def run_changes(mount_point, index):
    while not is_stopping.value:
        # Long enough for the directory to settle.
        time.sleep(random.uniform(0.6, 1) * LEASE_SECONDS)
        started_versions[index] += 1
        arguments = (
            SUBJECTS[index][0],
            mount_point / str(index),
            started_versions[index],
        )
        call_with_retries(
            write_version, *arguments, error_numbers=(errno.ETIMEDOUT, errno.EIO)
        )
        record_visible_version(index, started_versions[index])
    return {"changes": started_versions[index]}


def run_observer(mount_point):
    results = collections.Counter()
    while not is_stopping.value:
        index = random.randrange(len(SUBJECTS))
        change, min_version = SUBJECTS[index][0], visible_versions[index]
        try:
            version = read_version(change, mount_point / str(index))
        except OSError as error:
            # A file that is replaced during its reader's takeover may have been reclaimed.
            is_expected = error.errno in (errno.ETIMEDOUT, errno.EIO) or (
                error.errno == errno.ESTALE and change == "replace"
            )
            results["failed" if is_expected else f"wrong: {change} gave {error}"] += 1
            continue
        if min_version <= version <= started_versions[index]:
            record_visible_version(index, version)
            results["correct"] += 1
        else:
            results[
                f"wrong: {change} showed version {version} after {min_version}"
            ] += 1
    return results


class ContentsKeyTest(DirectoryKeyTestCase):
    def cache_directory(self, directory):
        call_count = 300

        def is_cached():
            initial_count = self.count_reads()
            # A stat also reads the times of the other directories on its path.
            with contextlib.chdir(directory):
                for _ in range(call_count):
                    read_version("utime", pathlib.Path())
            return self.count_reads() - initial_count < call_count

        wait_until(is_cached, f"{directory} is read without commands")

    def test_publish_beside_a_paused_holder_does_not_wait_for_its_takeover(self):
        holder, publisher = self.start_nodes(lease_period=10)
        (publisher / "tiles").mkdir()
        write_file(publisher / "tiles/0", b"old")
        self.cache_directory(holder / "tiles")
        with concurrent.futures.ThreadPoolExecutor() as executor, self.pause_node(0):
            publish_file(publisher / "tiles/1", b"new")
            self.assertEqual(self.cluster.find_slot(0)["state"], "live")
            listing = executor.submit(os.listdir, holder / "tiles")
        self.assertEqual(sorted(listing.result()), ["0", "1"])

    def test_no_call_sees_contents_from_before_a_visible_change(self):
        mount_points = self.start_nodes(NODE_COUNT, lease_period=LEASE_SECONDS)
        for index in range(len(SUBJECTS)):
            (mount_points[0] / str(index)).mkdir()
            write_file(mount_points[0] / f"{index}/0", b"")
            os.utime(mount_points[0] / f"{index}/0", (0, 0))
        try:
            futures = [self.start_call(run_observer, path) for path in mount_points]
            for index, (_, node_index) in enumerate(SUBJECTS):
                futures.append(
                    self.start_call(run_changes, mount_points[node_index], index)
                )
            for node_index in range(NODE_COUNT):
                self.inject_faults(node_index)
            wait_until(lambda: min(visible_versions) >= 3, "every subject has changed")
        finally:
            is_stopping.value = True
            self.cluster.end_faults()
        self.assert_correct_results(futures)
        print(self.count_reads(), "reads")
