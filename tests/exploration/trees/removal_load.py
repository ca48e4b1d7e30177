"""Moves, links and opens files in trees that the nodes are removing. See README.md."""

import collections
import contextlib
import json
import os
import random
import signal
import threading
import time

from harness import (
    expect_equal,
    get_outcome,
    read_file,
    register_case,
    wait_until,
    write_file,
)
from snapshot_commands import run_diskbound

NODE_NAMES = ("a", "b", "c")
LOAD_SECONDS = int(os.environ.get("LOAD_SECONDS", "70"))
SEED = int(os.environ.get("SEED", "1"))
WORKER_COUNT = 12
DIRECTORIES = ("", "/0", "/1", "/0/0", "/0/1", "/0/0/0")
FILE_COUNT = 5


def make_contents(path):
    return f"{path}|".encode() * (1 + sum(path.encode()) % 7 * 150)


class Load:
    def __init__(self, cluster):
        self.cluster = cluster
        self.binary = cluster.binary
        self.deadline = time.monotonic() + LOAD_SECONDS
        # Odd while the node has a fault.
        self.fault_counts = dict.fromkeys(NODE_NAMES, 0)
        self.kept_contents = {}
        self.snapshot_contents = {}
        self.outcome_counts = collections.Counter()
        self.violations = []

    def get_project_path(self, node):
        return f"{self.cluster.get_mount_point(node)}/p"

    def mount_node(self, node):
        """With OLD_BINARY, the last node runs that release."""
        if node == NODE_NAMES[-1]:
            self.cluster.binary = os.environ.get("OLD_BINARY", self.binary)
        try:
            self.cluster.mount_node(node)
        finally:
            self.cluster.binary = self.binary

    def run_tool(self, *arguments):
        return self.cluster.run_command(self.binary, *arguments).returncode == 0

    def create_tree(self, root, tree):
        for directory in DIRECTORIES:
            os.mkdir(f"{root}/{tree}{directory}")
            for index in range(FILE_COUNT):
                path = f"{tree}{directory}/f{index}"
                write_file(f"{root}/{path}", make_contents(path))

    def use_entry(self, generator, root, path, parent, handles):
        """`parent` is a descriptor of the directory of `path`."""
        name = os.path.basename(path)
        target = f"kept/{path.replace('/', '_')}"
        action = generator.choice(["rename", "link", "open", "open", "create"])
        try:
            if action == "open":
                handles[path] = (
                    os.open(name, os.O_RDWR, dir_fd=parent),
                    make_contents(path),
                )
            elif action == "create":
                handles[path] = (
                    os.open(f"{name}.new", os.O_RDWR | os.O_CREAT, dir_fd=parent),
                    b"",
                )
            else:
                getattr(os, action)(name, f"{root}/{target}", src_dir_fd=parent)
                self.kept_contents[target] = make_contents(path)
            self.outcome_counts[action, "ok"] += 1
        except OSError as error:
            self.outcome_counts[action, error.strerror] += 1

    def move_directory_out(self, root, tree, parent):
        outcome = get_outcome(os.rename, "0", f"{root}/kept/{tree}", src_dir_fd=parent)
        self.outcome_counts["rename directory", outcome] += 1
        for index in range(FILE_COUNT if outcome == "ok" else 0):
            self.kept_contents[f"kept/{tree}/f{index}"] = make_contents(
                f"{tree}/0/0/0/f{index}"
            )

    def check_handles(self, handles, node, fault_count):
        for path, (descriptor, contents) in handles.items():
            outcomes = (
                get_outcome(os.pwrite, descriptor, b"end", len(contents)),
                get_outcome(os.fsync, descriptor),
                get_outcome(os.pread, descriptor, 1 << 20, 0),
            )
            had_fault = fault_count % 2 or fault_count != self.fault_counts[node]
            is_right = outcomes == (3, "ok", contents + b"end")
            is_error = isinstance(outcomes[2], str) or (
                outcomes[:2] != (3, "ok")
                and outcomes[2] in (contents, contents + b"end")
            )
            self.outcome_counts["handle", is_right] += 1
            if not is_right and not (had_fault and is_error):
                self.violations.append(f"open file {path} on {node}: {outcomes!r:.150}")

    def run_round(self, generator, tree, stack):
        creator, remover, user = (generator.choice(NODE_NAMES) for _ in range(3))
        fault_count = self.fault_counts[user]
        root = self.get_project_path(user)
        self.create_tree(self.get_project_path(creator), tree)
        if generator.random() < 0.2 and self.run_tool(
            "snapshot", "create", f"{root}@{tree}"
        ):
            for directory in DIRECTORIES:
                for path in (
                    f"{tree}{directory}/f{index}" for index in range(FILE_COUNT)
                ):
                    self.snapshot_contents[f".snapshots/{tree}/{path}"] = make_contents(
                        path
                    )
        parents = {}
        for directory in DIRECTORIES:
            parents[directory] = os.open(f"{root}/{tree}{directory}", os.O_RDONLY)
            stack.callback(get_outcome, os.close, parents[directory])
        handles = {}
        stack.callback(
            lambda: [get_outcome(os.close, pair[0]) for pair in handles.values()]
        )
        entries = [
            (name, index) for name in DIRECTORIES[:-1] for index in range(FILE_COUNT)
        ]
        generator.shuffle(entries)
        move_step = generator.randrange(3, len(entries))
        for step, (directory, index) in enumerate(entries):
            if step == 3:
                self.run_tool("remove-tree", f"{self.get_project_path(remover)}/{tree}")
            if step == move_step:
                self.move_directory_out(root, tree, parents["/0/0"])
            path = f"{tree}{directory}/f{index}"
            self.use_entry(generator, root, path, parents[directory], handles)
            time.sleep(generator.random() * 0.1)
        time.sleep(generator.random() * 5)
        self.check_handles(handles, user, fault_count)

    def run_worker(self, worker_index):
        generator = random.Random(SEED * 1000 + worker_index)
        round_index = 0
        while time.monotonic() < self.deadline:
            round_index += 1
            try:
                with contextlib.ExitStack() as stack:
                    self.run_round(generator, f"t{worker_index}-{round_index}", stack)
                self.outcome_counts["round", "ok"] += 1
            except OSError as error:
                self.outcome_counts["round", error.strerror] += 1
                time.sleep(0.5)

    def inject_faults(self):
        generator = random.Random(SEED)
        while time.monotonic() + 10 < self.deadline:
            time.sleep(3 + generator.random() * 5)
            node = generator.choice(NODE_NAMES)
            fault = generator.choice(["kill", "pause", "stop"])
            self.fault_counts[node] += 1
            if fault == "pause":
                self.cluster.pause_until_takeover(node)
                time.sleep(generator.random() * 4)
                self.cluster.resume_until_rejoin(node)
            else:
                self.cluster.stop_node(
                    node, signal.SIGKILL if fault == "kill" else signal.SIGTERM
                )
                self.mount_node(node)
            self.fault_counts[node] += 1
            self.outcome_counts["fault", fault] += 1


def read_settled_usage(cluster, root):
    def read_usage():
        (report,) = json.loads(
            run_diskbound(cluster, "quota", "report", "--json", root)
        )
        return not report["is_counting"] and (
            report["used_files"],
            report["used_bytes"],
        )

    time.sleep(12)
    return wait_until(read_usage, "the recounts have ended")


def count_usage(root):
    statuses = {}
    for directory, subdirectories, names in os.walk(root):
        for name in subdirectories + names:
            status = os.lstat(f"{directory}/{name}")
            statuses[status.st_ino] = (
                -(-status.st_size // 4096) * 4096 if name in names else 0
            )
    return len(statuses), sum(statuses.values())


@register_case("no_faults", "faults")
def check_removal_load(cluster, variant):
    cluster.create_volume()
    load = Load(cluster)
    for node in NODE_NAMES:
        load.mount_node(node)
    root = load.get_project_path("a")
    os.makedirs(f"{root}/kept")
    run_diskbound(cluster, "project", "create", root)
    run_diskbound(cluster, "quota", "set", root, "--bytes", "1G")
    workers = [
        threading.Thread(target=load.run_worker, args=(i,)) for i in range(WORKER_COUNT)
    ]
    for worker in workers:
        worker.start()
    if variant == "faults":
        load.inject_faults()
    for worker in workers:
        worker.join()
    usage = read_settled_usage(cluster, root)
    for path, contents in (load.kept_contents | load.snapshot_contents).items():
        if (outcome := get_outcome(read_file, f"{root}/{path}")) != contents:
            load.violations.append(f"{path}: {outcome!r:.80}")
    if usage != (expected_usage := count_usage(root)):
        load.violations.append(f"the usage: {usage}, expected {expected_usage}")
    cluster.stop_nodes()
    result = cluster.run_tool("fsck", "--verify-data", check=False)
    print(sorted(load.outcome_counts.items(), key=str), len(load.snapshot_contents))
    print(result.stdout, *load.violations[:20], sep="\n")
    expect_equal(
        (len(load.violations), result.returncode),
        (0, 0),
        "violations and fsck's exit code",
    )
