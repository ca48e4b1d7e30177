#!/usr/bin/env python3
"""Runs publishers, a job queue and SQLite on three nodes beside faults. See README.md."""

import collections
import contextlib
import json
import os
import pathlib
import random
import signal
import sqlite3
import sys
import time

sys.dont_write_bytecode = True
TESTS_DIRECTORY = pathlib.Path(__file__).resolve().parents[2]
sys.path += [str(TESTS_DIRECTORY / name) for name in ("regression", "coherence")]

import run_regressions
from client_workers import GROUP_ID, run_worker
from cutting_proxy import CuttingProxy
from harness import CASES, Case, expect_equal
from record_checker import Fault, check_errors, list_violations
from snapshot_commands import expect_clean_volume

NODE_NAMES = ("a", "b", "c")
WORKER_KINDS = ("library", "tmpfile", "reader", "queue", "sqlite")
FAULT_NAMES = "cut,cut,kill,stop,pause,evict,stall,hold,drop,server"
LEASE_SECONDS = 4


def get_node_names(variable):
    return os.environ.get(variable, " ".join(NODE_NAMES)).split()


class FaultyCluster:
    def __init__(self, cluster):
        self.cluster = cluster
        cluster.start_server(size="8G", is_persistent=True)
        cluster.lease_seconds = max(LEASE_SECONDS, cluster.options.min_lease_seconds)
        cluster.run_tool("mkfs", "--lease-period", f"{cluster.lease_seconds}s")
        self.proxies = {name: CuttingProxy(cluster.device) for name in NODE_NAMES}
        for name in NODE_NAMES:
            self.mount_node(name)

    def mount_node(self, name):
        device, self.cluster.device = self.cluster.device, self.proxies[name].device
        self.cluster.mount_node(name)
        self.cluster.device = device

    def inject_fault(self, fault, name):
        cluster = self.cluster
        seconds = random.uniform(0.2, 1.5 * cluster.lease_seconds)
        if fault == "cut":
            self.proxies[name].max_delay_seconds = random.choice([0.01, 1, 8])
            self.proxies[name].cut_probability = random.choice([0.002, 0.02])
            time.sleep(seconds)
            self.proxies[name].cut_probability = 0
        elif fault in ("kill", "stop"):
            cluster.stop_node(name, signal.SIGKILL if fault == "kill" else signal.SIGTERM)
            self.mount_node(name)
        elif fault == "pause":
            cluster.signal_node(name, signal.SIGSTOP)
            time.sleep(seconds)
            cluster.signal_node(name, signal.SIGCONT)
        elif fault == "evict":
            cluster.run_tool("evict", name, check=False)
        elif fault == "server":
            os.kill(cluster.server_process_id, signal.SIGKILL)
            cluster.wait_for_exit(cluster.server_process_id)
            time.sleep(seconds / 2)
            cluster.start_server(size="8G", is_persistent=True)
        else:
            effects = {"stall": ["--stall"], "hold": ["--hold", "--count", 3]}
            effect = effects.get(fault, ["--drop-reply", "--count", 3])
            kind = random.choice(["read", "write", "caw", "write,caw"])
            cluster.inject_fault("--initiator", name, "--kind", kind, *effect)
            time.sleep(seconds)
            cluster.clear_faults()
            cluster.inject_fault("--release", "--order", "random")


def inject_faults(faulty_cluster, clients):
    """Returns the faults, when the workers in `clients` have stopped."""
    cluster = faulty_cluster.cluster
    deadline = time.monotonic() + float(os.environ.get("LOAD_SECONDS", "60"))
    faults = []
    while time.monotonic() < deadline:
        time.sleep(random.uniform(0.3, 1.5))
        if not cluster.is_control:
            fault = random.choice(os.environ.get("LOAD_FAULTS", FAULT_NAMES).split(","))
            name, start_time = (
                random.choice(get_node_names("LOAD_FAULTY_NODES")),
                time.monotonic(),
            )
            faulty_cluster.inject_fault(fault, name)
            faults.append(Fault(fault, name, start_time, time.monotonic()))
    # Calls of the workers that follow a late command can reveal its effect.
    time.sleep(2 * cluster.lease_seconds)
    pathlib.Path(cluster.directory, "stop").touch()
    expect_equal({client.receive_outcome() for client in clients}, {"ok"}, "the workers' outcomes")
    print("faults:", dict(collections.Counter(fault.kind for fault in faults)))
    return faults


def create_directories(directory):
    for name in ("unique", "replaced", "contested", "staging", "pending", "running"):
        os.makedirs(f"{directory}/{name}")
    with contextlib.closing(sqlite3.connect(f"{directory}/database")) as database:
        database.execute("CREATE TABLE tokens (token TEXT PRIMARY KEY, count, padding)")
    for path in (directory, *pathlib.Path(directory).iterdir()):
        os.chown(path, 0, GROUP_ID)
        os.chmod(path, 0o775)


def print_counts(calls):
    counts = collections.defaultdict(collections.Counter)
    for call in calls:
        counts[call["kind"]]["ok" if "-" in call["outcome"] else call["outcome"]] += 1
    for kind, outcomes in sorted(counts.items()):
        print(kind, dict(outcomes))
    print("longest call:", max(calls, key=lambda call: call["end"] - call["start"]))


def run_load(cluster):
    faulty_cluster = FaultyCluster(cluster)
    directory = f"{cluster.get_mount_point(NODE_NAMES[0])}/load"
    create_directories(directory)
    clients = []
    for name in NODE_NAMES:
        for kind in WORKER_KINDS:
            clients.append(cluster.start_client())
            clients[-1].start_call(run_worker, cluster.binary, cluster.directory, name, kind)
    faults = inject_faults(faulty_cluster, clients)
    logs = pathlib.Path(cluster.directory).glob("*.jsonl")
    calls = [json.loads(line) for log in logs for line in log.read_text().splitlines()]
    print_counts(calls)
    cluster.stop_nodes()
    violations = list_violations(calls, f"{cluster.mount_node('checker')}/load")
    if "io_timeout" not in cluster.options.mount_options:
        violations += check_errors(calls, faults, cluster.lease_seconds)
    for violation in violations[:10]:
        print(violation)
    expect_equal(len(violations), 0, "the number of violations")
    expect_clean_volume(cluster)


def run_case(function):
    CASES["clients.load"] = Case(function, None)
    sys.argv += ["--case", "clients.load"]
    sys.exit(run_regressions.main())


if __name__ == "__main__":
    run_case(run_load)
