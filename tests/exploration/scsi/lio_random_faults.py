#!/usr/bin/env python3
"""Publishes tiles on a LIO LUN with reservations, beside random faults. See README.md."""

import json
import os
import pathlib
import random
import sys
import time
import unittest

sys.dont_write_bytecode = True
sys.path.append(str(pathlib.Path(__file__).resolve().parents[2] / "lio"))

import iscsi
import test_filesystem
from guests import FABRICS, map_concurrently, wait_until
from load import create_directories

# None of these may cause a takeover.
HARMLESS_FAULTS = (
    "pause_target",
    "cut_fabric",
    "cut_target",
    "flap_path",
    "log_in_again",
)
OTHER_FAULTS = ("isolate_node", "swap_paths")


class RandomFaultTest(test_filesystem.FilesystemTest):
    test_acknowledged_tiles_survive_path_and_node_failures = None

    def cut_links(self, guests, fabrics, seconds):
        for is_up in (False, True):
            for guest in guests:
                for fabric in fabrics:
                    guest.set_link(fabric, is_up=is_up)
            time.sleep(0 if is_up else seconds)

    def pause_target(self, _node):
        self.target.guest.set_paused(is_paused=True)
        time.sleep(random.uniform(10, 35))
        self.target.guest.set_paused(is_paused=False)

    def cut_fabric(self, _node):
        self.cut_links(
            [self.target.guest], [random.choice(FABRICS)], random.uniform(5, 25)
        )

    def cut_target(self, _node):
        self.cut_links([self.target.guest], FABRICS, random.uniform(10, 35))

    def flap_path(self, node):
        fabric = random.choice(FABRICS)
        for _ in range(4):
            self.cut_links([node], [fabric], random.uniform(1, 6))
            time.sleep(random.uniform(0.5, 3))

    def log_in_again(self, node):
        portal = self.target.guest.get_address(random.choice(FABRICS))
        command = (
            f"iscsiadm --mode node --targetname {iscsi.TARGET_NAME} --portal {portal}"
        )
        node.try_command(f"{command} --logout; sleep 2; {command} --login")

    def isolate_node(self, node):
        self.cut_links([node], FABRICS, random.uniform(12, 25))

    def swap_paths(self, node):
        for fabric in random.sample(FABRICS, 2):
            self.cut_links([node], [fabric], random.uniform(8, 20))

    def test_random_faults(self):
        first = self.nodes[0]
        first.run_command(f"diskbound mkfs {iscsi.MULTIPATH_DEVICE} --slots 8")
        map_concurrently(self.mount_volume, self.nodes)
        create_directories(first, test_filesystem.DIRECTORY, owner_count=0)
        for node in self.nodes:
            self.start_publishing(node)
        self.wait_for_progress(*self.nodes)
        names = os.environ.get(
            "LOAD_FAULTS", ",".join(HARMLESS_FAULTS + OTHER_FAULTS)
        ).split(",")
        deadline = time.monotonic() + float(os.environ.get("LOAD_SECONDS", "300"))
        queued_names, violations = [], []
        while time.monotonic() < deadline:
            queued_names = queued_names or random.sample(names, len(names))
            name, node = queued_names.pop(), random.choice(self.nodes)
            keys = {guest: self.get_key(guest) for guest in self.nodes}
            start_time = time.monotonic()
            print(f"{time.strftime('%T')} {name} {node.name}", end=": ", flush=True)
            getattr(self, name)(node)
            end_time = time.monotonic()
            for guest in self.nodes:
                owner = self.loads[guest].owner
                count = min(self.get_acknowledged_counts(owner)) + 3
                wait_until(
                    lambda g=guest, o=owner, c=count, k=keys: (
                        min(self.get_acknowledged_counts(o)) >= c
                        or self.get_key(g) not in (None, k[g])
                    ),
                    f"{guest.name} publishes or has rejoined",
                )
            print(
                f"{end_time - start_time:.0f} s, progress {time.monotonic() - end_time:.0f} s later"
            )
            for guest in self.nodes:
                if self.get_key(guest) != keys[guest]:
                    print(
                        f"{guest.name} has a new key; errors: {self.stop_publishing(guest)}"
                    )
                    if name in HARMLESS_FAULTS or guest is not node:
                        violations.append((name, guest.name))
                    self.start_publishing(guest)
                iscsi.wait_for_map_paths(guest, len(FABRICS))
            time.sleep(6)
        print("errors:", map_concurrently(self.stop_publishing, self.nodes))

        def verify_tiles(node):
            for owner, writer in enumerate(self.writers):
                if writer is self.nodes[self.nodes.index(node) - 1]:
                    self.run_on_tiles(node, "read", owner)

        map_concurrently(verify_tiles, self.nodes)
        print(
            "tiles:",
            sum(sum(self.get_acknowledged_counts(i)) for i in range(len(self.writers))),
        )
        map_concurrently(self.unmount_volume, self.nodes)
        command = f"diskbound fsck {iscsi.MULTIPATH_DEVICE} --json 2>/dev/console"
        self.assertEqual(
            json.loads(first.run_command(command, 300))["problem_count"], 0
        )
        self.assertEqual(violations, [], "takeovers of nodes that had a working path")


if __name__ == "__main__":
    unittest.main()
