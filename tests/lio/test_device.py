"""The SCSI back end and `diskbound probe` against Linux LIO and tgt."""

import itertools
import json
import time

import iscsi
from guests import Guest, map_concurrently, wait_until
from iscsi import MULTIPATH_DEVICE
from lio_fixture import PLACEHOLDER_KEY, SHARED_LUN_SIZE, LioFixture

KERNEL_BACKSTORE_FAILURE = {"device type": "failed"}
LARGE_LUN_SIZE = 400 * 10**12
MEBIBYTE = 1 << 20
PERSISTENT_RESERVE_OUT = 0x5F


class DeviceShell:
    """A device_shell process in a guest."""

    _numbers = itertools.count()

    def __init__(self, guest: Guest, device: str, timeout: str) -> None:
        self.guest = guest
        self._prefix = prefix = f"/tmp/shell{next(self._numbers)}"
        guest.run_command(f"mkfifo {prefix}.requests")
        guest.start_command(
            f"echo $$ >{prefix}.pid; exec device_shell {device} {timeout} {prefix}.requests {prefix}.reply"
        )
        reply = self.wait_for_reply()
        assert reply == "ok", reply

    def send_request(self, request: str) -> None:
        self.guest.run_command(f": >{self._prefix}.reply; echo {request} >{self._prefix}.requests")

    def has_reply(self) -> bool:
        return self.guest.try_command(f"test -s {self._prefix}.reply")[0] == 0

    def wait_for_reply(self) -> str:
        return self.guest.run_command(
            f"until [ -s {self._prefix}.reply ]; do sleep 0.05; done; cat {self._prefix}.reply"
        )

    def run_request(self, request: str) -> str:
        self.send_request(request)
        return self.wait_for_reply()

    def stop_process(self) -> None:
        self.guest.run_command(
            f"pid=$(cat {self._prefix}.pid); kill $pid; while [ -d /proc/$pid ]; do sleep 0.05; done"
        )


class DeviceTest(LioFixture):
    # LIO answers no NOP-Out on a connection whose PREEMPT AND ABORT waits for a stalled write, so
    # the initiator would drop that path after 7 s. Only node2 loses links in these tests.
    names_without_path_loss_detection = ("node1",)

    @classmethod
    def add_luns(cls) -> None:
        cls.target.add_block_lun(SHARED_LUN_SIZE)
        cls.user_space_lun = cls.target.add_user_space_lun(1 << 30)
        cls.large_lun = cls.target.add_sparse_lun(LARGE_LUN_SIZE, emulate_write_cache=1)
        cls.renamed_lun = cls.target.add_sparse_lun(1 << 30, vendor="RENAMED")
        cls.counter_lun = cls.target.add_sparse_lun(1 << 30)
        cls.lun_with_4kn_sectors = cls.target.add_sparse_lun(1 << 30, block_size=4096)
        cls.lun_without_caw = cls.target.add_sparse_lun(1 << 30, emulate_caw=0)
        cls.lun_without_fua = cls.target.add_sparse_lun(
            1 << 30, emulate_write_cache=1, emulate_fua_write=0
        )
        cls.lun_without_reservations = cls.target.add_sparse_lun(1 << 30, emulate_pr=0)
        cls.user_space_lun_without_reservations = cls.target.add_user_space_lun(
            1 << 30, emulate_pr=0
        )

    def open_shell(
        self, node: Guest, key: int = 0, device: str = MULTIPATH_DEVICE, timeout: str = "15s"
    ) -> DeviceShell:
        shell = DeviceShell(node, device, timeout)
        self.addCleanup(shell.stop_process)
        if key:
            self.assertEqual(shell.run_request(f"register {key}"), "ok")
        return shell

    def open_shells(self) -> list[DeviceShell]:
        """Opens the shared LUN on each node, with the keys 1, 2 and 3."""
        return [self.open_shell(node, key) for key, node in enumerate(self.nodes, start=1)]

    def find_disk(self, lun: int) -> str:
        return iscsi.find_disks(self.nodes[0], lun, 2)[0]

    def probe_device(self, node: Guest, device: str) -> dict[str, str]:
        """Returns the verdict of each check that did not pass."""
        status, output = node.try_command(f"diskbound probe {device} --json 2>/dev/console")
        report = json.loads(output)
        self.assertEqual(status, 0 if report["fit"] else 1)
        return {
            check["name"]: check["verdict"]
            for check in report["checks"]
            if check["verdict"] != "passed"
        }

    def stall_backing_store(self) -> None:
        self.target.set_backing_store_stalled(is_stalled=True)
        self.addCleanup(self.target.set_backing_store_stalled, is_stalled=False)

    def test_probe_reports_each_defect(self) -> None:
        for lun, expected_verdicts in [
            (self.large_lun, {}),
            (self.renamed_lun, {}),
            (self.lun_with_4kn_sectors, {"sector size": "failed"}),
            (self.lun_without_caw, {"compare-and-write support": "failed"}),
            (self.lun_without_fua, {"durability": "failed"}),
            (self.lun_without_reservations, {"reservations": "warning"}),
        ]:
            with self.subTest(lun=lun):
                verdicts = self.probe_device(self.nodes[0], self.find_disk(lun))
                self.assertEqual(verdicts, KERNEL_BACKSTORE_FAILURE | expected_verdicts)
        self.assertEqual(self.probe_device(self.nodes[0], self.find_disk(self.user_space_lun)), {})

    def test_mkfs_refuses_a_kernel_backstore(self) -> None:
        disk = self.find_disk(self.large_lun)
        status, output = self.nodes[0].try_command(f"diskbound mkfs --force {disk}")
        self.assertEqual(status, 1)
        self.assertIn("unfit for a volume", output)

    def test_mkfs_refuses_a_mounted_device_without_reservations(self) -> None:
        node = self.nodes[0]
        disk = self.find_disk(self.user_space_lun_without_reservations)
        self.assertEqual(self.probe_device(node, disk), {"reservations": "warning"})
        node.run_command(f"""
            modprobe gfs2
            mkfs.gfs2 -O -K -p lock_nolock -J 8 {disk}
            mount -t gfs2 {disk} /mnt""")
        self.addCleanup(node.run_command, "umount /mnt")
        status, output = node.try_command(f"diskbound mkfs --force {disk}")
        self.assertEqual(status, 1)
        self.assertIn("in use on this host", output)

    def test_dirty_pages_of_the_device_do_not_overwrite_a_new_volume(self) -> None:
        disk = self.find_disk(self.user_space_lun_without_reservations)
        # While another descriptor is open, dd's close does not write its pages back.
        self.nodes[0].run_command(f"""
            exec 3<{disk}
            dd if=/dev/zero of={disk} bs=1M count=1
            diskbound mkfs --force --accept-quarantine --slots 2 {disk}
            exec 3<&-
            diskbound fsck {disk}""")

    def test_probe_changes_nothing_on_a_reserved_lun(self) -> None:
        owner, _, _ = self.open_shells()
        self.assertEqual(owner.run_request("write 7 77"), "ok")
        self.assertEqual(
            self.probe_device(self.nodes[1], MULTIPATH_DEVICE), KERNEL_BACKSTORE_FAILURE
        )
        self.assertEqual(self.list_keys(), [1, 1, 2, 2, 3, 3])
        # A fenced process holds node 1, so the probe must not register there.
        self.assertEqual(owner.run_request("preempt 2"), "ok")
        self.assertEqual(
            self.probe_device(self.nodes[1], MULTIPATH_DEVICE)["registration"], "unverified"
        )
        self.doCleanups()
        self.assertEqual(
            self.probe_device(self.nodes[1], MULTIPATH_DEVICE), KERNEL_BACKSTORE_FAILURE
        )
        self.assertEqual(self.list_keys(), [1, 1, 3, 3])
        self.assertEqual(self.open_shell(self.nodes[0]).run_request("read 7"), "77")

    def test_mkfs_refuses_tgt_although_it_advertises_compare_and_write(self) -> None:
        name = "iqn.2027-01.test.diskbound:tgt"
        portal = f"{self.target.guest.get_address()}:3261"
        self.target.guest.start_command(f"tgtd --foreground --iscsi portal={portal}")
        self.target.guest.run_command(f"""
            truncate -s 1G /dev/shm/tgt
            until tgtadm --mode system --op show; do sleep 0.2; done
            tgtadm --lld iscsi --tid 1 --mode target --op new --targetname {name}
            tgtadm --lld iscsi --tid 1 --mode logicalunit --op new --lun 1 --backing-store /dev/shm/tgt
            tgtadm --lld iscsi --tid 1 --mode target --op bind --initiator-address {self.nodes[0].get_address()}""")
        iscsi.log_in(self.nodes[0], portal, name)
        [disk] = iscsi.find_disks(self.nodes[0], 1, 1, name)
        self.assertIn(
            "compare and write length: 128", self.nodes[0].run_command(f"sg_vpd --page=bl {disk}")
        )
        status, output = self.nodes[0].try_command(f"diskbound mkfs {disk}")
        self.assertEqual(status, 1)
        self.assertIn("rejects COMPARE AND WRITE", output)

    def test_refuses_a_logical_volume(self) -> None:
        self.nodes[0].run_command(f"""
            dmsetup create part --noudevsync --table '0 2048 linear {self.find_disk(self.large_lun)} 2048'
            dmsetup mknodes""")
        self.addCleanup(self.nodes[0].run_command, "dmsetup remove --noudevsync part")
        self.assertIn(
            "not a whole SCSI disk",
            self.nodes[0].try_command("diskbound probe /dev/mapper/part")[1],
        )

    def test_reaches_the_end_of_400_terabytes_with_fua(self) -> None:
        shell = self.open_shell(self.nodes[0], device=self.find_disk(self.large_lun))
        sector_count = LARGE_LUN_SIZE // 512
        sector = sector_count - 2048
        self.assertEqual(shell.run_request(f"write {sector} 5 {MEBIBYTE}"), "ok")
        self.assertEqual(shell.run_request(f"read {sector} {MEBIBYTE}"), "5")
        self.assertEqual(shell.run_request(f"read {sector % 2**32}"), "0")
        self.assertEqual(shell.run_request(f"swap {sector} 4 6"), "miscompare")
        self.assertEqual(shell.run_request(f"swap {sector} 5 6"), "ok")
        self.assertEqual(shell.run_request(f"read {sector}"), "6")
        self.assertEqual(shell.run_request(f"write {sector_count} 1"), "failed")

    def open_shells_on_lun(self, lun: int) -> list[DeviceShell]:
        return [
            self.open_shell(node, key, iscsi.find_disks(node, lun, 2)[0])
            for key, node in enumerate(self.nodes, start=1)
        ]

    def assert_increments_are_atomic(self, shells: list[DeviceShell]) -> None:
        self.assertEqual(
            map_concurrently(lambda shell: shell.run_request("increment 8 100"), shells), ["ok"] * 3
        )
        self.assertEqual(shells[0].run_request("read 8"), "300")

    def test_compare_and_write_is_atomic_on_a_kernel_backstore_that_has_fenced_nobody(self) -> None:
        self.assert_increments_are_atomic(self.open_shells_on_lun(self.counter_lun))

    def test_compare_and_write_is_atomic_on_the_user_space_backstore_after_fencing(self) -> None:
        shells = self.open_shells_on_lun(self.user_space_lun)
        self.assertEqual(shells[1].run_request("preempt 1"), "ok")
        self.assertEqual(shells[0].run_request("swap 8 0 1"), "conflict")
        self.assertEqual(shells[0].run_request("register 4"), "ok")
        self.assert_increments_are_atomic(shells)

    def test_heartbeat_overtakes_queued_data(self) -> None:
        reply = self.open_shell(self.nodes[0], 1, timeout="60s").run_request(
            "write-extents 100000 600 65536"
        )
        self.assertLess(int(reply), 300, "writes that completed before the heartbeat")

    def test_map_cannot_be_removed_under_an_unregistered_device(self) -> None:
        self.open_shell(self.nodes[0])
        command = "dmsetup info --columns --noheadings --options open mpatha"
        self.assertEqual(int(self.nodes[0].run_command(command)), 1)

    def test_only_one_process_of_a_host_registers(self) -> None:
        self.open_shells()
        self.assertEqual(self.open_shell(self.nodes[0]).run_request("register 9"), "EBUSY")
        self.assertEqual(
            self.open_shell(self.nodes[0], device=self.find_disk(0)).run_request("register 9"),
            "EBUSY",
        )
        self.assertEqual(self.list_keys(), [1, 1, 2, 2, 3, 3])

    def test_victim_stays_fenced_until_it_registers_again(self) -> None:
        victim, winner, third_host = self.open_shells()
        self.assertEqual(winner.run_request("preempt 1"), "ok")
        self.assertEqual(winner.run_request("preempt 1"), "ok")
        self.assertEqual(third_host.run_request("write 16 1"), "ok")
        self.assertEqual(winner.run_request("register 0"), "ok")
        self.assertEqual(third_host.run_request("register 0"), "ok")
        self.assertEqual(self.list_keys(), [PLACEHOLDER_KEY] * 2)
        self.assertEqual(victim.run_request("write 16 2"), "conflict")
        self.assertEqual(victim.run_request("swap 16 1 2"), "conflict")
        self.assertEqual(victim.run_request("preempt 2"), "EACCES")
        self.assertEqual(victim.run_request("read 16"), "1")
        self.assertEqual(victim.run_request("drain"), "ok")
        self.assertEqual(victim.run_request("register 4"), "ok")
        self.assertEqual(victim.run_request("swap 16 1 2"), "ok")

    def test_documented_commands_clear_the_reservation(self) -> None:
        self.assertEqual(self.open_shell(self.nodes[1], 2).run_request("register 0"), "ok")
        disk = self.find_disk(0)
        self.nodes[0].run_command(f"""
            sg_persist --out --register-ignore --param-sark=1 {disk}
            sg_persist --out --clear --param-rk=1 {disk}""")
        self.assertEqual(self.list_keys(), [])

    def open_shells_with_holder(self, holder_key: int) -> list[DeviceShell]:
        """Like open_shells. The host with `holder_key` holds the reservation."""
        disk = self.find_disk(0)
        self.nodes[0].run_command(f"""
            # Earlier preemptions and resets have left unit attentions.
            for attempt in 1 2 3 4; do sg_persist --in --read-keys {disk} && break; done
            sg_persist --out --register-ignore --param-sark=1 {disk}
            sg_persist --out --clear --param-rk=1 {disk}""")
        shells = [self.open_shell(node) for node in self.nodes]
        for key in sorted((1, 2, 3), key=lambda key: key != holder_key):
            self.assertEqual(shells[key - 1].run_request(f"register {key}"), "ok")
        return shells

    def start_preemption_of_stalled_write(self, holder_key: int = 1) -> list[DeviceShell]:
        """Returns the shells of the victim, whose key is 1, the winner and a third host."""
        victim, winner, third_host = self.open_shells_with_holder(holder_key)
        self.stall_backing_store()
        victim.send_request("write 24 1")
        wait_until(
            lambda: (
                victim.guest.run_command("cat /sys/block/sd*/device/device_busy | sort | tail -1")
                == "1"
            ),
            "the write has left the initiator",
        )
        time.sleep(1)
        winner.send_request("preempt 1")
        wait_until(lambda: 1 not in self.list_keys(), "the victim's key is removed")
        return [victim, winner, third_host]

    def test_preemption_waits_for_a_write_inside_the_target(self) -> None:
        victim, winner, _ = self.start_preemption_of_stalled_write()
        time.sleep(1)
        self.assertFalse(winner.has_reply())
        self.target.set_backing_store_stalled(is_stalled=False)
        self.assertEqual(winner.wait_for_reply(), "ok")
        self.assertEqual(winner.run_request("write 24 2"), "ok")
        self.assertEqual(victim.wait_for_reply(), "unknown")
        self.assertEqual(winner.run_request("read 24"), "2")

    def test_open_bug_preemption_skips_a_write_of_a_host_without_the_reservation(self) -> None:
        """An expected failure of bug 3910: the preemption must not succeed during the stall."""
        victim, winner, _ = self.start_preemption_of_stalled_write(holder_key=3)
        self.assertEqual(winner.wait_for_reply(), "ok", "bug 3910 no longer reproduces")
        self.target.set_backing_store_stalled(is_stalled=False)
        victim.wait_for_reply()
        self.assertEqual(winner.run_request("read 24"), "1")

    def test_reset_waits_for_a_preempted_write_inside_the_target(self) -> None:
        self.target.start_abort_log()
        victim, winner, third_host = self.start_preemption_of_stalled_write()
        third_host.send_request("reset")
        time.sleep(1)
        self.assertFalse(winner.has_reply())
        self.assertFalse(third_host.has_reply())
        self.target.set_backing_store_stalled(is_stalled=False)
        self.assertEqual(third_host.wait_for_reply(), "ok")
        self.assertEqual(third_host.run_request("write 24 3"), "ok")
        preemption_reply = winner.wait_for_reply()
        # LIO runs the reset directly after the preemption's aborts, so it can abort that command.
        is_aborted = PERSISTENT_RESERVE_OUT in self.target.list_aborted_opcodes()
        self.assertEqual(preemption_reply, "ETIMEDOUT" if is_aborted else "ok")
        self.assertEqual(victim.wait_for_reply(), "unknown")
        self.assertEqual(third_host.run_request("read 24"), "3")
        self.assertEqual(winner.run_request("write 24 4"), "ok")
        self.assertEqual(winner.run_request("read 24"), "4")

    def test_timed_out_write_is_unknown_and_blocks_drain(self) -> None:
        shell = self.open_shell(self.nodes[0], 1, timeout="3s")
        self.stall_backing_store()
        self.assertEqual(shell.run_request("write 32 1"), "unknown")
        self.assertIn(shell.run_request("drain"), ("ETIMEDOUT", "EOPNOTSUPP"))
        self.target.set_backing_store_stalled(is_stalled=False)
        wait_until(lambda: shell.run_request("drain") == "ok", "the write has ended")
        self.assertEqual(shell.run_request("read 32"), "1")

    def test_device_follows_the_kernels_error_counters(self) -> None:
        shell = self.open_shell(self.nodes[0], 1)
        self.assertEqual(shell.run_request("write 56 1"), "ok")

        listing = "ls -l /proc/$(pidof device_shell)/fd | grep -o '/sys/.*/ioerr_cnt' || true"
        paths: set[str] = set()

        def has_opened_counters() -> bool:
            paths.update(shell.guest.run_command(listing).split())
            return len({path.rsplit("/", 2)[0] for path in paths}) == 2

        wait_until(has_opened_counters, "the counters of both paths are open")

        def read_error_count() -> int:
            command = f"cat {' '.join(paths)}"
            return sum(int(count, 16) for count in shell.guest.run_command(command).split())

        initial_count = read_error_count()
        self.assertEqual(shell.run_request("swap 56 2 3"), "miscompare")
        self.assertGreater(read_error_count(), initial_count)

    def test_key_rotation_drains_a_lost_path(self) -> None:
        node = self.nodes[2]
        shell = self.open_shells()[2]
        node.set_link(0, is_up=False)
        self.addCleanup(node.set_link, 0, is_up=True)
        self.assertIn("unknown", [shell.run_request("write 48 1") for _ in range(2)])
        self.assertEqual(shell.run_request("rotate 3 5"), "5")
        self.assertEqual(self.list_keys(), [1, 1, 2, 2, 5])
        self.assertEqual(shell.run_request("drain"), "ok")
        self.assertEqual(shell.run_request("write 48 2"), "ok")

        node.set_link(0, is_up=True)
        wait_until(lambda: self.list_keys().count(5) == 2, "the returning path is registered")
        self.assertEqual(shell.run_request("read 48"), "2")

    def test_survives_the_loss_of_each_path_in_turn(self) -> None:
        node = self.nodes[2]
        shell = self.open_shells()[2]
        last_sector = SHARED_LUN_SIZE // 512 - 1
        node.set_link(0, is_up=False)
        replies = [shell.run_request(f"swap {last_sector} 0 0") for _ in range(6)]
        self.assertEqual(sorted(replies), ["ok"] * 5 + ["unknown"])
        self.assertEqual(shell.run_request("drain"), "EOPNOTSUPP")
        self.assertEqual(shell.run_request("register 5"), "ok")
        self.assertEqual(self.list_keys(), [1, 1, 2, 2, 3, 5])

        node.set_link(0, is_up=True)
        wait_until(lambda: self.list_keys().count(5) == 2, "the returning path is registered")
        self.assertEqual(shell.run_request("drain"), "ok")
        node.set_link(1, is_up=False)
        self.addCleanup(
            wait_until,
            lambda: "paths" not in self.probe_device(node, MULTIPATH_DEVICE),
            "both paths answer",
        )
        self.addCleanup(node.set_link, 1, is_up=True)
        self.assertEqual([shell.run_request(f"read {last_sector}") for _ in range(2)], ["0", "0"])
        self.assertEqual(shell.run_request("increment 40 20"), "ok")
