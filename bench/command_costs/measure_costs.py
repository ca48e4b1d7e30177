#!/usr/bin/env python3
"""Prints the round trips and LUN commands per operation of ordinary access patterns.

Each cell has one figure per BINARY. Requires root.
"""

import argparse
import itertools
import json
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from access_patterns import NODE_COUNT, OPERATION_COUNT, PATTERNS, Operation

# Long enough for CPU time to be a small part of an operation's latency.
LATENCY_SECONDS = 0.02
IDLE_SECONDS = 3
USER_ID = 65534
COMMAND_KINDS = ("reads", "writes", "caws")


@contextmanager
def start_cluster(binary: Path) -> Iterator[Path]:
    with tempfile.TemporaryDirectory() as directory:
        os.chmod(directory, 0o755)
        cluster = Path(directory) / "cluster"
        options = f"--nodes {NODE_COUNT} --memory --size 8G --latency {LATENCY_SECONDS}s".split()
        subprocess.check_output([binary, "cluster", "up", "--directory", cluster, *options])
        try:
            yield cluster
        finally:
            subprocess.check_output([binary, "cluster", "down", "--strict", "--directory", cluster])


@contextmanager
def use_effective_user(user_id: int) -> Iterator[None]:
    previous_user_id = os.geteuid()
    os.seteuid(user_id)
    try:
        yield
    finally:
        os.seteuid(previous_user_id)


def read_counters(binary: Path, cluster: Path) -> dict[str, float]:
    with use_effective_user(0):
        device = (cluster / "device").read_text().strip()
        output = subprocess.check_output([binary, "fault", device, "--counters", "--json"])
    initiators = json.loads(output)["initiators"].values()
    counters = {kind: sum(initiator[kind] for initiator in initiators) for kind in COMMAND_KINDS}
    return counters | {"time": time.monotonic()}


def time_operation(operation: Operation, index: int) -> float:
    start_time = time.monotonic()
    operation(index)
    return time.monotonic() - start_time


def measure_pattern(name: str, binary: Path) -> list[float]:
    """Returns the median round trips, and all nodes' commands beyond their idle rate."""
    with start_cluster(binary) as cluster:
        nodes = [cluster / f"mnt/{index}/a/b/c/d/e/f" for index in range(NODE_COUNT)]
        nodes[0].mkdir(parents=True)
        os.chown(nodes[0], USER_ID, USER_ID)
        with use_effective_user(USER_ID), PATTERNS[name](nodes) as operation:
            # Lets the preparation's background commands end.
            time.sleep(IDLE_SECONDS)
            idle = read_counters(binary, cluster)
            time.sleep(IDLE_SECONDS)
            start = read_counters(binary, cluster)
            latencies = [time_operation(operation, index) for index in range(OPERATION_COUNT)]
            end = read_counters(binary, cluster)
    idle_factor = (end["time"] - start["time"]) / (start["time"] - idle["time"])
    return [statistics.median(latencies) / LATENCY_SECONDS] + [
        (end[kind] - start[kind] - (start[kind] - idle[kind]) * idle_factor) / OPERATION_COUNT
        for kind in COMMAND_KINDS
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", metavar="BINARY", nargs="+", type=Path)
    parser.add_argument("--pattern", action="append", choices=PATTERNS, help="default: all")
    parser.add_argument("--jobs", type=int, default=4, help="clusters that run at a time")
    options = parser.parse_args()
    names = options.pattern or PATTERNS
    binaries = [binary.resolve(strict=True) for binary in options.binaries]
    print("| pattern | round trips | reads | writes | CAWs |\n" + "| --- " * 5 + "|")
    with ProcessPoolExecutor(options.jobs) as executor:
        results = executor.map(measure_pattern, *zip(*itertools.product(names, binaries)))
        for name in names:
            columns = zip(*itertools.islice(results, len(binaries)))
            cells = ["; ".join(f"{value:z.1f}" for value in column) for column in columns]
            print("|", " | ".join([name, *cells]), "|", flush=True)


if __name__ == "__main__":
    main()
