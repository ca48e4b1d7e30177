"""Many open files, fragmented free space and contention, without failures."""

import collections
import contextlib
import itertools
import os
import threading
import time

from client import open_descriptor
from cluster import wait_until
from cluster_test_case import ClusterTestCase, get_error_name, write_file
from contents import decode_cells, encode_value
from file_workloads import punch_hole
from recorder import run_concurrently

BLOCK_SIZE = 4096


class LimitTest(ClusterTestCase):
    def test_open_unlinked_files_at_a_constant_stride_stay_readable(self):
        local, _ = self.start_nodes(options=["--memory", "--size", "4T"])
        # With its inode, a file takes 16 blocks.
        file_size = 15 * BLOCK_SIZE
        with contextlib.ExitStack() as stack:
            descriptors = []
            for _ in range(600):
                flags = os.O_RDWR | os.O_CREAT | os.O_EXCL
                descriptor = stack.enter_context(
                    open_descriptor(local / "temporary", flags)
                )
                os.unlink(local / "temporary")
                os.write(descriptor, encode_value(descriptor, file_size))
                os.fsync(descriptor)
                descriptors.append(descriptor)
            time.sleep(self.cluster.lease_period)
            for descriptor in descriptors:
                cells = decode_cells(os.pread(descriptor, file_size, 0), file_size)
                self.assertEqual(cells, [descriptor])

    def test_large_write_fits_into_single_block_holes(self):
        (local,) = self.start_nodes(1, options=["--memory", "--size", "2G"])
        hole_count = 850
        with open_descriptor(local / "filler", os.O_WRONLY | os.O_CREAT) as descriptor:
            for size in (1 << 20, 1 << 16, BLOCK_SIZE):
                while (
                    error := get_error_name(os.write, descriptor, bytes(size))
                ) is None:
                    pass
                self.assertEqual(error, "ENOSPC")
            os.fsync(descriptor)
            # The holes are spread over all groups.
            stride = (
                os.fstat(descriptor).st_size // BLOCK_SIZE // hole_count * BLOCK_SIZE
            )
            for index in range(hole_count):
                punch_hole(descriptor, index * stride, BLOCK_SIZE)
        wait_until(
            lambda: os.statvfs(local).f_bavail * BLOCK_SIZE >= 3e6, "statfs offers 3 MB"
        )
        data = os.urandom(1_000_000)
        for name in ("first", "second"):
            write_file(local / name, data)
            self.assertTrue((local / name).read_bytes() == data)

    def run_beside_fast_nodes(self, function, slow_call_count):
        """Calls `function(node_index, call_index)` on all nodes until slow node 0 has finished.

        Returns each node's number of calls.
        """
        self.cluster.run_fault_command(0, "--latency", "100ms")
        is_finished = threading.Event()

        def run_node(node_index):
            try:
                for call_index in itertools.count():
                    if is_finished.is_set() or (node_index, call_index) == (
                        0,
                        slow_call_count,
                    ):
                        return call_index
                    function(node_index, call_index)
            finally:
                is_finished.set()

        return run_concurrently(run_node, range(len(self.cluster.mount_points)))

    def test_slow_node_gets_no_eagain_in_a_busy_directory(self):
        mount_points = self.start_nodes(4, lease_period=8, options=["--memory"])

        def create_and_unlink(node_index, call_index):
            path = mount_points[node_index] / f"{node_index}-{call_index}"
            os.mknod(path)
            os.unlink(path)

        self.assertEqual(self.run_beside_fast_nodes(create_and_unlink, 5)[0], 5)
        self.assertEqual(os.listdir(mount_points[1]), [])

    def test_slow_appender_gets_no_eagain(self):
        mount_points = self.start_nodes(6, lease_period=8, options=["--memory"])
        write_file(mount_points[0] / "log", b"")

        def append_record(node_index, _call_index):
            with open_descriptor(
                mount_points[node_index] / "log", os.O_WRONLY | os.O_APPEND
            ) as log:
                os.write(log, bytes([node_index]))

        counts = self.run_beside_fast_nodes(append_record, 5)
        stored_counts = collections.Counter((mount_points[1] / "log").read_bytes())
        self.assertEqual(stored_counts, dict(enumerate(counts)))
