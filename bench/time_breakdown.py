#!/usr/bin/env python3
"""Shows where the time of a publish goes, in the loads of bench/tile-life on the modest profile.

Requires root, 32 cores and 64 GB of memory. Exits with 1 after a wrong answer or a failed fsck.
"""

import argparse
import json
import random
import statistics
import subprocess
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

# The nodes create the directories during the first seconds.
WARMUP_SECONDS = 3
WINDOW_SECONDS = 8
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
class Counters:
    time: float
    # For each group of threads: the seconds on a CPU, and those in a run queue.
    schedules: dict[str, tuple[float, float]]
    # For each node: the count and total seconds of each kind of request and command.
    nodes: list[dict[str, tuple[int, float]]]
    # The first line of /proc/stat.
    ticks: list[int]


def list_threads(pid: int) -> list[Path]:
    """In the order of their creation."""
    return list(Path(f"/proc/{pid}/task").iterdir())


def read_schedule(threads: list[Path]) -> tuple[float, float]:
    rows = [(thread / "schedstat").read_text().split() for thread in threads]
    return sum(int(row[0]) for row in rows) / 1e9, sum(int(row[1]) for row in rows) / 1e9


def read_node_counters(binary: Path, mount: Path) -> dict[str, tuple[int, float]]:
    rows = json.loads(subprocess.check_output([binary, "stats", "--json", mount]))
    return {
        f"{row['layer']} {row['kind']}": (row["count"], row["count"] * row["mean_seconds"])
        for row in rows
    }


def read_counters(binary: Path, mounts: list[Path], groups: dict[str, list[Path]]) -> Counters:
    with ThreadPoolExecutor(len(mounts)) as executor:
        nodes = list(executor.map(lambda mount: read_node_counters(binary, mount), mounts))
    return Counters(
        time.monotonic(),
        {name: read_schedule(threads) for name, threads in groups.items()},
        nodes,
        [int(word) for word in Path("/proc/stat").read_text().split()[1:9]],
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


def sample_threads(threads: list[Path]) -> Counter[str]:
    states: Counter[str] = Counter()
    deadline = time.monotonic() + WINDOW_SECONDS
    while time.monotonic() < deadline:
        states.update(map(classify_thread, random.choices(threads, k=8)))
        time.sleep(SAMPLE_PERIOD_SECONDS)
    return states


def print_breakdown(
    start: Counters, stop: Counters, states: Counter[str], groups: dict[str, list[Path]]
) -> None:
    seconds = stop.time - start.time
    counts: dict[str, list[int]] = {}
    durations: dict[str, float] = {}
    for before, after in zip(start.nodes, stop.nodes, strict=True):
        for kind, (count, duration) in after.items():
            old_count, old_duration = before.get(kind, (0, 0.0))
            counts.setdefault(kind, []).append(count - old_count)
            durations[kind] = durations.get(kind, 0) + duration - old_duration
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
        f"10th percentile {renames[len(renames) // 10]}, least {renames[0]}; "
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


def measure_load(binary: Path, directory: Path, part: str) -> None:
    thread_count, options = PARTS[part]
    mounts = sorted((directory / "mnt").iterdir())
    options += f" --threads {thread_count} --duration {WARMUP_SECONDS + WINDOW_SECONDS + 3}s"
    options += " --quiet --json --depth 6 --uid 65534"
    command = [str(binary), "bench", "publish", "--cluster", str(directory), *options.split()]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as load:
        time.sleep(WARMUP_SECONDS)
        # The load generator starts the publishers of tiles before its other threads.
        threads = list_threads(load.pid)[1:]
        publisher_count = thread_count * len(mounts)
        groups = {"publishers": threads[:publisher_count], "other load": threads[publisher_count:]}
        for name, pattern in (("nodes", "node-*.pid"), ("disk server", "disk-server.pid")):
            pids = [int(path.read_text()) for path in (directory / "run").glob(pattern)]
            groups[name] = [thread for pid in pids for thread in list_threads(pid)]
        start = read_counters(binary, mounts, groups)
        states = sample_threads(groups["publishers"])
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
