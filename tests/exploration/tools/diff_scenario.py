"""Runs `snapshot diff` while the nodes move the copies that it searches."""

import concurrent.futures
import os
import signal
import time

from harness import expect_equal, write_file
from tool_calls import ToolCalls

NODE_NAMES = ("operator", "a", "b")
PATHS = [f"d{index % 4}/f{index}" for index in range(400)]


class DiffScenario(ToolCalls):
    def get_project(self, node_name=None):
        return (
            self.cluster.get_mount_point(node_name or self.random.choice(NODE_NAMES)) + "/project"
        )

    def change_files(self):
        paths = self.random.sample(PATHS, self.random.choice([1, 20, 100]))
        full_paths = [f"{self.get_project()}/{path}" for path in paths]
        with concurrent.futures.ThreadPoolExecutor(12) as executor:
            list(executor.map(os.utime, full_paths))
        return set(paths)

    def disturb_search(self, snapshot_names, fault):
        for name in snapshot_names:
            time.sleep(self.random.uniform(0, 0.3))
            self.run_tool("snapshot", "delete", f"{self.get_project()}@{name}")
        if fault:
            name = self.random.choice(NODE_NAMES[1:])
            self.cluster.stop_node(name, fault)
            self.cluster.mount_node(name)
            self.counts[f"fault: {fault.name}"] += 1

    def run_round(self, index):
        project, expected = self.get_project("operator"), set()
        names = [f"between{number}" for number in range(self.random.randint(1, 3))]
        for name in [*names, f"s{index + 1}"]:
            expected |= self.change_files()
            self.run_tool("snapshot", "create", f"{project}@{name}")
        time.sleep(self.random.choice([0, 0, 4]))
        fault = self.random.choice([None, signal.SIGTERM, signal.SIGKILL])
        self.random.shuffle(names)
        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            disturbance = executor.submit(self.disturb_search, names, fault)
            for has_ended in iter(disturbance.done, None):
                result = self.run_tool("snapshot", "diff", f"{project}@s{index}", f"@s{index + 1}")
                actual = {line.removeprefix("M\t") for line in result.stdout.splitlines()}
                expect_equal(sorted(actual ^ expected), [], "the wrong and the missing lines")
                self.counts[
                    "full comparisons" if "comparing all" in result.stderr else "hinted diffs"
                ] += 1
                if has_ended:
                    break
            disturbance.result()
        self.run_tool("snapshot", "delete", f"{project}@s{index}")

    def run_scenario(self):
        self.cluster.start_nodes(*NODE_NAMES)
        project = self.get_project()
        self.run_tool("project", "create", project)
        for path in PATHS:
            os.makedirs(os.path.dirname(f"{project}/{path}"), exist_ok=True)
            write_file(f"{project}/{path}", b"data")
        self.run_tool("snapshot", "create", f"{project}@s0")
        for index in range(self.cluster.options.round_count):
            self.run_round(index)
        self.cluster.stop_nodes()
        self.check_volume()
