"""Takes snapshots and backups while workers on all nodes change the same few names."""

import concurrent.futures
import json
import os
import re
import signal
import stat
import sys
import time

from case_cluster import CaseCluster, signal_processes
from churn_worker import TOP_DIRECTORIES
from harness import expect_equal, get_outcome, wait_until, write_file
from random_tree import hash_contents
from tool_calls import ToolCalls

WORKER_PATH = os.path.join(os.path.dirname(os.path.abspath(__file__)), "churn_worker.py")
NODE_NAMES = ("operator", "a", "b")
PROJECTS = TOP_DIRECTORIES[:3]
FEATURES = ("moves", "links", "mappings", "trees", "projects", "quotas", "faults", "full", "tools")


def list_entries(root, prefix=""):
    """Returns relative paths. A nested project in a snapshot has no entries."""
    entries = get_outcome(os.scandir, f"{root}/{prefix}")
    entries = entries if isinstance(entries, str) else get_outcome(list, entries)
    if isinstance(entries, str):
        expect_equal(entries, "EXDEV", f"the listing of {root}/{prefix}")
        return []
    paths = [prefix + entry.name for entry in entries]
    for entry in entries:
        paths += list_entries(root, f"{prefix}{entry.name}/") if entry.is_dir() else []
    return paths


def describe_entry(path):
    status = os.lstat(path)
    return {
        "attributes": (status.st_mode, status.st_uid, status.st_mtime_ns),
        "xattrs": {name: os.getxattr(path, name) for name in os.listxattr(path)},
        "inode": status.st_ino,
        "contents": hash_contents(path) if stat.S_ISREG(status.st_mode) else None,
    }


def describe_snapshot(root):
    paths, first_links = sorted(list_entries(root)), {}
    with concurrent.futures.ThreadPoolExecutor(16) as executor:
        entries = executor.map(describe_entry, [f"{root}/{path}" for path in paths])
    tree = dict(zip(paths, entries, strict=True))
    for path, fields in tree.items():
        fields["inode"] = first_links.setdefault(fields["inode"], path)
    return tree


def expect_equal_entries(actual, expected, description):
    for path in sorted(actual.keys() | expected.keys()):
        fields = [tree.get(path, {}) for tree in (actual, expected)]
        for key in ("attributes", "contents", "inode", "xattrs"):
            expect_equal(
                fields[0].get(key), fields[1].get(key), f"{key} of {path} in {description}"
            )


class ChurnScenario(ToolCalls):
    def __init__(self, cluster, random):
        super().__init__(cluster, random)
        chosen = ",".join(name for name in FEATURES if random.random() < 0.45)
        self.features = cluster.options.features or chosen
        self.worker_ids = {}
        self.snapshots = {}
        self.bases = {}
        self.copy_mount = None

    def choose_mount(self):
        return self.cluster.get_mount_point(self.random.choice(NODE_NAMES))

    def mount_node(self, name):
        binary = self.cluster.binary
        if name == "a" and self.cluster.options.old_binary:
            self.cluster.binary = self.cluster.options.old_binary
        self.cluster.mount_node(name)
        self.cluster.binary = binary

    def start_workers(self, name):
        arguments = [self.cluster.get_mount_point(name), self.cluster.binary, self.features]
        self.worker_ids[name] = [
            self.cluster.start_process(
                sys.executable, "-B", WORKER_PATH, *arguments, log_name="errors"
            )
            for _ in range(2)
        ]

    def stop_workers(self, name):
        signal_processes(self.worker_ids[name], signal.SIGKILL)
        for process_id in self.worker_ids.pop(name):
            self.cluster.wait_for_exit(process_id)

    def inject_fault(self):
        name = self.random.choice(NODE_NAMES[1:])
        kind = self.random.choice(["kill", "pause", "stop"])
        self.counts[f"fault: {kind}"] += 1
        if kind == "pause":
            self.cluster.signal_node(name, signal.SIGSTOP)
            time.sleep(self.random.choice([0.25, 1.25]) * self.cluster.lease_seconds)
            self.cluster.resume_until_rejoin(name)
            return
        self.cluster.stop_node(name, signal.SIGKILL if kind == "kill" else signal.SIGTERM)
        self.stop_workers(name)
        self.mount_node(name)
        self.start_workers(name)

    def back_up_project(self, project, name):
        snapshot = f"{self.choose_mount()}/{project}/.snapshots/{name}"
        prefix = f"{self.cluster.directory}/backup-{project}-{name}"
        base = ["-i", f"@{self.bases[project]}"] if project in self.bases else []
        result = self.run_tool("send", *base, snapshot, "--output", prefix)
        self.counts["full comparisons"] += "comparing all" in result.stderr
        copy = f"{self.copy_mount}/{project}"
        self.run_tool("receive", copy, f"{prefix}.000001.tar")
        os.unlink(f"{prefix}.000001.tar")
        expect_equal_entries(
            describe_snapshot(copy), self.snapshots[project, name], f"the copy of {snapshot}"
        )
        if project in self.bases:
            self.run_tool("snapshot", "delete", f"{copy}@{self.bases[project]}")
        self.bases[project] = name

    def check_snapshot(self, project, name):
        path = f"{self.choose_mount()}/{project}/.snapshots/{name}"
        expect_equal_entries(describe_snapshot(path), self.snapshots[project, name], path)
        self.counts["snapshot comparisons"] += 1

    def run_round(self, name, project=None):
        project = project or self.random.choice(PROJECTS)
        print(time.strftime("%T"), name, flush=True)
        directory = f"{self.choose_mount()}/{project}"
        result = self.run_tool("snapshot", "create", f"{directory}@{name}", exit_codes=(0, 1))
        if result.returncode != 0:
            self.counts[f"snapshot create: {result.stderr.split(':')[-1].strip()}"] += 1
        else:
            self.snapshots[project, name] = describe_snapshot(f"{directory}/.snapshots/{name}")
            if self.random.random() < 0.7:
                self.back_up_project(project, name)
        deletable = [key for key in self.snapshots if key not in self.bases.items()]
        if deletable and (len(deletable) > 5 or result.returncode != 0):
            project, name = self.random.choice(deletable)
            self.check_snapshot(project, name)
            del self.snapshots[project, name]
            self.run_tool("snapshot", "release", f"{self.choose_mount()}/{project}@{name}")
            self.run_tool("snapshot", "delete", f"{self.choose_mount()}/{project}@{name}")
        if not self.worker_ids:
            return
        if "faults" in self.features and self.random.random() < 0.1:
            self.inject_fault()
        if "tools" in self.features:
            self.run_random_tool()
        time.sleep(self.random.choice([0, 0, 0.3, 1]))

    def kill_all_nodes(self):
        for name in NODE_NAMES:
            self.cluster.signal_node(name, signal.SIGKILL)
        for name in NODE_NAMES:
            self.stop_workers(name)
            self.cluster.stop_node(name, signal.SIGKILL)

    def crash_all_nodes(self):
        self.kill_all_nodes()
        self.check_volume()
        self.run_tool("fsck", self.cluster.device, "--repair", "--hosts-were-reset")
        for name in NODE_NAMES:
            self.mount_node(name)
            self.start_workers(name)

    def run_random_tool(self):
        kind = self.random.choice(
            ["scrub", "scrub", "trim", "repair", "repair", "scan"] * 3 + ["crash"]
        )
        directory = f"{self.choose_mount()}/{self.random.choice(TOP_DIRECTORIES)}"
        if kind == "crash":
            self.crash_all_nodes()
        elif kind == "scrub":
            # Continual renames can hide a file from every walk (bug 217).
            result = self.run_tool(kind, self.cluster.device, "--json", exit_codes=(0, 8))
            # A scrub that cannot run exits with 8 too, but has no such report.
            unverified_paths = json.loads(result.stdout or "{}").get("unverified_paths")
            expect_equal(result.returncode, 8 if unverified_paths else 0, "the exit code of scrub")
            self.counts["scrubs with unverified paths"] += bool(unverified_paths)
        elif kind == "repair":
            path = f"{directory}/{self.random.choice(['d0', 'd1', 'f0', 'f1'])}"
            result = self.run_tool(kind, path, exit_codes=(0, 1))
            self.counts[f"repair: {(result.stdout + result.stderr).replace(path, '').strip()}"] += 1
        else:
            self.run_tool(kind, directory)

    def read_usages(self, mount):
        report = json.loads(self.run_tool("quota", "report", mount, "--json").stdout)
        return not any(row["is_counting"] for row in report) and {
            row["path"]: (row["used_bytes"], row["used_files"]) for row in report
        }

    def upgrade_crashed_volume(self):
        """The nodes of --first-binary crash under load. Returns the files that `extract` finds."""
        cluster = self.cluster
        binary, cluster.binary = cluster.binary, cluster.options.first_binary
        cluster.run_tool("mkfs", "--lease-period", "4s")
        mount, *_ = [cluster.mount_node(name) for name in NODE_NAMES]
        for name in TOP_DIRECTORIES:
            os.mkdir(f"{mount}/{name}")
        for name in NODE_NAMES:
            self.start_workers(name)
        time.sleep(self.random.uniform(4, 10))
        self.kill_all_nodes()
        cluster.binary = binary
        self.check_volume()
        self.run_tool("extract", cluster.device, f"{cluster.directory}/output", exit_codes=(0, 4))
        self.repeat_tool("upgrade", cluster.device, "--hosts-were-reset", max_seconds=5)
        return describe_snapshot(f"{cluster.directory}/output/files")

    def create_volumes(self):
        cluster = self.cluster
        cluster.start_server(
            *["--reservations"] * self.random.randrange(2),
            size="300M" if "full" in self.features else "1G",
        )
        cluster.lease_seconds = max(4, cluster.options.min_lease_seconds)
        if cluster.options.first_binary:
            old_tree = self.upgrade_crashed_volume()
        else:
            cluster.run_tool("mkfs", "--lease-period", f"{cluster.lease_seconds}s")
        for name in NODE_NAMES:
            self.mount_node(name)
        mount = cluster.get_mount_point("operator")
        if cluster.options.first_binary:
            tree = describe_snapshot(mount)
            # The extraction has the files with lost writes in another directory.
            tree = {path: fields for path, fields in tree.items() if path in old_tree}
            expect_equal_entries(tree, old_tree, "the upgraded volume")
            self.counts["upgraded entries"] = len(tree)
        os.mkdir(f"{cluster.directory}/second")
        second = CaseCluster(cluster.launcher, f"{cluster.directory}/second", cluster.options)
        (self.copy_mount,) = second.start_nodes("copy", lease_seconds=20)
        os.makedirs(f"{mount}/plain", exist_ok=True)
        for project in PROJECTS:
            self.run_tool("project", "create", f"{mount}/{project}")
            if "quotas" in self.features:
                limit = self.random.choice(["3M", "6M", "1G"])
                self.run_tool("quota", "set", f"{mount}/{project}", "--bytes", limit)
        if "full" in self.features:
            status = os.statvfs(mount)
            free_bytes = status.f_bavail * status.f_frsize
            write_file(f"{mount}/filler", bytes(free_bytes - self.random.choice([35, 50]) * 10**6))

    def run_scenario(self):
        cluster = self.cluster
        print(f"features: {self.features}", flush=True)
        self.create_volumes()
        if cluster.options.first_binary:
            for project in PROJECTS:
                self.run_round("upgraded", project)
        for name in NODE_NAMES:
            self.start_workers(name)
        try:
            for index in range(cluster.options.round_count):
                self.run_round(f"s{index}")
        finally:
            for name in NODE_NAMES:
                for line in re.findall(
                    r".*\[(?:warning|error)\] (?!host ).*", cluster.read_log(name)
                ):
                    print(name, line)
            self.counts.update(cluster.read_log("errors").splitlines())
        for name in NODE_NAMES:
            self.stop_workers(name)
        for project, name in self.snapshots:
            self.check_snapshot(project, name)
        time.sleep(2 * cluster.lease_seconds)
        wait_until(lambda: self.read_usages(self.choose_mount()), "the projects are counted")
        self.run_tool("scrub", cluster.device)
        expect_equal(set(cluster.stop_nodes().values()), {0}, "the nodes' exit codes")
        report = self.check_volume()
        logs = "".join(map(cluster.read_log, NODE_NAMES))
        expect_equal(re.findall(r"damage at.*", logs), [], "reports of damage")
        expect_equal([line for line in report.splitlines() if "usage" in line], [], "warnings")
        self.check_space_returns()

    def check_space_returns(self):
        mount = self.cluster.mount_node("operator")
        self.run_tool(
            "release-quarantine",
            self.cluster.device,
            "--all",
            "--host-was-reset",
            exit_codes=(0, 1),
        )
        for project, name in self.snapshots:
            self.run_tool("snapshot", "release", f"{mount}/{project}@{name}")
            self.run_tool("snapshot", "delete", f"{mount}/{project}@{name}")
        for row in json.loads(self.run_tool("project", "list", mount, "--json").stdout)[1:]:
            self.run_tool("project", "delete", row["path"])
        for entry in os.scandir(mount):
            (self.remove_tree if entry.is_dir() else os.unlink)(entry.path)

        def is_empty():
            status = os.statvfs(mount)
            return status.f_files - status.f_ffree == 1

        wait_until(is_empty, "only the root's inode is in use")

    def remove_tree(self, path):
        self.run_tool("remove-tree", path)
