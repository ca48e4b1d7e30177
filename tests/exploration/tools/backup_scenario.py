"""Sends and receives a series of a tree with unusual names and attributes. See README.md."""

import glob

from dense_tree import DenseTree, describe_readable_tree
from harness import expect_equal
from random_tree import expect_equal_trees
from tool_calls import ToolCalls


class BackupScenario(ToolCalls):
    def send_snapshot(self, project, name, base):
        prefix = f"{self.cluster.directory}/backup-{name}"
        arguments = ["-i", f"@{base}"] if base else []
        arguments += self.random.choice([[], ["--split-size", "2M"]])
        self.run_tool("send", *arguments, f"{project}@{name}", "--output", prefix)
        return sorted(glob.glob(f"{prefix}.*.tar"))

    def expect_equal_copy(self, copy, snapshot):
        (actual, errors), (expected, _) = map(describe_readable_tree, (copy, snapshot))
        expect_equal(errors, {}, f"the errors in {copy}")
        expect_equal_trees(actual, expected, f"the copy of {snapshot}")

    def run_scenario(self):
        cluster, new_binary = self.cluster, self.cluster.binary
        options = cluster.options
        old_round_count = options.round_count // 2 if options.old_binary else 0
        cluster.binary = options.old_binary or new_binary
        root, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
        project, copy = f"{root}/project", f"{peer}/copy"
        self.run_tool("project", "create", project)
        tree = DenseTree(self.random, has_unusual_values=True)
        archives, base, old_receives = [], None, self.random.random() < 0.5
        for index in range(options.round_count):
            if index == old_round_count and cluster.binary != new_binary:
                cluster.stop_nodes()
                cluster.binary = new_binary
                cluster.mount_node("node")
                cluster.mount_node("peer")
            tree.apply_changes(project, self.random.choice([3, 10, 40]) if index else 60)
            name = f"s{index:02}"
            self.run_tool("snapshot", "create", f"{project}@{name}")
            archives += self.send_snapshot(project, name, base)
            base = name
            if cluster.binary == new_binary:
                self.repeat_tool("receive", copy, *archives, max_seconds=0.15)
                self.expect_equal_copy(copy, f"{project}/.snapshots/{name}")
            elif old_receives:
                self.run_tool("receive", copy, *archives)
        self.run_tool("receive", copy, *archives)
        self.run_tool("receive", f"{root}/whole", *archives)
        self.expect_equal_copy(f"{root}/whole", f"{project}/.snapshots/{base}")
        cluster.stop_nodes()
        self.check_volume()
