"""Compares the result of an interrupted and repeated `fsck --repair` with that of a single one."""

import collections
import os
import re
import shutil
import signal

from dense_tree import DenseTree, describe_readable_tree
from harness import expect_equal, wait_until, write_file
from lun_file import SECTORS_PER_BLOCK, LunFile
from repair_scenario import list_other_sectors, list_record_sectors
from tool_calls import ToolCalls

SNAPSHOT_NAMES = ("first", "second", "third")
FIRST_DAMAGED_SECTOR = 4096
SIZE = "64M"


class InterruptedRepairScenario(ToolCalls):
    def stop_server(self):
        cluster = self.cluster
        if cluster.poll_process(cluster.server_process_id) is None:
            os.kill(cluster.server_process_id, signal.SIGTERM)
        cluster.wait_for_exit(cluster.server_process_id)

    def copy_lun(self, source, target):
        self.stop_server()
        source, target = (f"{self.cluster.directory}/{name}" for name in (source, target))
        shutil.rmtree(target, ignore_errors=True)
        self.cluster.run_command("cp", "-a", source, target).check_returncode()
        self.cluster.start_server(size=SIZE, is_persistent=True)

    def add_files(self, project, prefix):
        """Splits buckets, which the few names of a DenseTree do not."""
        for index in range(30):
            directory = f"{project}/large-{prefix}" + "/subdirectory" * (index % 4 == 0)
            os.makedirs(directory, exist_ok=True)
            write_file(f"{directory}/{prefix}-{index}-{'x' * 40}", f"{prefix} {index}".encode())

    def create_damaged_volume(self):
        cluster = self.cluster
        lun = LunFile(cluster, lease_seconds=3, size=SIZE)
        project = cluster.mount_node("node") + "/project"
        self.run_tool("project", "create", project)
        tree = DenseTree(self.random, has_unusual_values=False)
        for name in SNAPSHOT_NAMES:
            tree.apply_changes(project, 40)
            self.add_files(project, name)
            self.run_tool("snapshot", "create", f"{project}@{name}")
        tree.apply_changes(project, 20)
        root_block = os.stat(project).st_ino
        cluster.stop_nodes()
        lun.restart_server(cluster)
        sectors = list_record_sectors(lun.descriptor, FIRST_DAMAGED_SECTOR, root_block)
        directory_sectors = [sector for sector in sectors if sector % SECTORS_PER_BLOCK]
        sectors += directory_sectors + list_other_sectors(lun.descriptor, FIRST_DAMAGED_SECTOR)
        for sector in self.random.sample(sectors, self.random.choice([3, 12])):
            count = self.random.choice([1, SECTORS_PER_BLOCK])
            print(f"zeroed {count} at {sector}, of type {lun.read_record_body(sector)[0]}")
            lun.zero_sectors(sector - sector % count, count)
        self.copy_lun("lun", "damaged")

    def run_repair(self, exit_codes):
        arguments = ["fsck", self.cluster.device, "--repair", "--hosts-were-reset"]
        return self.run_tool(*arguments, exit_codes=exit_codes)

    def describe_volume(self):
        """Returns the contents of the readable files by path, and those in lost+found by count."""
        self.run_tool("fsck", self.cluster.device)
        mount = self.cluster.mount_node("node")
        files = collections.Counter()
        for directory in ["", *(f"/project/.snapshots/{name}" for name in SNAPSHOT_NAMES)]:
            for path, fields in describe_readable_tree(mount + directory)[0].items():
                if "contents" in fields:
                    path = re.sub(r"^(/?lost\+found)/.*", r"\1", path, flags=re.DOTALL)
                    files[directory, path, str(fields["contents"])[:80]] += 1
        self.cluster.stop_nodes()
        return files

    def wait_for_first_exit(self, process_ids):
        poll_process = self.cluster.poll_process
        wait_until(lambda: set(map(poll_process, process_ids)) != {None}, "a process has exited")

    def run_scenario(self):
        cluster = self.cluster
        self.create_damaged_volume()
        report = self.run_repair((0, 1))
        print(report.stdout[-1500:])
        write_count = cluster.get_json("fault", "--counters")["total"]["caws"]
        expected = self.describe_volume()
        round_count = min(cluster.options.round_count, write_count)
        for index in self.random.sample(range(write_count), round_count):
            self.copy_lun("damaged", "lun")
            cluster.inject_fault("--kind", "caw", "--skip", index, "--crash", "before")
            process_id = cluster.start_process(cluster.binary, "fsck", cluster.device, "--repair")
            self.wait_for_first_exit([process_id, cluster.server_process_id])
            if cluster.poll_process(process_id) is None:
                os.kill(process_id, signal.SIGKILL)
                self.counts["interruptions"] += 1
            cluster.wait_for_exit(process_id)
            self.stop_server()
            cluster.start_server(size=SIZE, is_persistent=True)
            self.run_repair((0, 1))
            actual = self.describe_volume()
            context = f"after an interruption at write {index} of {write_count}"
            expect_equal(sorted(expected - actual), [], f"missing files {context}")
            expect_equal(sorted(actual - expected), [], f"extra files {context}")
