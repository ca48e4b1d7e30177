#!/usr/bin/env python3
"""Runs clients, snapshots and faults on real mounts, and checks the record. See README.md."""

import argparse
import contextlib
import json
import os
import pathlib
import random
import shutil
import signal
import sys
import threading
import time

DIRECTORY = pathlib.Path(__file__).resolve().parent
sys.dont_write_bytecode = True
sys.path.append(str(DIRECTORY.parents[1] / "regression"))

import run_regressions
from check_record import check_record
from harness import CASES, Case, expect_equal
from load_client import SHARED_DIRECTORIES, describe_status, read_attribute, read_digest

FAULTS = "kill,stop,pause,evict,stall,hold,drop,slow,medium,array_stall"


def read_tree(root, path="p"):
    """Returns {path: [entry, times]}. A file's entry is [size, mode, links, CRC, attribute]."""
    tree = {}
    for name in os.listdir(root):
        status = os.stat(f"{root}/{name}")
        entry = describe_status(status)
        if entry == "directory":
            tree |= read_tree(f"{root}/{name}", f"{path}/{name}")
        else:
            with open(f"{root}/{name}", "rb", buffering=0) as file:
                entry += [read_digest(file.fileno())[1], read_attribute(f"{root}/{name}")]
        tree[f"{path}/{name}"] = [entry, [status.st_mtime_ns, status.st_ctime_ns]]
    return tree


class LoadRun:
    def __init__(self, cluster):
        self.cluster = cluster
        self.options = cluster.options
        self.random = random.Random(self.options.seed)
        self.nodes = [f"n{index}" for index in range(self.options.nodes)]
        self.directory = pathlib.Path(cluster.directory)
        self.output_directory = self.options.output_directory
        self.end_time = None
        self.snapshots = []

    def record_event(self, kind, start, **fields):
        event = {"kind": kind, "start": start, "end": time.monotonic(), **fields}
        with open(self.output_directory / "events.jsonl", "a") as file:
            file.write(json.dumps(event) + "\n")

    def choose_mount(self):
        nodes = self.nodes[self.options.isolate :]
        nodes = [node for node in nodes if not (self.directory / f"{node}.faulty").exists()]
        return self.directory / self.random.choice(nodes or self.nodes)

    def run_command(self, *arguments):
        start = time.monotonic()
        result = self.cluster.run_command(self.cluster.binary, *arguments, timeout=300)
        self.record_event(
            "command",
            start,
            arguments=list(map(str, arguments)),
            exit_code=result.returncode,
            output=result.stdout + result.stderr,
        )
        return result.returncode == 0

    def read_snapshot(self, name):
        start, mount_point = time.monotonic(), self.choose_mount()
        try:
            tree = read_tree(f"{mount_point}/p/.snapshots/{name}")
            self.record_event("snapshot_read", start, name=name, tree=tree, node=mount_point.name)
        except OSError as error:
            self.record_event("snapshot_error", start, error=str(error), node=mount_point.name)

    def compare_snapshots(self, old_name, new_name):
        paths = f"{self.choose_mount()}/p@{old_name}", f"@{new_name}"
        start = time.monotonic()
        result = self.cluster.run_command(self.cluster.binary, "snapshot", "diff", *paths)
        if result.returncode == 0:
            lines = [line.split("\t") for line in result.stdout.splitlines()]
            kind = "full_diff" if result.stderr else "diff"
            self.record_event(
                kind, start, names=[old_name, new_name], lines=lines, notice=result.stderr
            )

    def run_snapshots(self):
        while time.monotonic() < self.end_time:
            start = time.monotonic()
            name = f"s{start:.3f}"
            if self.run_command("snapshot", "create", f"{self.choose_mount()}/p@{name}"):
                self.record_event("snapshot", start, name=name)
                self.snapshots.append(name)
                self.compare_snapshots(self.random.choice(self.snapshots[:-1] or [name]), name)
                self.read_snapshot(name)
            if len(self.snapshots) > 5:
                name = self.snapshots.pop(self.random.randrange(len(self.snapshots)))
                self.read_snapshot(name)
                self.run_command("snapshot", "delete", f"{self.choose_mount()}/p@{name}")
            time.sleep(self.random.uniform(0, 1))

    def inject_device_fault(self, fault, node, duration):
        kind = self.random.choice(["read", "write", "caw", "write,caw", "read,write,caw"])
        count = ["--count", self.random.choice([1, 3, 20])]
        short_duration = self.random.uniform(0, 2)
        arguments, duration = {
            "stall": (["--stall"], duration),
            "hold": (["--hold", *self.random.choice([[], count])], duration),
            "drop": (["--drop-reply", *count], 17),
            "slow": (["--jitter", "200ms"], duration),
            "medium": (["--fail", *self.random.choice([[], count, count])], short_duration),
            "no_space": (["--no-space"], short_duration),
        }[fault]
        kind = "write,caw" if fault == "no_space" else kind
        kind = "unmap" if self.options.trim and fault in ("hold", "drop") else kind
        self.cluster.inject_fault("--initiator", node, "--kind", kind, *arguments)
        time.sleep(duration)
        self.cluster.inject_fault("--clear", "--initiator", node)
        self.cluster.inject_fault("--release", "--initiator", node, "--order", "random")
        return [kind, *arguments]

    def inject_sectors(self, duration):
        """Fails a range near a live inode, or in the volume's tables, for all nodes."""
        block = self.random.randrange(300)
        with contextlib.suppress(OSError, IndexError):
            directory = self.choose_mount() / self.random.choice(SHARED_DIRECTORIES)
            inode_number = self.random.choice(list(os.scandir(directory))).inode()
            block = self.random.choice(
                [block, inode_number, inode_number + self.random.randrange(99)]
            )
        sectors = f"{block * 8}-{(block + self.random.choice([1, 1, 8, 200])) * 8 - 1}"
        kind = self.random.choice(["read,caw", "write,caw", "read,write,caw"])
        arguments = ["--sectors", sectors, "--kind", kind, "--fail"]
        self.cluster.inject_fault(*arguments, "--duration", f"{int(duration * 1000)}ms")
        time.sleep(duration)
        return arguments

    def inject_thin_pool(self, duration):
        self.cluster.inject_fault("--no-space", "--duration", f"{int(duration * 1000)}ms")
        time.sleep(duration)

    def inject_fill(self, duration):
        path = self.choose_mount() / "filler"
        self.cluster.run_command("dd", "if=/dev/zero", f"of={path}", "bs=256K")
        time.sleep(duration)
        self.cluster.run_command("rm", "-f", path)

    def inject_array_crash(self, duration):
        point = self.random.choice(["before", "middle", "after"])
        self.cluster.inject_fault("--kind", "write,caw", "--skip", 50, "--crash", point)
        self.cluster.wait_for_exit(self.cluster.server_process_id)
        time.sleep(duration)
        self.start_server()
        return point

    def inject_power_loss(self, _):
        for node in self.nodes:
            self.cluster.signal_node(node, signal.SIGKILL)
        for node in self.random.sample(self.nodes, len(self.nodes)):
            self.cluster.stop_node(node, signal.SIGKILL)
            self.cluster.mount_node(node)

    def run_administration(self):
        """Runs commands that leave the clients' files and the snapshots of p unchanged."""
        while time.monotonic() < self.end_time:
            root = self.choose_mount()
            commands = [
                ["project", "recount", root / self.random.choice(["p", "q", "."])],
                ["project", self.random.choice(["create", "delete"]), root / "q/a"],
                ["snapshot", self.random.choice(["create", "delete"]), f"{root}/q@s"],
                ["snapshot", self.random.choice(["create", "delete"]), f"{root}@s"],
                ["quota", "report", root],
            ]
            if self.options.trim:
                commands += [["trim", root]] * 5
            self.run_command(*self.random.choice(commands))
            time.sleep(self.random.uniform(0, 1))

    def start_server(self):
        self.cluster.start_server(
            *["--latency", self.options.latency],
            size=self.options.size,
            is_persistent="array_crash" in self.options.faults,
        )

    def inject_fault(self, fault, node):
        """Returns the fault's details once it has ended."""
        duration = self.options.lease_seconds * self.random.choice([0.1, 0.5, 0.8, 0.9, 1.3])
        if fault in ("kill", "stop"):
            signal_number = signal.SIGKILL if fault == "kill" else signal.SIGTERM
            exit_code = self.cluster.stop_node(node, signal_number)
            time.sleep(self.random.choice([0, duration]))
            self.cluster.mount_node(node)
            return exit_code
        if fault == "pause":
            self.cluster.signal_node(node, signal.SIGSTOP, self.random.random() < 0.5)
            time.sleep(duration)
            self.cluster.signal_node(node, signal.SIGCONT, includes_children=True)
        elif fault == "evict":
            self.run_command("evict", self.cluster.device, node)
        elif fault == "array_stall":
            self.cluster.inject_fault("--stall", "--duration", f"{int(duration * 1000)}ms")
            time.sleep(duration)
        elif fault in ("sectors", "thin_pool", "fill", "array_crash", "power_loss"):
            return getattr(self, f"inject_{fault}")(duration)
        else:
            return self.inject_device_fault(fault, node, duration)
        return duration

    def run_faults(self, nodes):
        while time.monotonic() < self.end_time:
            time.sleep(self.random.uniform(1, 2 * self.options.fault_interval))
            fault = self.random.choice(self.options.faults.split(","))
            node, start = self.random.choice(nodes), time.monotonic()
            marker = self.directory / f"{node}.faulty"
            marker.touch()
            details = self.inject_fault(fault, node)
            marker.unlink()
            self.record_event("fault", start, fault=fault, node=node, details=details)

    def create_cluster(self):
        for node in self.nodes:
            # While a node is not mounted, its paths give ELOOP instead of ENOENT.
            (self.directory / node).mkdir()
            for project in "pq":
                (self.directory / node / project).symlink_to(project)
        self.start_server()
        self.cluster.run_tool("mkfs", "--lease-period", f"{self.options.lease_seconds}s")
        root, *_ = [self.cluster.mount_node(node) for node in self.nodes]
        for directory in SHARED_DIRECTORIES:
            os.makedirs(f"{root}/{directory}")
        for project in "pq":
            assert self.run_command("project", "create", f"{root}/{project}")
            assert self.run_command(
                "quota", "set", f"{root}/{project}", "--bytes", self.options.quota
            )

    def start_clients(self):
        settings = vars(self.options) | {"directory": self.directory, "nodes": self.nodes}
        settings_path = self.output_directory / "settings.json"
        settings_path.write_text(json.dumps(settings, default=str))
        command = [sys.executable, "-B", DIRECTORY / "load_client.py", settings_path]
        return [
            self.cluster.start_process(*command, f"c{index}", log_name="clients")
            for index in range(self.options.clients)
        ]

    def run_load(self):
        self.create_cluster()
        client_ids = self.start_clients()
        self.end_time = time.monotonic() + self.options.seconds
        tasks = {"snapshots": self.run_snapshots, "administration": self.run_administration}
        threads = [
            threading.Thread(target=task)
            for name, task in tasks.items()
            if name not in self.options.omit
        ]
        for index in range(self.options.concurrent_faults):
            nodes = self.nodes[index :: self.options.concurrent_faults]
            nodes = self.nodes[:1] if self.options.isolate else nodes
            threads.append(threading.Thread(target=self.run_faults, args=[nodes]))
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        time.sleep(max(self.end_time - time.monotonic(), 0) + 3)
        (self.directory / "stop").touch()
        exit_codes = {self.cluster.wait_for_exit(client_id) for client_id in client_ids}
        expect_equal(exit_codes, {0}, "the clients' exit codes")
        for name in self.snapshots:
            self.read_snapshot(name)
        self.run_command("status", self.cluster.device)
        expect_equal(set(self.cluster.stop_nodes().values()), {0}, "the nodes' exit codes")
        is_clean = self.run_command("fsck", "--verify-data", self.cluster.device)
        expect_equal(is_clean, True, "the success of fsck")


def run_cluster(cluster):
    try:
        LoadRun(cluster).run_load()
    finally:
        for path in pathlib.Path(cluster.directory).glob("*.log"):
            shutil.copy(path, cluster.options.output_directory)


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=lambda path: pathlib.Path(path).resolve())
    parser.add_argument("--binary", type=os.path.abspath, default=run_regressions.BINARY)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--clients", type=int, default=8)
    parser.add_argument("--pause", type=float, default=0.002, help="seconds between steps")
    parser.add_argument("--lease-seconds", type=int, default=20)
    parser.add_argument("--size", default="2G")
    parser.add_argument("--quota", default="1G", help="of each of the two projects")
    parser.add_argument("--latency", default="100us")
    parser.add_argument("--faults", default=FAULTS, help="see README.md")
    parser.add_argument("--concurrent-faults", type=int, default=1)
    parser.add_argument("--fault-interval", type=float, default=3, help="mean, in seconds")
    parser.add_argument("--omit", nargs="*", default=[], help="snapshots or administration")
    parser.add_argument("--weights", type=json.loads, default={}, help='such as {"link": 0}')
    parser.add_argument("--trim", action="store_true", help="also run trim, and hold its commands")
    parser.add_argument("--isolate", action="store_true", help="fail only n0; see README.md")
    parser.add_argument("--reservations", action="store_true")
    parser.add_argument("-o", "--mount-options", default="")
    parser.set_defaults(control=False, verbose=False, min_lease_seconds=0)
    options = parser.parse_args()
    if "power_loss" in options.faults and options.concurrent_faults > 1:
        parser.error("power_loss needs --concurrent-faults 1")
    options.timeout = options.seconds + 240
    return options


def main():
    options = parse_options()
    options.output_directory.mkdir(parents=True)
    run_regressions.libc.prctl(run_regressions.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    CASES["load"] = Case(run_cluster, None)
    verdict = run_regressions.run_case("load", options)
    return check_record(options.output_directory) or verdict != "PASS"


if __name__ == "__main__":
    sys.exit(main())
