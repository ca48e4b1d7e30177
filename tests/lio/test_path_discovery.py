"""Disks that Linux deletes and finds again, in one guest that is its own LIO target."""

import unittest

import iscsi
from guests import FABRICS, Network, wait_until
from iscsi import MULTIPATH_DEVICE
from lio_fixture import IMAGE_DIRECTORY

LUN_SIZE = 2 << 30
# From docs/manual/operations.md.
RESIZE_MAP = """
    for disk in /sys/block/$(basename $(realpath /dev/mapper/mpatha))/slaves/*; do echo 1 >$disk/device/rescan; done
    multipathd resize map mpatha"""


class PathDiscoveryTest(unittest.TestCase):
    def setUp(self) -> None:
        network = self.enterContext(Network(IMAGE_DIRECTORY, IMAGE_DIRECTORY / "logs" / self.id()))
        self.guest = network.start_guest("node", ["-m", "1536"])
        self.guest.configure_network()
        self.target = iscsi.LioTarget(self.guest)
        self.target.add_user_space_lun(LUN_SIZE)
        self.target.admit_initiator(self.guest)
        iscsi.start_initiator(self.guest, detects_path_loss=False)

    def mount_new_volume(self, device: str) -> None:
        self.guest.run_command(f"diskbound mkfs {device} --slots 2")
        self.guest.start_command(f"diskbound mount {device} /mnt --foreground -o call_counters=off")
        wait_until(lambda: f"mounted {device}" in self.guest.read_console(), "the node has mounted")

    def check_node_outlasts_deletion(self) -> None:
        self.guest.run_command("""
            for disk in /sys/block/sd*; do echo 1 >$disk/device/delete; done
            sleep 3
            iscsiadm --mode session --rescan""")
        self.assertEqual(self.guest.try_command("timeout -s KILL 50 mkdir /mnt/directory")[0], 0)
        self.assertNotIn("rejoins", self.guest.read_console())

    def test_node_uses_paths_that_return_after_growth(self) -> None:
        self.target.limit_user_space_luns(LUN_SIZE // 4)
        iscsi.start_multipathd(self.guest)
        for fabric in FABRICS:
            iscsi.log_in(self.guest, self.guest.get_address(fabric))
        iscsi.wait_for_map_paths(self.guest, len(FABRICS))
        self.mount_new_volume(MULTIPATH_DEVICE)
        self.target.limit_user_space_luns(LUN_SIZE // 2)
        self.guest.run_command(f"diskbound grow {MULTIPATH_DEVICE}{RESIZE_MAP}")
        self.assertEqual(int(self.guest.run_command("cat /sys/block/dm-0/size")) * 512, LUN_SIZE // 2)
        self.target.limit_user_space_luns(LUN_SIZE)
        self.guest.run_command(f"diskbound grow {MULTIPATH_DEVICE}")
        self.check_node_outlasts_deletion()

    def test_node_finds_a_disk_that_returns_under_another_name(self) -> None:
        iscsi.log_in(self.guest, self.guest.get_address())
        [disk] = iscsi.find_disks(self.guest, 0, 1)
        self.mount_new_volume(disk)
        self.check_node_outlasts_deletion()
        [new_disk] = iscsi.find_disks(self.guest, 0, 1)
        self.assertNotEqual(new_disk, disk)
        _, output = self.guest.try_command(f"diskbound registrations {new_disk} --unregister")
        self.assertIn("in use on this host", output)
