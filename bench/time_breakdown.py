#!/usr/bin/env python3
"""Shows where the time of a publish goes, in the loads of bench/tile-life on the modest profile.

Requires root, 32 cores and 64 GB of memory. Exits with 1 after a wrong answer or a failed fsck.
"""

import argparse
import json
import os
import random
import statistics
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

# The nodes create the directories during the first seconds.
WARMUP_SECONDS = 3
WINDOW_SECONDS = 8
# The load must outlast the second reading of the counters.
DURATION_SECONDS = 15
SAMPLE_PERIOD_SECONDS = 0.001
# x86-64 numbers.
SYSTEM_CALL_NAMES = {"257": "create", "1": "write", "18": "write", "74": "fsync", "264": "rename"}


def get_life_options(rate: int) -> str:
    return (
        f"--rate {rate} --read-back concurrent --retain {rate * 5 * 32768} --delete-sample 0 "
        "--ingest-rate 3G --scene-sample 1 --scratch-rate 50"
    )


# The threads per node, and further options of `bench publish`.
PARTS = {
    "lab": (4, get_life_options(556)),
    "target": (6, get_life_options(3000)),
    "peak": (16, ""),
    "peak-crowded": (64, ""),
}


@dataclass
class NodeCounters:
    time: float
    # The count and total seconds of each kind of request and command.
    kinds: dict[str, tuple[int, float]]


@dataclass
class Counters:
    time: float
    # For each group of threads: the seconds on a CPU, and those in a run queue.
    schedules: dict[str, tuple[float, float]]
    # The first line of /proc/stat.
    ticks: list[int]
    nodes: list[NodeCounters]


def list_threads(pid: int) -> list[Path]:
    """In the order of their creation."""
    return list(Path(f"/proc/{pid}/task").iterdir())


def read_schedule(threads: list[Path]) -> tuple[float, float]:
    rows = [(thread / "schedstat").read_text().split() for thread in threads]
    return sum(int(row[0]) for row in rows) / 1e9, sum(int(row[1]) for row in rows) / 1e9


def read_node_counters(binary: Path, mount: Path) -> NodeCounters:
    rows = json.loads(subprocess.check_output([binary, "stats", "--json", mount]))
    kinds = {
        f"{row['layer']} {row['kind']}": (row["count"], row["count"] * row["mean_seconds"])
        for row in rows
    }
    return NodeCounters(time.monotonic(), kinds)


def read_counters(binary: Path, mounts: list[Path], groups: dict[str, list[Path]]) -> Counters:
    with ThreadPoolExecutor(8) as executor:
        return Counters(
            time.monotonic(),
            {name: read_schedule(threads) for name, threads in groups.items()},
            [int(word) for word in Path("/proc/stat").read_text().split()[1:9]],
            list(executor.map(lambda mount: read_node_counters(binary, mount), mounts)),
        )


def classify_thread(thread: Path) -> str:
    function = (thread / "wchan").read_text()
    number = (thread / "syscall").read_text().split()[0]
    if function == "0" or number == "running":
        return "runnable"
    if "nanosleep" in function or "futex" in function:
        return "idle"
    call = SYSTEM_CALL_NAMES.get(number, "other")
    return f"{call} {'in node' if 'request_wait' in function else 'kernel lock'}"


def sample_threads(threads: list[Path], deadline: float) -> Counter[str]:
    states: Counter[str] = Counter()
    while time.monotonic() < deadline:
        states.update(map(classify_thread, random.choices(threads, k=8)))
        time.sleep(SAMPLE_PERIOD_SECONDS)
    return states


def print_breakdown(
    start: Counters, stop: Counters, states: Counter[str], groups: dict[str, list[Path]]
) -> None:
    seconds = stop.time - start.time
    counts: dict[str, list[float]] = {}
    durations: dict[str, float] = {}
    for before, after in zip(start.nodes, stop.nodes, strict=True):
        scale = seconds / (after.time - before.time)
        for kind, (count, duration) in after.kinds.items():
            old_count, old_duration = before.kinds.get(kind, (0, 0.0))
            counts.setdefault(kind, []).append((count - old_count) * scale)
            durations[kind] = durations.get(kind, 0) + (duration - old_duration) * scale
    # The scenes and scratch files are among the renames.
    renames = sorted(counts["fuse rename"])
    file_count = sum(renames)

    sample_ms = 1000 * seconds * len(groups["publishers"]) / states.total() / file_count
    del states["idle"]
    waits = ", ".join(f"{name} {count * sample_ms:.1f}" for name, count in sorted(states.items()))
    print(f" publisher ms/file {states.total() * sample_ms:.1f}: {waits}")
    schedules = ", ".join(
        f"{name} {(running - start.schedules[name][0]) / file_count * 1000:.2f}"
        f"+{(queued - start.schedules[name][1]) / file_count * 1000:.2f}"
        for name, (running, queued) in stop.schedules.items()
    )
    print(f" CPU+run queue ms/file: {schedules}")
    for layer in ("fuse ", "lun "):
        kinds = ", ".join(
            f"{kind.removeprefix(layer)} {sum(values) / file_count:.1f}"
            f"x{durations[kind] / sum(values) * 1000:.2f}"
            for kind, values in counts.items()
            if kind.startswith(layer) and sum(values) > file_count / 2
        )
        print(f" {layer}count x ms: {kinds}")
    ticks = [after - before for before, after in zip(start.ticks, stop.ticks, strict=True)]
    print(
        f" files per node: median {statistics.median(renames):.0f}, "
        f"10th percentile {renames[len(renames) // 10]:.0f}, least {renames[0]:.0f}; "
        f"idle {(ticks[3] + ticks[4]) / sum(ticks):.0%}, steal {ticks[7] / sum(ticks):.0%}"
    )


def print_report(part: str, phase: dict[str, Any]) -> None:
    latency = phase["tiles"]["latency_ms"]
    print(
        f"{part}: {phase['tiles']['per_second']:.0f} tiles/s, "
        f"p50 {latency['p50']:.0f} p99 {latency['p99']:.0f} ms, "
        f"{phase.get('scenes', {}).get('bytes_per_second', 0) / 1e9:.2f} GB/s; "
        f"link {phase['lun']['bandwidth_busy_percent']:.0f}%, "
        f"CAW unit {phase['lun']['caw_busy_percent']:.0f}%"
    )


@contextmanager
def raise_priority() -> Iterator[None]:
    """Keeps the load from delaying the samples."""
    os.nice(-10)
    try:
        yield
    finally:
        os.nice(10)


def measure_load(binary: Path, directory: Path, part: str) -> None:
    thread_count, options = PARTS[part]
    mounts = sorted((directory / "mnt").iterdir())
    options += f" --threads {thread_count} --duration {DURATION_SECONDS}s"
    options += " --quiet --json --depth 6 --uid 65534"
    command = [str(binary), "bench", "publish", "--cluster", str(directory), *options.split()]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as load, raise_priority():
        time.sleep(WARMUP_SECONDS)
        # The load generator starts the publishers of tiles before its other threads.
        groups = {"publishers": list_threads(load.pid)[1 : 1 + thread_count * len(mounts)]}
        node_pids = [int(path.read_text()) for path in (directory / "run").glob("node-*.pid")]
        groups["event loops"] = [list_threads(pid)[0] for pid in node_pids]
        groups["disk server"] = list_threads(int((directory / "run/disk-server.pid").read_text()))
        start = read_counters(binary, mounts, groups)
        states = sample_threads(groups["publishers"], start.time + WINDOW_SECONDS)
        stop = read_counters(binary, mounts, groups)
        report = load.communicate()[0]
    if load.returncode != 0:
        raise subprocess.CalledProcessError(load.returncode, command)
    print_report(part, json.loads(report)["phases"]["publish"])
    print_breakdown(start, stop, states, groups)


def run_part(binary: Path, part: str, node_count: int, size: str) -> None:
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        directory.chmod(0o711)

        def control_cluster(options: str) -> None:
            subprocess.check_output([binary, "cluster", *options.split(), "--directory", directory])

        control_cluster(
            f"up --nodes {node_count} --profile modest --memory --size {size} --preallocate {size}"
        )
        try:
            measure_load(binary, directory, part)
            control_cluster("down --keep-disk-server --strict")
            device = (directory / "device").read_text().strip()
            subprocess.check_output([binary, "fsck", device], stderr=subprocess.STDOUT)
        finally:
            control_cluster("down")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--parts", nargs="+", choices=PARTS, default=list(PARTS))
    parser.add_argument("--nodes", type=int, default=64)
    parser.add_argument("--size", default="48G", help="of the LUN")
    arguments = parser.parse_args()
    for part in arguments.parts:
        run_part(arguments.binary.resolve(), part, arguments.nodes, arguments.size)


if __name__ == "__main__":
    main()
