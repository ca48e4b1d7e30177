"""Runs the lab's load on an aged volume that is 95% full, with a node failure in each round."""

import collections
import concurrent.futures
import contextlib
import glob
import hashlib
import itertools
import json
import math
import os
import re
import signal
import sys
import time

from case_cluster import CaseCluster, signal_processes
from harness import expect_equal, get_outcome, read_file, write_file
from random_tree import expect_equal_trees
from soak_worker import DIRECTORY_COUNT, generate_contents
from tool_calls import ToolCalls

WORKER_PATH = os.path.join(os.path.dirname(os.path.abspath(__file__)), "soak_worker.py")
FAILING_NODES = ("a", "b", "c")
ROUND_SECONDS = 60
FREE_FRACTION = 0.05
QUOTAS = {"tiles": "1G", "scenes": "70M", "scratch": "100M", "staging": "100M"}


def describe_tree(root):
    """Returns the attributes and the hash of each file, by relative path."""

    def describe_file(path):
        with open(f"{root}/{path}", "rb", buffering=0) as file:
            status = os.fstat(file.fileno())
            digest = hashlib.sha256(file.read()).digest()
        return {"mode": status.st_mode, "time": status.st_mtime_ns, "hash": digest}

    paths = glob.glob("*.tile", root_dir=root) + glob.glob("d*/*", root_dir=root)
    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        return dict(zip(paths, executor.map(describe_file, paths), strict=True))


class History:
    """The workers' events. An instant is the number of events before it."""

    def __init__(self, path):
        self.file = open(path, "a+")  # noqa: SIM115
        self.partial_line = ""
        self.event_count = 0
        self.indexes = collections.defaultdict(dict)
        self.counts = collections.Counter()

    def read_events(self):
        """Returns the current instant."""
        *lines, self.partial_line = (self.partial_line + self.file.read()).split("\n")
        for line in lines:
            event, name = line.split()
            if event in ("error", "slow", "wrong"):
                self.counts[
                    f"{event} {re.sub(r'^([a-z]+)[0-9]+', lambda match: match[1], name)}"
                ] += 1
            else:
                self.counts[event] += 1
            if event in ("published", "removing", "removed"):
                self.indexes[event].setdefault(name, self.event_count)
            self.event_count += 1
        return self.event_count

    def has_event(self, event, name, instant):
        return self.indexes[event].get(name, math.inf) < instant


class SoakScenario(ToolCalls):
    """No fault affects the nodes "operator" and "stable"."""

    def __init__(self, cluster, random):
        super().__init__(cluster, random)
        self.history = History(f"{cluster.directory}/history")
        self.mount = None
        self.copy = None
        self.worker_ids = {}
        self.filler_paths = []
        self.filler_indexes = itertools.count()
        self.snapshots = {}
        self.base = None

    def get_excess_bytes(self):
        """Returns the free space beyond FREE_FRACTION."""
        status = os.statvfs(self.mount)
        return (status.f_bfree - status.f_blocks * FREE_FRACTION) * status.f_frsize

    def add_filler(self, byte_count):
        while byte_count > 0:
            size = self.random.choice([4000, 30_000, 100_000, 700_000])
            path = f"{self.mount}/filler/{next(self.filler_indexes)}"
            self.filler_paths.append(path)
            if (outcome := get_outcome(write_file, path, b"f" * size)) != "ok":
                self.counts[f"filler: {outcome}"] += 1
                return
            byte_count -= size + 4096

    def remove_filler(self, byte_count):
        while byte_count > 0:
            path = self.filler_paths.pop(self.random.randrange(len(self.filler_paths)))
            with contextlib.suppress(FileNotFoundError):
                byte_count -= os.stat(path).st_size + 4096
                os.unlink(path)

    def adjust_filler(self):
        excess_bytes = self.get_excess_bytes()
        self.add_filler(excess_bytes / 2)
        self.remove_filler(-excess_bytes / 2)

    def start_worker(self, name):
        self.counts["workers"] += 1
        self.worker_ids[name] = self.cluster.start_process(
            *[sys.executable, "-B", WORKER_PATH, self.cluster.get_mount_point(name)],
            *[f"{name}{self.counts['workers']}", self.history.file.name, self.cluster.binary],
        )

    def stop_worker(self, name):
        process_id = self.worker_ids.pop(name)
        self.counts["workers that ended early"] += self.cluster.poll_process(process_id) is not None
        signal_processes([process_id], signal.SIGKILL)
        self.cluster.wait_for_exit(process_id)

    def start_fault(self, name):
        """Returns the function that ends the fault."""
        cluster = self.cluster
        kind = self.random.choice(["kill", "kill", "pause", "stall"])
        self.counts[f"fault: {kind}"] += 1
        print(f"{time.strftime('%T')} {kind} {name}", flush=True)
        if kind == "kill":
            cluster.stop_node(name, signal.SIGKILL)
            self.stop_worker(name)
            return lambda: (cluster.mount_node(name), self.start_worker(name))
        if kind == "stall":
            cluster.inject_fault("--initiator", name, "--stall", "--duration", "22s")
            return cluster.clear_faults
        cluster.signal_node(name, signal.SIGSTOP)
        return lambda: cluster.signal_node(name, signal.SIGCONT)

    def check_files(self, root, project, before, after):
        """`root` shows `project` at an instant between `before` and `after`. Returns its files."""
        tree = describe_tree(root)
        paths = [path for path in tree if path.endswith(".tile")]
        names = {f"{project}/{path}" for path in paths}
        missing = [
            name
            for name, index in self.history.indexes["published"].items()
            if index < before
            and name.startswith(project)
            and name not in names
            and not self.history.has_event("removing", name, after)
        ]
        expect_equal(missing, [], f"missing files in {root}")
        removed = [name for name in names if self.history.has_event("removed", name, before)]
        expect_equal(removed, [], f"removed files in {root}")
        for path in paths:
            digest = hashlib.sha256(generate_contents(f"{project}/{path}")).digest()
            expect_equal(tree[path]["hash"], digest, f"the hash of {root}/{path}")
        self.counts["checked files"] += len(paths)
        return tree

    def try_tool(self, *arguments):
        """Returns whether the command has succeeded, and prints a failure."""
        result = self.run_tool(*arguments, exit_codes=(0, 1, 8))
        if result.returncode == 8:
            expect_equal(
                result.stdout.partition(":")[0], "unverified", f"the output of {arguments}"
            )
        if result.returncode != 0:
            self.counts[f"failed {arguments[0]}"] += 1
            print(f"{arguments} exited with {result.returncode}: {result.stdout} {result.stderr}")
        return result.returncode == 0

    def back_up_tiles(self, name):
        project = f"{self.mount}/tiles"
        before = self.history.read_events()
        if not self.try_tool("snapshot", "create", f"{project}@{name}"):
            return
        snapshot = f"{project}/.snapshots/{name}"
        after = self.history.read_events()
        self.snapshots[name] = self.check_files(snapshot, "tiles", before, after)
        prefix = f"{self.cluster.directory}/backup-{name}"
        base = ["-i", f"@{self.base}"] if self.base else []
        self.run_tool("send", *base, snapshot, "--output", prefix)
        self.run_tool("receive", self.copy, f"{prefix}.000001.tar")
        expect_equal_trees(describe_tree(self.copy), self.snapshots[name], f"the copy {name}")
        self.base = name
        if len(self.snapshots) > 3:
            old_name = self.random.choice(list(self.snapshots)[:-1])
            actual = describe_tree(f"{project}/.snapshots/{old_name}")
            expect_equal_trees(actual, self.snapshots.pop(old_name), f"the snapshot {old_name}")
            for directory in (project, self.copy):
                self.run_tool("snapshot", "delete", f"{directory}@{old_name}")

    def print_progress(self):
        sizes = {}
        for name, process_id in self.cluster.node_process_ids.items():
            status = read_file(f"/proc/{process_id}/status").decode()
            megabytes = int(re.search(r"VmRSS:\s*(\d+)", status)[1]) // 1000
            sizes[name] = f"{megabytes} MB, {len(os.listdir(f'/proc/{process_id}/fd'))} fds"
        status = os.statvfs(self.mount)
        print(f"{status.f_bfree / status.f_blocks:.1%} free, {sizes}", flush=True)

    def run_faults(self):
        for _ in range(self.cluster.options.round_count):
            end_time = time.monotonic() + ROUND_SECONDS
            end_fault = self.start_fault(self.random.choice(FAILING_NODES))
            time.sleep(self.random.choice([5, 22, 30]))
            end_fault()
            time.sleep(max(end_time - time.monotonic(), 5))
            self.print_progress()

    def run_filler(self, faults):
        while not faults.done():
            self.adjust_filler()
            time.sleep(4)

    def run_tools(self, index):
        self.try_tool("snapshot", "create", f"{self.mount}/scratch@round")
        self.back_up_tiles(f"s{index:04}")
        self.try_tool("snapshot", "delete", f"{self.mount}/scratch@round")
        if index % 3 == 0:
            self.try_tool("trim", self.mount)
        if index % 5 == 1:
            self.try_tool("scrub", self.cluster.device)
        print(f"backup {index}: {dict(self.history.counts)}", flush=True)

    def prepare_volumes(self):
        cluster = self.cluster
        self.mount, *_ = cluster.start_nodes(
            "operator", "stable", *FAILING_NODES, size="2G", lease_seconds=20
        )
        os.mkdir(f"{cluster.directory}/second")
        second = CaseCluster(cluster.launcher, f"{cluster.directory}/second", cluster.options)
        self.copy = second.start_nodes("copy", size="2G", lease_seconds=20)[0] + "/tiles"
        self.run_tool("project", "create", f"{self.mount}/filler")
        for project, limit in QUOTAS.items():
            self.run_tool("project", "create", f"{self.mount}/{project}")
            self.run_tool("quota", "set", f"{self.mount}/{project}", "--bytes", limit)
        self.run_tool("snapshot", "schedule", f"{self.mount}/tiles", "--keep-hourly", 2)
        for index in range(DIRECTORY_COUNT):
            os.mkdir(f"{self.mount}/tiles/d{index}")
        with concurrent.futures.ThreadPoolExecutor(8) as executor:
            list(executor.map(self.add_filler, [self.get_excess_bytes() / 8] * 8))
        self.remove_filler(250_000_000)

    def read_usages(self):
        while True:
            report = json.loads(self.run_tool("quota", "report", self.mount, "--json").stdout)
            if not any(row["is_counting"] for row in report):
                return {row["path"]: (row["used_bytes"], row["used_files"]) for row in report}
            time.sleep(1)

    def check_final_state(self):
        for name in list(self.worker_ids):
            self.stop_worker(name)
        instant = self.history.read_events()
        self.counts.update(self.history.counts)
        expect_equal([key for key in self.counts if key.startswith("wrong")], [], "wrong reads")
        for project in ("tiles", "scenes"):
            self.check_files(f"{self.mount}/{project}", project, instant, instant)
        for name, expected in self.snapshots.items():
            actual = describe_tree(f"{self.mount}/tiles/.snapshots/{name}")
            expect_equal_trees(actual, expected, f"the snapshot {name}")
        time.sleep(10)
        usages = self.read_usages()
        for project in QUOTAS:
            self.run_tool("project", "recount", f"{self.mount}/{project}")
        expect_equal(usages, self.read_usages(), "the usages before a recount")
        self.run_tool("scrub", self.cluster.device)
        expect_equal(set(self.cluster.stop_nodes().values()), {0}, "the nodes' exit codes")
        print(self.check_volume())

    def run_scenario(self):
        self.prepare_volumes()
        for name in ("stable", *FAILING_NODES):
            self.start_worker(name)
        time.sleep(15)
        executor = concurrent.futures.ThreadPoolExecutor(2)
        faults = executor.submit(self.run_faults)
        filler = executor.submit(self.run_filler, faults)
        for index in itertools.takewhile(lambda _: not faults.done(), itertools.count()):
            self.run_tools(index)
            time.sleep(self.random.randrange(10))
        faults.result()
        filler.result()
        self.check_final_state()
