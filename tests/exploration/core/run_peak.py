#!/usr/bin/env python3
"""Runs many publishing threads on each of many mounts while nodes fail. See README.md."""

import argparse
import contextlib
import errno
import json
import os
import pathlib
import random
import shutil
import signal
import sys
import threading
import time

from run_load import DIRECTORY, FAULTS, LoadRun

sys.path.append(str(DIRECTORY.parent / "clients"))

import run_regressions
from check_peak import check_peak
from cutting_proxy import CuttingProxy
from harness import CASES, Case, expect_equal
from peak_client import PeakClient, decode_value, read_contents


class PeakRun(LoadRun):
    def __init__(self, cluster):
        super().__init__(cluster)
        self.settings = vars(self.options) | {"directory": self.directory}
        self.proxies = {}
        self.old_nodes = set(self.nodes[: self.options.old_nodes])
        self.mount_with_binary = cluster.mount_node
        cluster.mount_node = self.mount_node

    def mount_node(self, node):
        """Each mount after the first upgrades a node of --old-binary with a probability of 0.5."""
        is_old = node in self.old_nodes
        if is_old and self.random.random() < self.options.upgrade_probability:
            self.old_nodes.remove(node)
        binary = self.options.old_binary if is_old else self.cluster.binary
        device = self.proxies[node].device if node in self.proxies else self.cluster.device
        prefix = ["sh", "-c", f'shift 3; exec "$0" mount {device} "$@"', binary]
        self.record_event("mount", time.monotonic(), node=node, is_old=is_old)
        return self.mount_with_binary(node, prefix=prefix)

    def inject_fault(self, fault, node):
        """`a+b` injects two faults in a row. `uneven` delays a node's commands by different times."""
        if "+" in fault:
            return [self.inject_fault(part, node) for part in fault.split("+")]
        if fault == "cut":
            return self.inject_cuts(node)
        if fault != "uneven":
            return super().inject_fault(fault, node)
        kind = self.random.choice(["read", "write", "caw", "read,write,caw"])
        jitter = self.random.choice(["2ms", "10ms", "50ms"])
        self.cluster.inject_fault("--initiator", node, "--kind", kind, "--jitter", jitter)
        time.sleep(self.random.uniform(1, 6))
        self.cluster.inject_fault("--clear", "--initiator", node)
        return [kind, jitter]

    def inject_cuts(self, node):
        if proxy := self.proxies.get(node):
            proxy.max_delay_seconds = self.random.choice([0, 0.1, self.options.lease_seconds * 1.5])
            proxy.cut_probability = self.random.choice([0.001, 0.01, 0.2])
            time.sleep(self.random.uniform(1, 6))
            proxy.cut_probability = 0

    def start_server(self):
        self.cluster.start_server(
            *["--latency", self.options.latency, "--caw-rate", self.options.caw_rate],
            size=self.options.size,
            is_persistent="array_crash" in self.options.faults,
        )

    def run_snapshots(self):
        """Records reads of a snapshot as reads during its creation."""
        client = PeakClient(self.settings, "snapshots")
        while time.monotonic() < self.end_time:
            start = time.monotonic()
            name = f"s{start:.3f}"
            paths = {client.choose_path(1) + random.choice(["", ".tmp"]) for _ in range(150)}
            if self.run_command("snapshot", "create", f"{self.choose_mount()}/p@{name}"):
                end = time.monotonic()
                self.snapshots.append(name)
                root = f"{self.choose_mount()}/p/.snapshots/{name}"
                for path in paths:
                    value, error_name = None, None
                    try:
                        value = decode_value(read_contents(f"{root}/{path}"))
                    except OSError as error:
                        error_name = errno.errorcode[error.errno]
                    if error_name in (None, "ENOENT"):
                        client.write_entry("snapshot_read", path, value, start, end, error_name)
                    else:
                        node = pathlib.Path(root).parents[2].name
                        self.record_event("snapshot_error", end, error=error_name, node=node)
                        break
            if len(self.snapshots) > 2:
                name = self.snapshots.pop(self.random.randrange(len(self.snapshots)))
                self.run_command("snapshot", "delete", f"{self.choose_mount()}/p@{name}")
            time.sleep(self.random.uniform(0, 3))

    def create_cluster(self):
        for node in self.nodes:
            # While a node is not mounted, its paths give ELOOP instead of ENOENT.
            (self.directory / node).mkdir()
            (self.directory / node / "p").symlink_to("p")
        self.start_server()
        if "cut" in self.options.faults:
            self.proxies = {node: CuttingProxy(self.cluster.device) for node in self.nodes[-2:]}
        result = self.cluster.run_command(
            *[self.options.old_binary or self.cluster.binary, "mkfs", self.cluster.device],
            *["--lease-period", f"{self.options.lease_seconds}s"],
        )
        assert result.returncode == 0, result.stderr
        root, *_ = [self.mount_node(node) for node in self.nodes]
        for name in ("t", "scratch", "logs"):
            os.makedirs(f"{root}/p/{name}")
        assert self.run_command("project", "create", f"{root}/p")
        if self.options.quota:
            assert self.run_command("quota", "set", f"{root}/p", "--bytes", self.options.quota)
        if self.options.jitter:
            self.cluster.inject_fault("--jitter", self.options.jitter)

    def start_client(self, *arguments):
        command = [sys.executable, "-B", DIRECTORY / "peak_client.py"]
        settings_path = self.output_directory / "settings.json"
        return self.cluster.start_process(*command, settings_path, *arguments, log_name="clients")

    def run_load(self):
        self.create_cluster()
        self.settings["start_time"] = time.monotonic()
        (self.output_directory / "settings.json").write_text(json.dumps(self.settings, default=str))
        client_ids = [self.start_client(node) for node in self.nodes]
        self.end_time = time.monotonic() + self.options.seconds
        count, victims = (self.options.concurrent_faults, self.nodes[self.options.spared_nodes :])
        threads = [
            threading.Thread(target=self.run_faults, args=[victims[index::count]])
            for index in range(count)
        ]
        if "snapshots" not in self.options.omit:
            threads.append(threading.Thread(target=self.run_snapshots))
        for thread in threads:
            thread.start()
        time.sleep(self.options.seconds)
        (self.directory / "stop").touch()
        for thread in threads:
            thread.join()
        exit_codes = {self.cluster.wait_for_exit(client_id) for client_id in client_ids}
        expect_equal(exit_codes, {0}, "the clients' exit codes")
        self.run_command("status", self.cluster.device)
        node_exit_codes = self.cluster.stop_nodes()
        self.cluster.clear_faults()
        self.mount_node("final")
        exit_code = self.cluster.wait_for_exit(self.start_client("final", "final"), timeout=200)
        expect_equal(exit_code, 0, "the final reader's exit code")
        self.cluster.stop_node("final", signal.SIGTERM)
        is_clean = self.run_command("fsck", "--verify-data", self.cluster.device)
        expect_equal(is_clean, True, "the success of fsck")
        expect_equal(set(node_exit_codes.values()), {0}, "the nodes' exit codes")


def run_cluster(cluster):
    try:
        PeakRun(cluster).run_load()
    finally:
        for path in pathlib.Path(cluster.directory).glob("*.log"):
            with contextlib.suppress(OSError):
                shutil.copy(path, cluster.options.output_directory)


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=lambda path: pathlib.Path(path).resolve())
    parser.add_argument("--binary", type=os.path.abspath, default=run_regressions.BINARY)
    parser.add_argument("--old-binary", type=os.path.abspath, help="formats the volume")
    parser.add_argument("--old-nodes", type=int, default=0, help="nodes of --old-binary")
    parser.add_argument("--upgrade-probability", type=float, default=0, help="at each restart")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--nodes", type=int, default=8)
    for name, count in {"publishers": 24, "batchers": 1, "readers": 3, "deleters": 3}.items():
        parser.add_argument(f"--{name}", type=int, default=count, help="threads per node")
    parser.add_argument("--appenders", type=int, default=3, help="nodes with such a thread")
    parser.add_argument("--followers", type=int, default=5, help="nodes with such a thread")
    parser.add_argument("--holders", type=int, default=0, help="nodes that keep files open")
    parser.add_argument("--open-files", type=int, default=7000, help="of each such node")
    parser.add_argument("--spared-nodes", type=int, default=0, help="first nodes, without faults")
    parser.add_argument("--logs", type=int, default=2)
    parser.add_argument("--window", type=int, default=1000, help="names in use at a time")
    parser.add_argument("--key-rate", type=float, default=300, help="new names per second")
    parser.add_argument("--directories", type=int, default=32, help="of the names in use")
    parser.add_argument("--pause", type=float, default=0, help="seconds between steps")
    parser.add_argument("--lease-seconds", type=int, default=20)
    parser.add_argument("--size", default="4G")
    parser.add_argument("--quota")
    parser.add_argument("--latency", default="500us")
    parser.add_argument("--jitter", help="of all commands")
    parser.add_argument("--caw-rate", default="20000")
    parser.add_argument("--faults", default=f"{FAULTS},uneven,pause+kill,hold+pause,evict+evict")
    parser.add_argument("--concurrent-faults", type=int, default=2)
    parser.add_argument("--fault-interval", type=float, default=3, help="mean, in seconds")
    parser.add_argument("--omit", nargs="*", default=[], help="snapshots")
    parser.add_argument("--isolate", action="store_true", help="each node has its own names")
    parser.add_argument("--reservations", action="store_true")
    parser.add_argument("-o", "--mount-options", default="")
    parser.set_defaults(control=False, verbose=False, min_lease_seconds=0, trim=False)
    options = parser.parse_args()
    options.timeout = options.seconds + 400
    return options


def main():
    options = parse_options()
    options.output_directory.mkdir(parents=True)
    run_regressions.libc.prctl(run_regressions.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    CASES["peak"] = Case(run_cluster, None)
    verdict = run_regressions.run_case("peak", options)
    return check_peak(options.output_directory) or verdict != "PASS"


if __name__ == "__main__":
    sys.exit(main())
