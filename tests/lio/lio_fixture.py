"""A LIO target and three initiators with two paths each, shared by the tests of one class."""

import os
import re
import unittest
from pathlib import Path

import iscsi
from guests import FABRICS, Guest, Network, map_concurrently

IMAGE_DIRECTORY = Path(os.environ.get("GUEST_IMAGE_DIRECTORY", "build/guest-image"))
SHARED_LUN_SIZE = 4 << 30
PLACEHOLDER_KEY = int.from_bytes(b"DISKBOUN")


class LioFixture(unittest.TestCase):
    network: Network
    target: iscsi.LioTarget
    nodes: list[Guest]
    # Only for a class with one LUN.
    runs_multipathd = False
    names_without_path_loss_detection: tuple[str, ...] = ()

    @classmethod
    def setUpClass(cls) -> None:
        cls.network = cls.enterClassContext(
            Network(IMAGE_DIRECTORY, IMAGE_DIRECTORY / "logs" / cls.__name__)
        )
        target_guest = cls.network.start_guest("target", ["-m", "3072"])
        cls.nodes = [cls.network.start_guest(f"node{index}") for index in range(3)]
        map_concurrently(Guest.configure_network, [target_guest, *cls.nodes])
        cls.target = iscsi.LioTarget(target_guest)
        cls.add_luns()
        for node in cls.nodes:
            cls.target.admit_initiator(node)
        map_concurrently(cls.connect_node, cls.nodes)

    @classmethod
    def add_luns(cls) -> None:
        """Adds LUN 0, of SHARED_LUN_SIZE, which becomes each node's multipath map, and any others."""
        raise NotImplementedError

    @classmethod
    def connect_node(cls, node: Guest) -> None:
        detects_path_loss = node.name not in cls.names_without_path_loss_detection
        iscsi.start_initiator(node, detects_path_loss=detects_path_loss)
        if cls.runs_multipathd:
            iscsi.start_multipathd(node)
        for fabric in FABRICS:
            iscsi.log_in(node, cls.target.guest.get_address(fabric))
        if cls.runs_multipathd:
            iscsi.wait_for_map_paths(node, len(FABRICS))
        else:
            iscsi.create_multipath_map(
                node, iscsi.find_disks(node, 0, len(FABRICS)), SHARED_LUN_SIZE // 512
            )

    def get_keys_by_initiator(self) -> dict[str, list[int]]:
        """Returns the key of each registered path to LUN 0, from LIO's own table."""
        table = self.target.guest.run_command(
            f"cat {iscsi.CONFIGURATION}/core/*/lun0/pr/res_pr_registered_i_pts"
        )
        keys: dict[str, list[int]] = {}
        for initiator, key in re.findall(r"Node: ([^, ]+).* Key: (\w+)", table):
            keys.setdefault(initiator, []).append(int(key, 16))
        return keys

    def list_keys(self) -> list[int]:
        return sorted(key for keys in self.get_keys_by_initiator().values() for key in keys)
