"""Repairs directories while writers use them, beside snapshots and failures of the repairers."""

import glob
import os
import re
import shutil
import time

from harness import expect_equal, expect_true, get_outcome, read_file
from load_scenario import FAILING_NODES, LoadScenario
from load_writer import generate_contents
from lun_file import get_inode_sector


class LoadedRepairScenario(LoadScenario):
    """Only a directory's inode or state fails, so a repair must keep all of its entries."""

    def check_snapshot(self, name, before, after):
        """A snapshot from an unfinished repair can give EIO, but must not lack a file."""
        root = f"{self.project}/.snapshots/{name}"
        for path in before["published"] - after["removing"]:
            data = get_outcome(read_file, f"{root}/{path}")
            self.counts["unreadable files" if data == "EIO" else "files of snapshots"] += 1
            expect_true(data in ("EIO", generate_contents(path)), f"{root}/{path}: {data[:9]}")

    def create_snapshot(self, name):
        before = self.read_history()
        self.run_tool("snapshot", "create", f"{self.project}@{name}")
        return name, before, self.read_history()

    def repair_directory(self, round_name):
        cluster = self.cluster
        name = f"d{self.random.randrange(4)}"
        sector = get_inode_sector(f"{self.project}/{name}") + self.random.randrange(2)
        kind = self.random.choice(["read,write,caw", "read,write,caw", "read,caw", "write,caw"])
        print(time.strftime("%T"), round_name, name, sector, kind, flush=True)
        cluster.inject_fault("--fail", "--sectors", sector, "--kind", kind)
        time.sleep(self.random.random())
        process_ids = [
            cluster.start_process(
                cluster.binary, "repair", f"{cluster.get_mount_point(node)}/project/{name}"
            )
            for node in self.random.sample(FAILING_NODES, self.random.randint(1, 2))
        ]
        time.sleep(self.random.uniform(0, 1.5))
        snapshot = self.create_snapshot(f"{round_name}-during")
        if self.random.random() < 0.6:
            end_fault = self.start_fault(self.random.choice(FAILING_NODES))
            time.sleep(self.random.choice([0, 4]))
            end_fault()
        for process_id in process_ids:
            self.counts[f"repair exited with {cluster.wait_for_exit(process_id)}"] += 1
        self.run_tool("repair", f"{self.project}/{name}")
        cluster.clear_faults()
        self.check_snapshot(*snapshot)
        for path in glob.glob(f"{os.path.dirname(self.project)}/lost+found/*"):
            self.run_tool("repair", path)
            expect_equal(os.listdir(path), [], f"the entries of {path}")
            shutil.rmtree(path)
        self.check_snapshot(*snapshot)
        self.run_tool("snapshot", "delete", f"{self.project}@{snapshot[0]}")

    def run_scenario(self):
        cluster = self.cluster
        mount, *_ = cluster.start_nodes(
            "operator",
            *FAILING_NODES,
            server_arguments=["--reservations"] * self.random.randrange(2),
        )
        self.project = f"{mount}/project"
        self.run_tool("project", "create", self.project)
        self.run_tool("quota", "set", self.project, "--bytes", "1G")
        for name in FAILING_NODES:
            self.start_writer(name)
        time.sleep(4)
        for index in range(cluster.options.round_count):
            self.repair_directory(f"s{index}")
            self.back_up_project(f"s{index}")
        for name in FAILING_NODES:
            self.kill_node(name)
        history = self.read_history()
        self.counts["published files"] = len(history["published"])
        self.check_files(self.project, history, history)
        time.sleep(3 * cluster.lease_seconds)
        self.run_tool("scrub", cluster.device)
        expect_equal(cluster.stop_node("operator"), 0, "the exit code of the operator's node")
        expect_equal(re.findall(".*usage.*", self.check_volume()), [], "the warnings of fsck")
