"""Continues one series of changes, snapshots and backups through upgrades of the nodes."""

import contextlib
import os
import shutil
import signal

from random_tree import describe_tree, expect_equal_trees
from series_scenario import NODE_NAMES, PROJECTS, SeriesScenario


class UpgradeScenario(SeriesScenario):
    """--first-binary, of an earlier format, fills the volume. --old-binary has today's format."""

    def __init__(self, cluster, random):
        super().__init__(cluster, random)
        self.new_binary = cluster.binary
        self.node_binaries = {}
        self.round_index = 0
        self.mount_with_current_binary = cluster.mount_node
        cluster.mount_node = self.mount_node

    @contextlib.contextmanager
    def use_binary(self, binary):
        previous, self.cluster.binary = self.cluster.binary, binary
        try:
            yield
        finally:
            self.cluster.binary = previous

    def mount_node(self, name):
        with self.use_binary(self.node_binaries.get(name, self.cluster.binary)):
            return self.mount_with_current_binary(name)

    def remove_tree(self, path):
        if self.cluster.binary == self.cluster.options.first_binary:
            shutil.rmtree(path)
        elif self.node_binaries.get(path.removeprefix(self.cluster.directory).split("/")[1]) in (
            None,
            self.cluster.options.old_binary,
        ):
            super().remove_tree(path)
        else:
            with self.use_binary(self.new_binary):
                super().remove_tree(path)

    def create_volume(self):
        cluster, options = self.cluster, self.cluster.options
        self.start_server()
        cluster.binary = options.first_binary or options.old_binary
        self.tree.has_acls = not options.first_binary
        self.format_volume()
        if options.first_binary:
            self.tree.apply_changes(400)
            self.stop_nodes()
            cluster.binary = options.old_binary or self.new_binary
            self.repeat_tool("upgrade", cluster.device, "--hosts-were-reset", max_seconds=6)
            self.mount_nodes()
            self.tree.has_acls = True
        self.node_binaries = dict.fromkeys(NODE_NAMES, cluster.binary)
        for name in PROJECTS:
            self.run_tool("project", "create", f"{self.choose_mount()}/{name}")
        self.run_tool("quota", "set", f"{self.choose_mount()}/{PROJECTS[0]}", "--bytes", "1G")

    def upgrade_node(self, name):
        self.cluster.stop_node(name, self.random.choice([signal.SIGTERM, signal.SIGKILL]))
        self.node_binaries[name] = self.new_binary
        self.cluster.mount_node(name)

    def run_random_tool(self):
        """After each quarter of the rounds, upgrades the commands or one node."""
        super().run_random_tool()
        self.round_index += 1
        step, remainder = divmod(self.round_index, max(self.cluster.options.round_count // 4, 1))
        if remainder == 0 and step == 1:
            self.cluster.binary = self.new_binary
        elif remainder == 0 and step in (2, 3):
            self.upgrade_node(NODE_NAMES[step - 2])

    def check_trees(self, root):
        super().check_trees(root)
        if self.base and root in self.tree.mounts:
            self.check_whole_series(root)

    def check_whole_series(self, mount):
        """The upgrade step for copies that an earlier release has received."""
        directory = self.cluster.directory
        parts = [name for name in os.listdir(directory) if name.endswith(".tar")]
        parts.sort(key=lambda name: (int(name.split(".")[0].removeprefix("backup-s")), name))
        for copy in ("copy", "second-copy"):
            self.run_tool("receive", f"{mount}/{copy}", *[f"{directory}/{name}" for name in parts])
        expect_equal_trees(
            describe_tree(f"{mount}/second-copy"), describe_tree(f"{mount}/copy"), "the second copy"
        )
