"""Failures that other cluster filesystems had in the field, on real mounts."""

import contextlib
import errno
import operator
import os
import pathlib
import shutil
import subprocess
import threading
import time

from client import open_descriptor
from cluster import (
    BINARY,
    TIMEOUT_SECONDS,
    get_node_name,
    start_file_holder,
    start_process,
    wait_until,
)
from cluster_test_case import ClusterTestCase
from contents import decode_cells, encode_file, encode_value, read_all
from recorder import run_concurrently


def write_without_privileges(descriptor):
    if os.geteuid() == 0:
        os.seteuid(65534)
    os.write(descriptor, b"new")


class ScenarioTest(ClusterTestCase):
    def test_descriptor_outlives_deletion_and_reuse_by_a_peer(self):
        local, peer = self.start_nodes()
        contents = os.urandom(1 << 20)
        (peer / "file").write_bytes(contents)
        with open_descriptor(local / "file", os.O_RDWR) as descriptor:
            deadline = time.monotonic() + self.cluster.lease_period
            while time.monotonic() < deadline:
                (peer / "file").unlink()
                (peer / "file").write_bytes(bytes(len(contents)))
                self.assertEqual(os.pread(descriptor, len(contents), 0), contents)
                time.sleep(0.05)
            self.assertEqual(os.fstat(descriptor).st_nlink, 0)
            os.pwrite(descriptor, b"new", 0)
            os.fsync(descriptor)
            self.assertEqual(read_all(descriptor), b"new" + contents[3:])
            self.assertEqual((local / "file").read_bytes(), bytes(len(contents)))

    def test_working_directory_is_not_the_directory_that_replaces_it(self):
        local, peer = self.start_nodes()
        (peer / "work").mkdir()
        script = "while read -r _; do ls -A; touch created; cat marker; echo done; done"
        pipes = {
            "stdin": subprocess.PIPE,
            "stdout": subprocess.PIPE,
            "stderr": subprocess.DEVNULL,
        }
        with start_process("sh", "-c", script, cwd=local / "work", **pipes) as shell:
            # The later iterations come after the directory's block has been reclaimed.
            for _ in range(8):
                shutil.rmtree(peer / "work")
                (peer / "work").mkdir()
                (peer / "work/marker").write_text("marker\n")
                print(file=shell.stdin, flush=True)
                self.assertEqual(shell.stdout.readline(), "done\n")
                self.assertEqual(os.listdir(local / "work"), ["marker"])
                time.sleep(self.cluster.lease_period / 8)

    def test_mkdir_p_against_rm_rf(self):
        mount_points = self.start_nodes(4, lease_period=20)
        script = """for _ in $(seq 40); do
            mkdir -p tree/a/b/c tree/d && echo text >tree/a/b/file; rm -rf tree
        done"""

        def run_script(mount_point):
            options = {"cwd": mount_point, "env": {**os.environ, "LC_ALL": "C"}}
            with start_process(
                "bash", "-c", script, stderr=subprocess.PIPE, **options
            ) as shell:
                return shell.communicate(timeout=TIMEOUT_SECONDS)[1].splitlines()

        lines = [
            line
            for output in run_concurrently(run_script, mount_points)
            for line in output
        ]
        # The same races give these errors on a local filesystem.
        expected = tuple(
            map(
                os.strerror, (errno.ENOENT, errno.ENOTEMPTY, errno.EEXIST, errno.EISDIR)
            )
        )
        self.assertEqual([line for line in lines if not line.endswith(expected)], [])
        subprocess.run(["rm", "-rf", mount_points[0] / "tree"], check=True)
        self.assertEqual(
            [os.listdir(path) for path in mount_points], [[]] * len(mount_points)
        )

    def test_directory_time_changes_with_every_change_by_a_peer(self):
        mount_points = self.start_nodes(3)
        times = []
        for index in range(200):
            (mount_points[index % 3] / str(index)).touch()
            times.append(mount_points[index // 3 % 3].stat().st_mtime_ns)
        self.assertEqual(len(set(times)), len(times))

    def test_one_node_wins_a_claim_by_rename(self):
        mount_points = self.start_nodes(lease_period=20)
        job_count = 400
        for index in range(job_count):
            create_job = pathlib.Path.mkdir if index % 2 else pathlib.Path.touch
            create_job(mount_points[0] / f"job-{index}")
        barrier = threading.Barrier(len(mount_points), timeout=TIMEOUT_SECONDS)

        def claim_jobs(mount_point):
            for index in range(job_count):
                barrier.wait()
                with contextlib.suppress(FileNotFoundError):
                    os.rename(
                        mount_point / f"job-{index}", mount_point / f"claimed-{index}"
                    )
                    yield index

        first, second = run_concurrently(
            lambda path: set(claim_jobs(path)), mount_points
        )
        self.assertEqual(len(first & second), 0, "jobs that both nodes claimed")
        self.assertEqual(len(first | second), job_count)

    def test_concurrent_listings_show_every_completed_creation(self):
        local, peer = self.start_nodes(lease_period=20)
        # Listings then take long enough to overlap.
        self.cluster.run_fault_command(0, "--latency", "2ms")
        file_count = 300
        created_count = 0
        is_finished = threading.Event()

        def create_files():
            nonlocal created_count
            try:
                for index in range(file_count):
                    (peer / str(index)).touch()
                    created_count += 1
                    time.sleep(0.004)
            finally:
                is_finished.set()

        def list_files():
            while not is_finished.is_set():
                min_count = created_count
                indexes = sorted(map(int, os.listdir(local)))
                self.assertEqual(indexes, list(range(len(indexes))))
                self.assertGreaterEqual(len(indexes), min_count)

        run_concurrently(operator.call, [create_files, *[list_files] * 4])

    def test_file_created_without_the_write_lock_orders_its_writes(self):
        local, peer = self.start_nodes(lease_period=20)
        # A node creates files unlocked after 32 that it has not written.
        for index in range(40):
            (local / str(index)).touch()
        flags = os.O_CREAT | os.O_WRONLY | os.O_APPEND
        with (
            open_descriptor(local / "log", flags) as first,
            open_descriptor(peer / "log", flags) as second,
        ):
            for descriptor, data in (
                (second, b"a"),
                (first, b"b"),
                (second, b"c"),
                (first, b"d"),
            ):
                os.write(descriptor, data)
            self.assertEqual((peer / "log").read_bytes(), b"abcd")

    def test_readahead_hides_no_write_or_truncation_by_a_peer(self):
        local, peer = self.start_nodes(lease_period=20)
        request_size = 300_000
        contents = bytearray(os.urandom(20 * request_size))
        (peer / "file").write_bytes(contents)
        with (
            open_descriptor(local / "file", os.O_RDONLY) as source,
            open_descriptor(peer / "file", os.O_WRONLY) as target,
        ):
            for offset in range(0, len(contents), request_size):
                if offset == 15 * request_size:
                    os.ftruncate(target, offset + 1000)
                    os.ftruncate(target, len(contents))
                    contents[offset + 1000 :] = bytes(len(contents) - offset - 1000)
                elif offset % (2 * request_size) == 0:
                    position = offset + request_size // 2
                    contents[position : position + 5000] = data = os.urandom(5000)
                    os.pwrite(target, data, position)
                expected = contents[offset : offset + request_size]
                self.assertTrue(
                    os.read(source, request_size) == expected, f"offset {offset}"
                )

    def test_second_mount_under_one_name_is_refused(self):
        local, peer = self.start_nodes(lease_period=20)
        incarnation = self.cluster.find_slot(0)["incarnation"]
        mount_point = self.cluster.directory / "second"
        mount_point.mkdir()
        command = [BINARY, "mount", self.cluster.device, mount_point, "--foreground"]
        command += ["--node-name", get_node_name(0)]
        with start_file_holder() as call:
            descriptor = call(os.open, local / "file", os.O_CREAT | os.O_WRONLY)
            call(os.write, descriptor, b"unflushed")
            with start_process(*command, stderr=subprocess.PIPE) as process:
                self.assertIn("in use", process.communicate(timeout=TIMEOUT_SECONDS)[1])
                self.assertNotEqual(process.returncode, 0)
            call(os.fsync, descriptor)
        self.assertEqual((peer / "file").read_bytes(), b"unflushed")
        self.assertEqual(self.cluster.find_slot(0)["incarnation"], incarnation)

    def test_stall_of_three_leases_evicts_nobody(self):
        local, peer, _ = self.start_nodes(3)

        def list_incarnations():
            return [
                (slot["incarnation"], slot["state"])
                for slot in self.cluster.list_slots()
            ]

        incarnations = list_incarnations()
        with start_file_holder() as call:
            descriptor = call(os.open, local / "file", os.O_CREAT | os.O_WRONLY)
            call(os.write, descriptor, b"unflushed")
            self.cluster.run_fault_command(None, "--stall")
            time.sleep(3 * self.cluster.lease_period)
            self.cluster.run_fault_command(None, "--clear")
            call(os.fsync, descriptor)
        time.sleep(self.cluster.lease_period)
        self.assertEqual((peer / "file").read_bytes(), b"unflushed")
        self.assertEqual(list_incarnations(), incarnations)

    def test_follower_of_a_crashing_writer_sees_no_zeros(self):
        writer, follower = self.start_nodes()
        cell_size = 5000
        with start_file_holder() as call:
            output = call(os.open, writer / "log", os.O_CREAT | os.O_WRONLY)
            source = call(os.open, follower / "log", os.O_RDONLY)
            followed = b""
            for value in range(1, 60):
                call(os.write, output, encode_value(value, cell_size))
                if value % 20 == 0:
                    followed += call(read_all, source)
            self.assertEqual(len(followed), 40 * cell_size)
            self.cluster.control_member("kill", 0)
            self.cluster.wait_for_recovery(0)
            followed += call(read_all, source)
            self.assertEqual(call(os.fstat, source).st_size, len(followed))
        cells = decode_cells(followed, cell_size)
        self.assertEqual(cells, list(range(1, len(cells) + 1)))
        self.cluster.control_member("restart", 0)
        self.assertEqual((writer / "log").read_bytes(), followed)

    def test_lost_writes_are_neither_acknowledged_nor_published(self):
        local, peer = self.start_nodes()
        (local / "product").write_bytes(b"old")
        incarnation = self.cluster.find_slot(0)["incarnation"]
        with start_file_holder() as call:
            descriptor = call(os.open, local / "temporary", os.O_CREAT | os.O_RDWR)
            self.cluster.run_fault_command(
                0, "--hold", *self.cluster.select_data_writes()
            )
            call(os.write, descriptor, encode_file(5))
            self.cluster.control_member("pause", 0)
            self.cluster.wait_for_recovery(0)
            self.assertEqual((peer / "temporary").read_bytes(), b"")
            self.cluster.run_fault_command(0, "--clear")
            self.cluster.run_fault_command(0, "--release")
            self.cluster.control_member("resume", 0)
            wait_until(
                lambda: (
                    (self.cluster.find_slot(0) or {}).get("incarnation", 0)
                    > incarnation
                ),
                "node 0 has rejoined",
            )
            self.assert_fails_with_eio(
                os.rename, local / "temporary", local / "product"
            )
            self.assert_fails_with_eio(os.link, local / "temporary", local / "link")
            self.assert_fails_with_eio(call, os.fsync, descriptor)
        # The holder has exited without looking at the result of close(2), as a shell does.
        # A peer's changes to the directory make node 0 repeat the rename's transaction.
        self.cluster.run_fault_command(0, "--latency", "30ms")

        def change_directory():
            end_time = time.monotonic() + self.cluster.lease_period / 3
            while time.monotonic() < end_time:
                (peer / "other").touch()
                (peer / "other").unlink()

        def rename_file():
            self.assert_fails_with_eio(
                os.rename, local / "temporary", local / "product"
            )

        run_concurrently(operator.call, [change_directory, rename_file])
        self.cluster.run_fault_command(0, "--clear")
        self.assertEqual((peer / "product").read_bytes(), b"old")

    def test_peer_sees_no_set_user_id_bit_after_an_unprivileged_write(self):
        local, peer = self.start_nodes(lease_period=20)
        (local / "program").write_bytes(b"old")
        (local / "program").chmod(0o4777)
        with start_file_holder() as call:
            call(
                write_without_privileges, call(os.open, local / "program", os.O_WRONLY)
            )
            # Like execve, this uses the mode from the lookup, which flushes no writes.
            command = ["stat", "--cached=always", "--format=%a", peer / "program"]
            self.assertEqual(subprocess.check_output(command), b"777\n")
            self.assertEqual((peer / "program").read_bytes(), b"new")
