"""Changes a tree between snapshots and backups, optionally on an upgraded volume."""

import glob
import json
import os
import shutil
import signal
import time

from frozen_volumes import serve_frozen_volume
from harness import expect_equal, get_outcome, wait_until
from random_tree import TOP_DIRECTORIES, RandomTree, describe_tree, expect_equal_trees
from tool_calls import ToolCalls

NODE_NAMES = ("a", "b")
PROJECTS = TOP_DIRECTORIES[:2]


class SeriesScenario(ToolCalls):
    def __init__(self, cluster, random):
        super().__init__(cluster, random)
        self.reference = f"{cluster.directory}/reference"
        self.tree = RandomTree(random, self.reference, self.remove_tree)
        self.snapshots = {}
        self.base = None
        self.size_megabytes = 400

    def remove_tree(self, path):
        self.run_tool("remove-tree", path)

    def choose_mount(self):
        return self.random.choice(self.tree.mounts)

    def mount_nodes(self):
        self.tree.mounts = [self.cluster.mount_node(name) for name in NODE_NAMES]

    def stop_nodes(self):
        for name in NODE_NAMES:
            self.cluster.stop_node(name, self.random.choice([signal.SIGTERM, signal.SIGKILL]))

    def start_server(self):
        self.cluster.start_server(*["--reservations"] * self.random.randrange(2), size="8G")

    def format_volume(self):
        period = f"{max(4, self.cluster.options.min_lease_seconds)}s"
        self.cluster.run_tool("mkfs", "--lease-period", period, "--size", f"{self.size_megabytes}M")
        self.mount_nodes()
        os.mkdir(self.reference)
        for name in TOP_DIRECTORIES:
            self.tree.apply_call(os.mkdir, name)
        self.tree.apply_changes(400)

    def upgrade_image(self, image_name):
        """Moves the directories of the image, whose files keep the records of their format."""
        cluster = self.cluster
        serve_frozen_volume(cluster, image_name)
        self.repeat_tool("upgrade", cluster.device, "--hosts-were-reset", max_seconds=22)
        self.run_tool("grow", cluster.device)
        self.size_megabytes = None
        self.run_tool("release-quarantine", cluster.device, "--all", "--host-was-reset")
        self.mount_nodes()
        mount = self.choose_mount()
        # These have lost writes, are large, or cannot be sent.
        for name in ("dirty", "tile-1", "filler", "types/socket"):
            get_outcome(os.unlink, f"{mount}/{name}")
        names = sorted(os.listdir(mount))
        for name in TOP_DIRECTORIES:
            os.mkdir(f"{mount}/{name}")
        for name in names:
            top = "first" if name in ("types", "hard-link") else self.random.choice(PROJECTS)
            os.rename(f"{mount}/{name}", f"{mount}/{top}/{name}")
        os.mkdir(self.reference)
        tops = [f"{mount}/{name}" for name in TOP_DIRECTORIES]
        cluster.run_command("cp", "-a", *tops, self.reference).check_returncode()

    def create_volume(self):
        if self.cluster.options.image:
            self.upgrade_image(self.cluster.options.image)
        else:
            self.start_server()
            self.format_volume()
        for name in PROJECTS:
            self.run_tool("project", "create", f"{self.choose_mount()}/{name}")

    def create_snapshot(self, project, name):
        directory = f"{self.choose_mount()}/{project}"
        self.snapshots[project, name] = describe_tree(directory)
        self.run_tool("snapshot", "create", f"{directory}@{name}")

    def run_with_failure(self, *arguments):
        """Repeats the command unless it succeeds, although it or its node fails."""
        cluster = self.cluster
        kind = self.random.choice(["interrupt", "evict", "kill"])
        # A frozen volume has few incarnations.
        if kind == "interrupt" or cluster.options.image:
            self.repeat_tool(*arguments)
            return
        mount = next(mount for mount in self.tree.mounts if f"{mount}/" in " ".join(arguments))
        name = os.path.basename(mount)
        cluster.inject_fault("--latency", "1ms")
        process_id = cluster.start_process(cluster.binary, *arguments)
        time.sleep(self.random.uniform(0, 0.8))
        if kind == "kill":
            cluster.signal_node(name, signal.SIGKILL)
        self.run_tool("evict", cluster.device, name)
        cluster.clear_faults()
        exit_code = cluster.wait_for_exit(process_id)
        self.counts[f"{arguments[0]} exited with {exit_code} after {kind}"] += 1
        if kind == "kill":
            cluster.stop_node(name, signal.SIGKILL)
            cluster.mount_node(name)
        if exit_code != 0:
            self.run_tool(*arguments)

    def copy_backup(self, name):
        prefix = f"{self.cluster.directory}/backup-{name}"
        base = ["-i", f"@{self.base}"] if self.base else []
        snapshot = f"{self.choose_mount()}/first@{name}"
        self.run_with_failure("send", *base, snapshot, "--split-size", "2M", "--output", prefix)
        copy = f"{self.choose_mount()}/copy"
        self.run_with_failure("receive", copy, *sorted(glob.glob(f"{prefix}.*.tar")))
        expect_equal_trees(describe_tree(copy), self.snapshots["first", name], f"the copy {name}")
        self.base = name

    def run_random_tool(self):
        cluster = self.cluster
        kind = self.random.choice(["grow", "trim", "scrub", "crash", "delete", "delete", "fsck"])
        node_name = self.random.choice(NODE_NAMES)
        deletable = [key for key in self.snapshots if key != ("first", self.base)]
        if kind == "grow" and self.size_megabytes:
            self.size_megabytes += self.random.randrange(400)
            size = f"{self.size_megabytes}M"
            self.repeat_tool("grow", cluster.device, "--size", size, max_seconds=0.05)
        elif kind == "trim":
            self.repeat_tool("trim", self.choose_mount())
        elif kind == "scrub":
            self.run_tool("scrub", cluster.device)
        elif kind == "crash":
            cluster.stop_node(node_name, signal.SIGKILL)
            self.run_tool("evict", cluster.device, node_name, exit_codes=(0, 1))
            cluster.mount_node(node_name)
        elif kind == "fsck":
            self.stop_nodes()
            self.check_volume()
            self.run_tool("fsck", cluster.device, "--repair", "--hosts-were-reset")
            self.mount_nodes()
        elif deletable:
            project, name = self.random.choice(deletable)
            self.run_tool("snapshot", "delete", f"{self.choose_mount()}/{project}@{name}")
            del self.snapshots[project, name]

    def check_trees(self, root):
        for name in TOP_DIRECTORIES:
            actual, expected = (
                describe_tree(f"{top}/{name}", includes_times=False)
                for top in (root, self.reference)
            )
            expect_equal_trees(actual, expected, f"{root}/{name}")

    def check_snapshots(self):
        for (project, name), expected in self.snapshots.items():
            path = f"{self.choose_mount()}/{project}/.snapshots/{name}"
            expect_equal_trees(describe_tree(path), expected, path)
            self.counts["snapshot comparisons"] += 1

    def read_usage(self, directory):
        def read_report():
            report = json.loads(self.run_tool("quota", "report", directory, "--json").stdout)[0]
            return not report["is_counting"] and (report["used_bytes"], report["used_files"])

        return wait_until(read_report, f"{directory} is counted")

    def check_usage(self):
        for project in PROJECTS:
            directory = f"{self.choose_mount()}/{project}"
            usage = self.read_usage(directory)
            self.run_tool("project", "recount", directory)
            expect_equal(usage, self.read_usage(directory), f"the usage of {project}")

    def run_scenario(self):
        self.create_volume()
        for index in range(self.cluster.options.round_count):
            self.tree.apply_changes(self.random.choice([3, 20, 80]))
            self.create_snapshot("first", f"s{index}")
            self.tree.apply_changes(self.random.choice([0, 10]))
            if self.random.random() < 0.4:
                self.create_snapshot("second", f"s{index}")
            if self.random.random() < 0.7:
                self.copy_backup(f"s{index}")
            self.run_random_tool()
        self.check_trees(self.choose_mount())
        self.check_snapshots()
        if self.tree.link_scope != "volume":
            self.check_usage()
        if self.snapshots:
            (project, name), expected = self.random.choice(list(self.snapshots.items()))
            mount = self.choose_mount()
            self.run_with_failure(
                "restore", f"{mount}/{project}/.snapshots/{name}", f"{mount}/restored"
            )
            expect_equal_trees(describe_tree(f"{mount}/restored"), expected, "the restored tree")
        self.stop_nodes()
        self.check_volume()
        output = f"{self.cluster.directory}/output"
        snapshot_paths = {key: "/.snapshots/".join(key) for key in self.snapshots}
        self.run_tool("extract", self.cluster.device, output, "/", *snapshot_paths.values())
        for key, path in snapshot_paths.items():
            expect_equal_trees(describe_tree(f"{output}/files/{path}"), self.snapshots[key], path)
        for project in PROJECTS:
            shutil.rmtree(f"{output}/files/{project}/.snapshots", ignore_errors=True)
        self.check_trees(f"{output}/files")
        self.counts["changes"] = self.tree.change_count
