#!/usr/bin/env python3
"""Runs many kinds of calls on a few shared files while nodes fail. See README.md."""

import argparse
import json
import os
import pathlib
import random
import shutil
import sys
import threading
import time

from run_peak import DIRECTORY, PeakRun, run_regressions  # isort: skip
from case_cluster import detach_mount
from check_contention import check_contention
from contention_client import COUNTER_SLOT, VALUES_SIZE, ContentionClient
from harness import CASES, Case, expect_equal, read_file, write_file
from run_waits import CHILD_NAMES, kill_children


class ContentionRun(PeakRun):
    def inject_fault(self, fault, node):
        if fault not in ("helper", "forced_unmount"):
            return super().inject_fault(fault, node)
        if fault == "helper":
            kill_children(self.cluster, node, CHILD_NAMES[fault])
        else:
            detach_mount(self.cluster.get_mount_point(node))
        exit_code = self.cluster.wait_for_exit(self.cluster.node_process_ids[node])
        detach_mount(self.cluster.get_mount_point(node))
        self.mount_node(node)
        return exit_code

    def start_clients(self):
        settings_path = self.output_directory / "settings.json"
        settings_path.write_text(json.dumps(self.settings, default=str))
        program = "job_client.py" if self.options.jobs else "contention_client.py"
        command = [sys.executable, "-B", DIRECTORY / program, settings_path]
        return [
            self.cluster.start_process(*command, node, slot, log_name="clients")
            for slot, node in enumerate(self.nodes * self.options.clients)
        ]

    def read_final_values(self):
        root = self.mount_node("final")
        client = ContentionClient(self.settings, "final", None)
        for client.file_index in range(self.options.files):
            client.step_start, path = (time.monotonic(), f"{root}/p/{client.file_index}/file")
            client.run_call("read", lambda path=path: read_file(path)[:VALUES_SIZE])
        self.cluster.stop_node("final")

    def run_load(self):
        self.create_cluster()
        root = self.directory / "n0/p"
        (root / "links").mkdir()
        for index in range(self.options.files):
            (root / str(index)).mkdir()
            write_file(root / f"{index}/file", bytes(VALUES_SIZE))
        client_ids = self.start_clients()
        self.end_time = time.monotonic() + self.options.seconds
        count = self.options.concurrent_faults
        threads = [
            threading.Thread(target=self.run_faults, args=[self.nodes[index::count]])
            for index in range(count)
        ]
        for thread in threads:
            thread.start()
        time.sleep(self.options.seconds)
        (self.directory / "stop").touch()
        for thread in threads:
            thread.join()
        exit_codes = {self.cluster.wait_for_exit(client_id) for client_id in client_ids}
        expect_equal(exit_codes, {0}, "the clients' exit codes")
        expect_equal(set(self.cluster.stop_nodes().values()), {0}, "the nodes' exit codes")
        if not self.options.jobs:
            self.read_final_values()
        self.cluster.run_tool("fsck", "--verify-data")


def run_cluster(cluster):
    try:
        ContentionRun(cluster).run_load()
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
    parser.add_argument("--clients", type=int, default=4, help="processes per node")
    parser.add_argument("--jobs", action="store_true", help="run job_client.py instead")
    parser.add_argument("--size", default="2G")
    parser.add_argument("--quota")
    parser.add_argument("--files", type=int, default=6)
    parser.add_argument("--weights", type=json.loads, default={}, help='as {"move_link": 0}')
    parser.add_argument("--pause", type=float, default=0, help="seconds between steps")
    parser.add_argument("--lease-seconds", type=int, default=20)
    parser.add_argument("--latency", default="100us")
    parser.add_argument("--faults", default="kill,stop,pause,evict,stall,cut")
    parser.add_argument("--concurrent-faults", type=int, default=1)
    parser.add_argument("--fault-interval", type=float, default=5, help="mean, in seconds")
    parser.add_argument("--reservations", action="store_true")
    parser.add_argument("-o", "--mount-options", default="")
    parser.set_defaults(control=False, verbose=False, min_lease_seconds=0, trim=False)
    parser.set_defaults(old_binary=None, old_nodes=0, jitter=None, isolate=False)
    parser.set_defaults(caw_rate="100000")
    options = parser.parse_args()
    if options.nodes * options.clients > COUNTER_SLOT:
        parser.error(f"--nodes times --clients exceeds {COUNTER_SLOT}")
    options.timeout = options.seconds + 200
    return options


def main():
    options = parse_options()
    options.output_directory.mkdir(parents=True)
    run_regressions.libc.prctl(run_regressions.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    CASES["contention"] = Case(run_cluster, None)
    verdict = run_regressions.run_case("contention", options)
    return check_contention(options.output_directory) or verdict != "PASS"


if __name__ == "__main__":
    sys.exit(main())
