"""Three nodes publish tiles on a LIO LUN, under multipathd, while paths and nodes fail."""

import json
import re

import iscsi
from guests import Guest, map_concurrently, wait_until
from iscsi import MULTIPATH_DEVICE
from lio_fixture import PLACEHOLDER_KEY, SHARED_LUN_SIZE, LioFixture
from load import UNLIMITED_COUNT, Load, create_directories

DIRECTORY = "/mnt/job"
THREAD_COUNT = 2
KILL_SCRIPT = "kill -9 $(cat /tmp/mount.pid); until [ -s /tmp/mount.status ]; do sleep 0.1; done"


class FilesystemTest(LioFixture):
    runs_multipathd = True

    @classmethod
    def add_luns(cls) -> None:
        cls.target.add_user_space_lun(SHARED_LUN_SIZE)

    def setUp(self) -> None:
        self.loads: dict[Guest, Load] = {}
        # Each load has a new owner number. The values are the guests that ran them.
        self.writers: list[Guest] = []

    def mount_volume(self, node: Guest) -> None:
        node.start_command(f"""
            rm -f /tmp/mount.status
            diskbound mount {MULTIPATH_DEVICE} /mnt --foreground -o call_counters=off &
            echo $! >/tmp/mount.pid
            wait $! && status=0 || status=$?
            echo $status >/tmp/mount.status""")
        wait_until(
            lambda: " /mnt " in node.run_command("cat /proc/mounts"), f"{node.name} has mounted"
        )

    def unmount_volume(self, node: Guest) -> None:
        status = node.run_command(
            "umount /mnt; until [ -s /tmp/mount.status ]; do sleep 0.1; done; cat /tmp/mount.status"
        )
        self.assertEqual(status, "0")

    def get_key(self, node: Guest) -> int | None:
        keys = self.get_keys_by_initiator().get(iscsi.get_initiator_name(node))
        return keys[0] if keys else None

    def get_acknowledged_counts(self, owner: int) -> list[int]:
        """Reads the writer's serial console, which outlasts the guest."""
        counts = [0] * THREAD_COUNT
        for thread, count in re.findall(
            rf"<ack {owner} (\d+) (\d+)>", self.writers[owner].read_console()
        ):
            counts[int(thread)] = int(count)
        return counts

    def start_publishing(self, node: Guest) -> None:
        counts = [UNLIMITED_COUNT] * THREAD_COUNT
        self.loads[node] = Load(
            node, "publish", DIRECTORY, len(self.writers), counts, 3600, logs_acknowledgements=True
        )
        self.writers.append(node)
        self.loads[node].start_operations()

    def stop_publishing(self, node: Guest) -> list[str]:
        """Returns the errors that the load met."""
        load = self.loads.pop(node)
        load.stop_operations()
        return load.wait_for_result().errors

    def wait_for_progress(self, *nodes: Guest) -> None:
        for node in nodes:
            owner = self.loads[node].owner
            count = max(self.get_acknowledged_counts(owner)) + 5
            wait_until(
                lambda o=owner, c=count: min(self.get_acknowledged_counts(o)) >= c,
                f"{node.name} publishes",
            )

    def run_on_tiles(self, node: Guest, operation: str, owner: int) -> None:
        counts = self.get_acknowledged_counts(owner)
        result = Load(node, operation, DIRECTORY, owner, counts, 3600).run_operations()
        self.assertEqual((result.errors, result.counts), ([], counts))

    def lose_path(self, node: Guest) -> None:
        key = self.get_key(node)
        node.set_link(0, is_up=False)
        wait_until(
            lambda: re.search(r"SCSI path \w+ failed", node.read_console()), "the path has failed"
        )
        self.wait_for_progress(*self.nodes)
        node.set_link(0, is_up=True)
        wait_until(lambda: "is back in service" in node.read_console(), "the path has returned")
        self.wait_for_progress(node)
        self.assertEqual(self.get_key(node), key, "the loss of one path must not cost the lease")

    def replace_each_path(self, node: Guest) -> None:
        """Deletes each path's disk and scans for it again, so that multipathd reloads the map."""
        key = self.get_key(node)
        for name in iscsi.wait_for_map_paths(node, 2):
            node.run_command(f"echo 1 >/sys/block/{name}/device/delete")
            [remaining_name] = iscsi.wait_for_map_paths(node, 1)
            self.wait_for_progress(node)
            console_offset = len(node.read_console())
            node.run_command("iscsiadm --mode session --rescan")
            [new_name] = set(iscsi.wait_for_map_paths(node, 2)) - {remaining_name}
            wait_until(
                lambda n=new_name, o=console_offset: (
                    f"SCSI path {n} is registered" in node.read_console()[o:]
                ),
                "the node uses the new path",
            )
        self.wait_for_progress(node)
        self.assertEqual(self.get_key(node), key, "a reload of the map must not cost the lease")

    def pause_past_lease(self, node: Guest) -> None:
        key = self.get_key(node)
        others = [other for other in self.nodes if other is not node]
        node.set_paused(is_paused=True)
        self.wait_for_progress(*others)
        wait_until(lambda: self.get_key(node) is None, "a peer has preempted the paused node")
        self.wait_for_progress(*others)
        node.set_paused(is_paused=False)
        wait_until(lambda: self.get_key(node) not in (None, key), "the paused node has a new key")
        self.stop_publishing(node)  # Its unsynced writes may have failed.
        self.start_publishing(node)
        self.wait_for_progress(*self.nodes)

    def kill_and_remount_with_one_path(self, node: Guest) -> None:
        key = self.get_key(node)
        node.set_link(1, is_up=False)
        node.run_command(KILL_SCRIPT)
        self.stop_publishing(node)  # It fails with ENOTCONN.
        node.run_command("umount -l /mnt")
        self.mount_volume(node)
        wait_until(lambda: key not in self.list_keys(), "the old key has left the dead path too")
        node.set_link(1, is_up=True)
        self.start_publishing(node)
        self.wait_for_progress(*self.nodes)

    def kill_and_remount_after_sync(self, node: Guest) -> None:
        """The writer keeps the file open, because close(2) would commit its write."""
        node.run_command(f"""
            mkfifo /tmp/written
            (echo data; : 3>/tmp/written; exec sleep 600) >/mnt/synced 2>/dev/null &
            : </tmp/written
            sync
            {KILL_SCRIPT}
            kill $!
            wait $! || true
            umount -l /mnt""")
        self.mount_volume(node)
        self.assertEqual(node.run_command("cat /mnt/synced && rm /mnt/synced"), "data")

    def cut_power(self, node: Guest) -> None:
        node.power_off()
        del self.loads[node]
        self.wait_for_progress(*self.loads)
        wait_until(lambda: self.get_key(node) is None, "a peer has preempted the dead node")
        self.wait_for_progress(*self.loads)

    def test_acknowledged_tiles_survive_path_and_node_failures(self) -> None:
        first, second, third = self.nodes
        first.run_command(f"diskbound mkfs {MULTIPATH_DEVICE} --slots 8")
        map_concurrently(self.mount_volume, self.nodes)
        self.kill_and_remount_after_sync(first)
        create_directories(first, DIRECTORY, owner_count=0)
        # The others start later, because each tile that they publish must also be verified.
        self.start_publishing(third)
        self.replace_each_path(third)
        self.start_publishing(first)
        self.start_publishing(second)
        self.wait_for_progress(*self.nodes)
        self.assertEqual(len(self.list_keys()), 6)

        self.lose_path(first)
        self.pause_past_lease(second)
        self.kill_and_remount_with_one_path(first)
        self.cut_power(third)

        survivors = [first, second]
        self.assertEqual(map_concurrently(self.stop_publishing, survivors), [[], []])

        def verify_tiles(node: Guest) -> None:
            """Reads the tiles of the other survivor, and of the dead node if `node` is `second`."""
            for owner, writer in enumerate(self.writers):
                if (writer is second) == (node is first):
                    self.run_on_tiles(node, "read", owner)

        map_concurrently(verify_tiles, survivors)
        self.run_on_tiles(first, "unlink", self.writers.index(third))
        print(
            "tiles:",
            [sum(self.get_acknowledged_counts(owner)) for owner in range(len(self.writers))],
            end=" ",
        )

        second.run_command("diskbound bench publish /mnt --count 50 --directories 7 --quiet")
        self.assertIn(second.name, first.run_command(f"diskbound status {MULTIPATH_DEVICE}"))
        command = f"diskbound registrations {MULTIPATH_DEVICE}"
        keys = json.loads(first.run_command(f"{command} --json 2>/dev/console"))["keys"]
        self.assertEqual(
            {key["node_name"]: key["registration_count"] for key in keys},
            {first.name: 2, second.name: 2},
        )
        self.assertIn("in use on this host", first.try_command(f"{command} --unregister")[1])
        map_concurrently(self.unmount_volume, survivors)
        for node in survivors:
            node.run_command(f"{command} --unregister")
        self.assertEqual(self.list_keys(), [PLACEHOLDER_KEY] * 2)
        report = json.loads(
            second.run_command(
                f"diskbound fsck {MULTIPATH_DEVICE} --verify-data --json 2>/dev/console", 300
            )
        )
        self.assertEqual((report["problem_count"], report["quarantined_block_count"]), (0, 0))
