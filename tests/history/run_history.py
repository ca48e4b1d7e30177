#!/usr/bin/env python3
"""Records a history on a local cluster while faults are injected, and checks it and the volume.

Other options go to `diskbound cluster up`, for example --reservations or --profile slow.
"""

import argparse
import contextlib
import os
import random
import re
import subprocess
import sys
import time

import faults
from checker import check_history, format_violations, get_forbidden_errors
from client import Client
from cluster import SOURCE_DIRECTORY, TIMEOUT_SECONDS, start_cluster, start_process
from history import FAULT_WORKLOAD
from recorder import create_directories, record_final_reads, run_concurrently

SKIP_EXIT_CODE = 77


def exit_if_unsupported():
    workloads = os.environ.get("HISTORY_WORKLOADS")
    min_version = {"caches": (6, 6), "contents": (6, 1)}.get(workloads)
    version = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2]))
    if min_version and (os.geteuid() != 0 or version < min_version):
        print(
            f"the {workloads} workloads need root and Linux {min_version[0]}.{min_version[1]}"
        )
        sys.exit(SKIP_EXIT_CODE)


def check_members(cluster):
    for member in [None, *range(len(cluster.mount_points))]:
        assert cluster.is_running(member), f"member {member} has exited by itself"


def record_fault(cluster, collector_address, fault, *victim):
    with contextlib.closing(
        Client(collector_address, None, FAULT_WORKLOAD, 1)
    ) as client:
        key = str(*victim) if victim else None
        client.record_invocation(
            FAULT_WORKLOAD, key, fault.__name__, [cluster.lease_period]
        )
        start_time = time.monotonic()
        fault(cluster, *victim)
        client.send_event("complete", None, time.monotonic() - start_time)


def inject_every_fault(cluster, collector_address, generator):
    """Injects each fault once, in random order, on up to half of the nodes at a time."""
    node_count = len(cluster.mount_points)
    node_faults = generator.sample(faults.NODE_FAULTS, len(faults.NODE_FAULTS))
    groups = [[(fault,)] for fault in faults.CLUSTER_FAULTS]
    while node_faults:
        victims = generator.sample(
            range(node_count), min(node_count // 2, len(node_faults))
        )
        groups.append([(node_faults.pop(), victim) for victim in victims])
    for group in generator.sample(groups, len(groups)):
        time.sleep(1)
        check_members(cluster)
        print(
            "fault:",
            *[(fault.__name__, *victim) for fault, *victim in group],
            flush=True,
        )
        run_concurrently(
            lambda call: record_fault(cluster, collector_address, *call), group
        )


def restart_nodes_repeatedly(cluster, crash_count, generator):
    for _ in range(crash_count):
        time.sleep(generator.uniform(0, 0.1))
        check_members(cluster)
        faults.restart_node(cluster, generator.randrange(len(cluster.mount_points)))


def record_history(cluster, history_path, inject_faults, fills_volume, seed):
    create_directories(cluster.mount_points[0])
    with contextlib.ExitStack() as stack:

        def start_script(name, *arguments, **options):
            command = [sys.executable, SOURCE_DIRECTORY / name, *arguments]
            return stack.enter_context(start_process(*command, **options))

        collector = start_script("collector.py", history_path, stdout=subprocess.PIPE)
        address = collector.stdout.readline().strip()
        load_arguments = [
            len(cluster.mount_points),
            *(["--fill"] if fills_volume else []),
        ]
        load_arguments += ["--seed", seed]
        recorders = [
            start_script("recorder.py", path, "load", address, index, *load_arguments)
            for index, path in enumerate(cluster.mount_points)
        ]
        try:
            inject_faults(address)
            for recorder in recorders:
                recorder.terminate()
            for recorder in recorders:
                assert recorder.wait(TIMEOUT_SECONDS) == 0, "a recorder failed"
        except BaseException:
            # A client inside a request cannot be killed while its node does not answer.
            with contextlib.suppress(AssertionError):
                cluster.stop_nodes()
            raise
        check_members(cluster)
        record_final_reads(address, cluster.mount_points, history_path)


def list_inodes(directory):
    with os.scandir(directory) as entries:
        for entry in entries:
            yield entry.inode()
            if entry.is_dir(follow_symlinks=False):
                yield from list_inodes(entry)


def check_space(cluster):
    """fsck also proves single ownership and that the usage counters are exact."""
    inode_count = len(set(list_inodes(cluster.mount_points[0])))
    cluster.stop_nodes()
    report = cluster.check_volume()
    assert report["used_inode_count"] == inode_count, (inode_count, report)
    assert report["quarantined_block_count"] == report["window_block_count"] == 0, (
        report
    )
    print(f"fsck: clean, {inode_count} inodes, nothing in quarantine")


@contextlib.contextmanager
def add_seed_to_errors(seed):
    """CI shows only the last lines of a failed test."""
    try:
        yield
    except Exception as error:
        error.add_note(f"seed: {seed}")
        raise


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--lease-seconds", type=int, default=2)
    parser.add_argument(
        "--repeats", type=int, default=1, help="times that each fault is injected"
    )
    parser.add_argument(
        "--crashes", type=int, default=0, help="additional node restarts"
    )
    parser.add_argument(
        "--final-seconds", type=float, default=2, help="load after the last fault"
    )
    parser.add_argument(
        "--fill", action="store_true", help="fill the volume; use a small --size"
    )
    parser.add_argument(
        "--seed",
        type=int,
        default=random.getrandbits(32),
        help="of the faults and the clients",
    )
    options, cluster_arguments = parser.parse_known_args()
    exit_if_unsupported()
    print("seed:", options.seed, flush=True)
    random.seed(options.seed)
    # Concurrent faults draw from the global generator in any order, so the schedule has its own.
    generator = random.Random(random.getrandbits(64))

    # Without a limit, no call would time out in an outage.
    cluster_arguments += ["-o", f"io_timeout={2 * options.lease_seconds}s"]
    with (
        add_seed_to_errors(options.seed),
        start_cluster(
            options.nodes, options.lease_seconds, *cluster_arguments
        ) as cluster,
    ):

        def inject_faults(collector_address):
            for _ in range(options.repeats):
                inject_every_fault(cluster, collector_address, generator)
            restart_nodes_repeatedly(cluster, options.crashes, generator)
            time.sleep(options.final_seconds)

        history_path = cluster.directory / "history.jsonl"
        record_history(cluster, history_path, inject_faults, options.fill, options.seed)
        forbidden_errors = get_forbidden_errors(
            options.repeats + options.crashes > 0, options.fill
        )
        violations = check_history(history_path, forbidden_errors)
        check_space(cluster)
        assert not violations, format_violations(history_path, violations)


if __name__ == "__main__":
    main()
