"""Runs the tools beside writers and node failures, and checks the writers' records."""

import contextlib
import glob
import hashlib
import os
import signal
import sys
import time

from case_cluster import signal_processes
from harness import expect_equal, get_outcome, read_file
from load_writer import generate_contents
from random_tree import describe_tree, expect_equal_trees
from tool_calls import ToolCalls

WRITER_PATH = os.path.join(os.path.dirname(os.path.abspath(__file__)), "load_writer.py")
FAILING_NODES = ("a", "b")


class LoadScenario(ToolCalls):
    """The tools use the node "operator", which no fault affects."""

    def __init__(self, cluster, random):
        super().__init__(cluster, random)
        self.project = None
        self.writer_ids = {}
        self.snapshots = {}
        self.base = None
        self.size_megabytes = 600

    def start_writer(self, name):
        self.counts["writers"] += 1
        self.writer_ids[name] = self.cluster.start_process(
            *[sys.executable, "-B", WRITER_PATH, f"{self.cluster.get_mount_point(name)}/project"],
            *[f"w{self.counts['writers']}", f"{self.cluster.directory}/history"],
        )

    def kill_node(self, name):
        """The writer ends before the unmount, after which it would write to the local disk."""
        self.cluster.signal_node(name, signal.SIGKILL)
        process_id = self.writer_ids.pop(name)
        signal_processes([process_id], signal.SIGKILL)
        self.cluster.wait_for_exit(process_id)
        self.cluster.stop_node(name, signal.SIGKILL)

    def read_history(self):
        """Returns the names of each event: published, removing and removed."""
        history = {"published": set(), "removing": set(), "removed": set()}
        with contextlib.suppress(FileNotFoundError):
            for line in read_file(f"{self.cluster.directory}/history").decode().split("\n")[:-1]:
                event, name = line.split()
                history[event].add(name)
        return history

    def check_files(self, root, before, after):
        """`root` shows an instant between the histories `before` and `after`."""
        paths = glob.glob("*/*.tile", root_dir=root)
        missing = before["published"] - after["removing"] - set(paths)
        expect_equal(sorted(missing), [], f"missing files in {root}")
        expect_equal(sorted(before["removed"] & set(paths)), [], f"removed files in {root}")
        for path in paths:
            data = get_outcome(read_file, f"{root}/{path}")
            expect_equal(
                hashlib.sha256(data).digest() if isinstance(data, bytes) else data,
                hashlib.sha256(generate_contents(path)).digest(),
                f"the hash of {root}/{path}",
            )
        self.counts["checked files"] += len(paths)

    def start_fault(self, name):
        """Returns the function that ends the fault."""
        cluster = self.cluster
        kind = self.random.choice(["kill", "pause", "evict", "stall", "trim and kill"])
        self.counts[f"fault: {kind}"] += 1
        if kind.endswith("kill"):
            if kind != "kill":
                self.interrupt_tool("trim", cluster.get_mount_point(name))
            self.kill_node(name)
            return lambda: self.restart_node(name)
        if kind == "stall":
            duration = f"{cluster.lease_seconds * 5 // 4}s"
            cluster.inject_fault("--initiator", name, "--stall", "--duration", duration)
            return cluster.clear_faults
        if kind == "pause":
            cluster.signal_node(name, signal.SIGSTOP)
        if kind == "evict" or self.random.random() < 0.5:
            self.interrupt_tool("evict", cluster.device, name, max_seconds=0.1)
            self.run_tool("evict", cluster.device, name, exit_codes=(0, 1))
        return lambda: cluster.resume_until_rejoin(name)

    def restart_node(self, name):
        if self.random.random() < 0.5:
            self.cluster.wait_for_takeover(name)
            arguments = ["release-quarantine", self.cluster.device, name, "--host-was-reset"]
            self.interrupt_tool(*arguments, max_seconds=0.05)
            self.run_tool(*arguments, exit_codes=(0, 1))
        self.cluster.mount_node(name)
        self.start_writer(name)

    def back_up_project(self, name):
        before = self.read_history()
        self.run_tool("snapshot", "create", f"{self.project}@{name}")
        snapshot = f"{self.project}/.snapshots/{name}"
        self.check_files(snapshot, before, self.read_history())
        self.snapshots[name] = describe_tree(snapshot)
        prefix = f"{self.cluster.directory}/backup-{name}"
        base = ["-i", f"@{self.base}"] if self.base else []
        self.repeat_tool("send", *base, snapshot, "--output", prefix)
        copy = f"{self.project}-copy"
        self.repeat_tool("receive", copy, f"{prefix}.000001.tar")
        expect_equal_trees(describe_tree(copy), self.snapshots[name], f"the copy {name}")
        self.base = name
        if len(self.snapshots) > 2:
            old_name = self.random.choice(list(self.snapshots)[:-1])
            actual = describe_tree(f"{self.project}/.snapshots/{old_name}")
            expect_equal_trees(actual, self.snapshots.pop(old_name), f"the snapshot {old_name}")
            for directory in (self.project, copy):
                self.run_tool("snapshot", "delete", f"{directory}@{old_name}")

    def start_scrub(self):
        path = "/project/.snapshots" if self.snapshots and self.random.random() < 0.5 else "/"
        arguments = ["scrub", self.cluster.device, path, "--bandwidth", "20M"]
        self.counts["slow scrubs"] += 1
        return self.cluster.start_process(self.cluster.binary, *arguments, log_name="scrub")

    def run_random_tool(self, name):
        kind = self.random.choice(["grow", "trim", "scrub", "backup", "backup", "recount"])
        if kind == "grow":
            self.size_megabytes += self.random.randrange(200)
            size = f"{self.size_megabytes}M"
            self.repeat_tool("grow", self.cluster.device, "--size", size, max_seconds=0.05)
        elif kind == "trim":
            self.repeat_tool("trim", self.cluster.get_mount_point("operator"))
        elif kind == "scrub":
            self.run_tool("scrub", self.cluster.device)
        elif kind == "recount":
            self.run_tool("project", "recount", self.project)
        else:
            self.back_up_project(name)

    def run_scenario(self):
        cluster = self.cluster
        mount, *_ = cluster.start_nodes(
            *["operator", *FAILING_NODES],
            size="8G",
            server_arguments=["--reservations"] * self.random.randrange(2),
            mkfs_arguments=["--size", f"{self.size_megabytes}M"],
        )
        self.project = f"{mount}/project"
        self.run_tool("project", "create", self.project)
        for name in FAILING_NODES:
            self.start_writer(name)
        for index in range(cluster.options.round_count):
            scrub_id = self.start_scrub()
            time.sleep(self.random.random())
            end_fault = self.start_fault(self.random.choice(FAILING_NODES))
            self.run_random_tool(f"s{index}-during")
            end_fault()
            self.run_random_tool(f"s{index}-after")
            expect_equal(cluster.wait_for_exit(scrub_id), 0, "the exit code of the slow scrub")
        for name in FAILING_NODES:
            self.kill_node(name)
        history = self.read_history()
        self.counts["published files"] = len(history["published"])
        self.check_files(self.project, history, history)
        expect_equal(cluster.stop_node("operator"), 0, "the exit code of the operator's node")
        report = self.check_volume()
        expect_equal([line for line in report.splitlines() if "usage" in line], [], "warnings")
        output = f"{cluster.directory}/output"
        paths = ["/project", *(f"/project/.snapshots/{name}" for name in self.snapshots)]
        self.run_tool("extract", cluster.device, output, *paths, exit_codes=(0, 4))
        for name, expected in self.snapshots.items():
            actual = describe_tree(f"{output}/files/project/.snapshots/{name}")
            expect_equal_trees(actual, expected, f"the extracted snapshot {name}")
        self.check_files(f"{output}/files/project", history, history)
