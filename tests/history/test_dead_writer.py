"""A node dies with unsynced writes."""

import concurrent.futures
import itertools
import json
import os
import time

from client import open_descriptor
from cluster import run_diskbound, start_file_holder
from cluster_test_case import (
    ClusterTestCase,
    get_error_name,
    publish_file,
)

SYNC_FUNCTIONS = {"rename": os.rename, "link": os.link}


class DeadWriterTest(ClusterTestCase):
    def kill_writer(self, names):
        """Kills node 0 while it has 5,000 unsynced bytes in each of the new files `names`."""
        paths = [self.cluster.mount_points[0] / name for name in names]
        with start_file_holder() as call:
            descriptors = [
                call(os.open, path, os.O_CREAT | os.O_WRONLY) for path in paths
            ]
            self.cluster.run_fault_command(
                0, "--hold", *self.cluster.select_data_writes()
            )
            for descriptor in descriptors:
                call(os.write, descriptor, b"x" * 5000)
            self.cluster.control_member("kill", 0)
        self.cluster.end_faults()

    def publish_during_sync_calls(self, function_names):
        """Node 1 calls each function on the file of that name, and publishes tiles meanwhile.

        Then restarts node 0, and returns the errors of the functions.
        """
        peer = self.cluster.mount_points[1]
        (peer / "products").mkdir()

        def call_function(name):
            # The lookup of a path's last component holds the directory lock.
            paths = (peer / "products/.." / name, peer / "products" / name)
            return get_error_name(SYNC_FUNCTIONS[name], *paths)

        with concurrent.futures.ThreadPoolExecutor() as executor:
            errors = executor.map(call_function, function_names)
            for index in range(10):
                time.sleep(0.2)
                publish_file(peer / str(index), b"tile")
                os.rename(peer / str(index), peer / "products" / str(index))
            state = (self.cluster.find_slot(0) or {}).get("state")
            self.cluster.control_member("restart", 0)
        self.assertEqual(state, "live", "the publications waited for the takeover")
        return list(errors)

    def test_rename_and_link_of_its_files_delay_no_other_publication(self):
        self.start_nodes(lease_period=30)
        self.kill_writer(["rename", "link"])
        self.assertEqual(
            self.publish_during_sync_calls(["rename", "link"]), ["EIO", "EIO"]
        )

    def test_rename_behind_the_inode_lock_of_its_file_fails_no_other_call(self):
        _, peer = self.start_nodes(lease_period=10)
        self.kill_writer(["file"])
        start_time = time.monotonic()
        with concurrent.futures.ThreadPoolExecutor() as executor:
            # The kernel holds the inode lock during this call, as during write and fsync.
            utime_error = executor.submit(get_error_name, os.utime, peer / "file")
            time.sleep(0.2)
            rename_error = executor.submit(
                get_error_name, os.rename, peer / "file", peer / "new"
            )
            time.sleep(0.2)
            publish_file(peer / "tile", b"tile")
        self.assertEqual((utime_error.result(), rename_error.result()), (None, "EIO"))
        self.assertLess(time.monotonic() - start_time, self.cluster.lease_period)

    def test_rename_and_link_fail_on_every_node_until_the_mark_is_removed(self):
        mount_points = self.start_nodes()
        accesses = ("none", "read", "write", "append")
        cases = list(itertools.product(SYNC_FUNCTIONS, range(2), accesses))
        names = ["-".join(map(str, case)) for case in cases]
        self.kill_writer(names)
        self.cluster.wait_for_recovery(0)
        self.cluster.control_member("restart", 0)
        errors = {}
        for name, (function_name, node_index, earlier_access) in zip(
            names, cases, strict=True
        ):
            if earlier_access == "read":
                self.assertEqual((mount_points[1] / name).read_bytes(), b"")
            elif earlier_access != "none":
                flags = os.O_WRONLY | (os.O_APPEND if earlier_access == "append" else 0)
                with open_descriptor(mount_points[1] / name, flags) as output:
                    os.write(output, b"y")
                    os.fsync(output)
            paths = [mount_points[node_index] / f"{name}{end}" for end in ("", ".new")]
            errors[name] = [
                get_error_name(SYNC_FUNCTIONS[function_name], *paths) for _ in range(2)
            ]
        self.assertEqual(errors, {name: ["EIO", "EIO"] for name in names})
        self.assertCountEqual(os.listdir(mount_points[1]), names)
        report = json.loads(run_diskbound("scrub", self.cluster.device, "--json"))
        self.assertCountEqual(
            report["lost_write_paths"], [f"/{name}" for name in names]
        )
        log = (self.cluster.directory / "log/node-1.log").read_text()
        self.assertIn('cannot rename "rename-1-none"', log)
        for name in names:
            os.removexattr(mount_points[1] / name, "user.diskbound.lost_writes")
            os.rename(mount_points[1] / name, mount_points[1] / f"{name}.kept")
