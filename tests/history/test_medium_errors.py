"""A sector that fails affects only the calls that need it."""

import fcntl
import json
import os
import time

from client import open_descriptor
from cluster import (
    FIRST_SLOT_SECTOR,
    get_node_name,
    run_diskbound,
    run_test_program,
    start_file_holder,
    wait_until,
)
from cluster_test_case import (
    ClusterTestCase,
    call_with_retries,
    get_error_name,
    get_inode_sector,
    select_sector,
    write_file,
)

UNUSED_SLOT_SELECTION = select_sector(FIRST_SLOT_SECTOR + 244)


class MediumErrorTest(ClusterTestCase):
    def wait_for_lock(self, path):
        with open_descriptor(path, os.O_RDONLY) as descriptor:
            wait_until(
                lambda: (
                    not get_error_name(
                        fcntl.flock, descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB
                    )
                ),
                f"the lock on {path} is free",
            )

    def test_bad_inode_sector_discards_no_other_writes(self):
        local, peer = self.start_nodes(lease_period=20)
        write_file(local / "bad", b"x")
        with start_file_holder() as call:
            bad = call(os.open, local / "bad", os.O_WRONLY)
            selection = select_sector(get_inode_sector(local / "bad"))
            self.cluster.run_fault_command(None, "--fail", *selection)
            healthy = call(os.open, local / "healthy", os.O_WRONLY | os.O_CREAT)
            call(os.write, healthy, b"unrelated data")
            error = get_error_name(call, os.write, bad, b"y")
            call(os.fsync, healthy)
        self.assertEqual(error, "EIO")
        self.assertEqual((peer / "healthy").read_bytes(), b"unrelated data")
        self.cluster.end_faults()
        self.assertEqual((peer / "bad").read_bytes(), b"x")

    def test_read_error_during_a_release_leaks_no_write_lock(self):
        local, peer = self.start_nodes(lease_period=20)
        write_file(local / "file", b"")
        selection = select_sector(get_inode_sector(local / "file"))
        with start_file_holder() as call:
            observer = call(os.open, peer / "file", os.O_WRONLY)
            # A synchronous write keeps the write lock. The read of its acquisition must not consume
            # the fault.
            writer = call(os.open, local / "file", os.O_WRONLY | os.O_SYNC)
            call(os.write, writer, bytes(4096))
            self.cluster.run_fault_command(
                0, "--fail", "--kind", "read", "--count", 1, *selection
            )
            call(os.write, writer, bytes(4096))
            # The release then conflicts, and reads the inode.
            call(os.fchmod, observer, 0o600)
            self.assertIn(get_error_name(call, os.close, writer), (None, "EIO"))
            self.assertEqual(call(os.fstat, observer).st_size, 8192)

    def test_bad_sector_in_an_unused_slot_prevents_no_takeover_or_mount(self):
        local, peer = self.start_nodes()
        self.cluster.run_fault_command(None, "--fail", *UNUSED_SLOT_SELECTION)
        self.assertGreater(os.statvfs(peer).f_bavail, 0)
        with start_file_holder() as call:
            call(fcntl.flock, call(os.open, local / "lock", os.O_CREAT), fcntl.LOCK_EX)
            self.cluster.control_member("kill", 0)
        self.wait_for_lock(peer / "lock")
        self.cluster.control_member("restart", 0)
        self.assertEqual(self.cluster.find_slot(0)["state"], "live")
        self.cluster.evict_node(0)
        self.assertEqual(call_with_retries(os.listdir, local), ["lock"])

    def test_lost_replies_to_slot_table_reads_evict_nobody(self):
        self.start_nodes()
        slot = self.cluster.find_slot(0)
        selection = ["--kind", "read", "--count", 2, *UNUSED_SLOT_SELECTION]
        self.cluster.run_fault_command(0, "--drop-reply", *selection)
        time.sleep(2 * self.cluster.lease_period)
        self.assertGreater(
            self.cluster.run_fault_command(None)["rules"][0]["match_count"], 0
        )
        current_slot = self.cluster.find_slot(0) or {}
        for field in ("incarnation", "state"):
            self.assertEqual(current_slot.get(field), slot[field])

    def test_live_node_keeps_its_locks_after_its_slot_is_corrupted(self):
        local, peer = self.start_nodes()
        with start_file_holder() as call:
            call(fcntl.flock, call(os.open, local / "lock", os.O_CREAT), fcntl.LOCK_EX)
            sector = self.cluster.find_slot_sector(0)
            # With reservations, only a registered initiator may write.
            run_test_program(
                "overwrite_sector", self.cluster.device, get_node_name(1), sector
            )
            time.sleep(self.cluster.lease_period)
            with open_descriptor(peer / "lock", os.O_RDONLY) as descriptor:
                error = get_error_name(
                    fcntl.flock, descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB
                )
            self.assertEqual(error, "EAGAIN")
            self.assertTrue(self.cluster.find_slot(0)["is_heartbeating"])
        self.wait_for_lock(peer / "lock")
        call_with_retries(write_file, local / "file", b"data")
        self.assertEqual((peer / "file").read_bytes(), b"data")
        # Only an offline repair rewrites the slot.
        self.cluster.stop_nodes()
        output = run_diskbound(
            "fsck", self.cluster.device, "--repair", "--json", exit_code=1
        )
        (problem,) = json.loads(output)["repair"]["problems"]
        self.assertIn(
            f"record of slot {sector - FIRST_SLOT_SECTOR}", problem["description"]
        )
