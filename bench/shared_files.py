#!/usr/bin/env python3
"""Measures files that several nodes have open, on the modest profile, and verifies their contents.

Requires root. Each line has one load on one BINARY.
"""

import argparse
import fcntl
import json
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from functools import partial
from itertools import count
from pathlib import Path

RUN_SECONDS = 4
PIECE_SIZE = 64 << 10
PART_SIZE = 1 << 32


@dataclass
class Cluster:
    binary: Path
    directory: Path
    # One file, as each node names it.
    paths: list[Path]

    def count_caws(self) -> int:
        device = (self.directory / "device").read_text().strip()
        output = subprocess.check_output([self.binary, "fault", device, "--counters", "--json"])
        return int(json.loads(output)["total"]["caws"])


@contextmanager
def start_cluster(binary: Path, node_count: int, mount_options: str) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as parent:
        directory = Path(parent) / "cluster"
        options = f"--nodes {node_count} --memory --size 100G --profile modest".split()
        options += ["--mount-options", mount_options] if mount_options else []
        subprocess.check_output([binary, "cluster", "up", "--directory", directory, *options])
        try:
            paths = [directory / f"mnt/{index}/file" for index in range(node_count)]
            paths[0].touch()
            yield Cluster(binary, directory, paths)
        finally:
            subprocess.check_output([binary, "cluster", "down", "--directory", directory])


def count_steps(step: Callable[[int], object]) -> int:
    """Calls `step` with 0, 1 and so on for RUN_SECONDS."""
    deadline = time.monotonic() + RUN_SECONDS
    for index in count():
        if time.monotonic() >= deadline:
            return index
        step(index)
    raise AssertionError


def make_record(index: int, size: int) -> bytes:
    return (b"%019d\n" % index).ljust(size, b"x")


def verify_records(path: Path, offset: int, record_count: int, size: int) -> None:
    with path.open("rb") as file:
        file.seek(offset)
        for index in range(record_count):
            if file.read(size) != make_record(index, size):
                raise RuntimeError(f"{path}: record {index} after offset {offset} is wrong")


def measure_writer(record_size: int, flags: int, follower: str, cluster: Cluster) -> str:
    with ExitStack() as stack:
        if follower == "idle":
            stack.enter_context(cluster.paths[1].open("rb"))
        elif follower == "idle_nodes":
            for path in cluster.paths[1:]:
                stack.enter_context(path.open("rb"))
        elif follower == "tail":
            tail = subprocess.Popen(["tail", "-f", cluster.paths[1]], stdout=subprocess.DEVNULL)
            stack.enter_context(tail)
            stack.callback(tail.terminate)
            time.sleep(0.5)
        descriptor = os.open(cluster.paths[0], os.O_WRONLY | os.O_APPEND | flags)
        with open(descriptor, "ab", buffering=0) as file:
            start_time = time.monotonic()
            record_count = count_steps(lambda index: file.write(make_record(index, record_size)))
            os.fsync(file)
            rate = record_count / (time.monotonic() - start_time)
    verify_records(cluster.paths[1], 0, record_count, record_size)
    return f"{rate:.0f} writes/s, {rate * record_size / 1e6:.1f} MB/s"


def measure_shared_log(cluster: Cluster) -> str:
    """All nodes have the log open, and take turns to append ten lines a second."""
    line_count, warmup_count, line_size = 50, 5, 100
    durations = []
    with ExitStack() as stack:
        files = [stack.enter_context(path.open("ab", buffering=0)) for path in cluster.paths]
        time.sleep(2)
        idle_count = cluster.count_caws()
        time.sleep(RUN_SECONDS)
        idle_rate = (cluster.count_caws() - idle_count) / RUN_SECONDS
        for index in range(warmup_count + line_count):
            if index == warmup_count:
                start_count, start_time = cluster.count_caws(), time.monotonic()
            file, write_time = files[index // 10 % len(files)], time.monotonic()
            file.write(make_record(index, line_size))
            durations.append(time.monotonic() - write_time)
            if file.tell() != (index + 1) * line_size:
                raise RuntimeError(f"the position after line {index} is {file.tell()}")
            time.sleep(0.1)
        caw_count = cluster.count_caws() - start_count - idle_rate * (time.monotonic() - start_time)
    verify_records(cluster.paths[-1], 0, warmup_count + line_count, line_size)
    median = statistics.median(durations[warmup_count:])
    return f"{caw_count / line_count:.1f} CAWs per line, median {median * 1e3:.0f} ms"


def increment_counter(descriptor: int) -> None:
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    os.pwrite(descriptor, b"%020d" % (int(os.pread(descriptor, 20, 0)) + 1), 0)


def run_counter_client(keeps_open: bool, path: Path) -> int:
    def increment_with_open(_: int) -> None:
        with path.open("r+b", buffering=0) as file:
            increment_counter(file.fileno())

    def increment_with_unlock(_: int) -> None:
        increment_counter(open_file.fileno())
        fcntl.flock(open_file, fcntl.LOCK_UN)

    if not keeps_open:
        return count_steps(increment_with_open)
    with path.open("r+b", buffering=0) as open_file:
        return count_steps(increment_with_unlock)


def measure_counter(keeps_open: bool, cluster: Cluster) -> str:
    cluster.paths[0].write_bytes(b"%020d" % 0)
    start_count, start_time = cluster.count_caws(), time.monotonic()
    with ProcessPoolExecutor(len(cluster.paths)) as pool:
        total = sum(pool.map(partial(run_counter_client, keeps_open), cluster.paths))
    rate = total / (time.monotonic() - start_time)
    if (value := int(cluster.paths[0].read_bytes())) != total:
        raise RuntimeError(f"the counter is {value} after {total} increments")
    return f"{rate:.0f} increments/s, {(cluster.count_caws() - start_count) / total:.1f} CAWs each"


def write_part(delay_seconds: float, path: Path, offset: int) -> int:
    def write_piece(index: int) -> None:
        os.pwrite(file.fileno(), make_record(index, PIECE_SIZE), offset + index * PIECE_SIZE)
        time.sleep(delay_seconds)

    with path.open("r+b", buffering=0) as file:
        piece_count = count_steps(write_piece)
        os.fsync(file)
    return piece_count


def measure_mosaic(delay_seconds: float, cluster: Cluster) -> str:
    offsets = range(0, len(cluster.paths) * PART_SIZE, PART_SIZE)
    os.truncate(cluster.paths[0], offsets.stop)
    start_time = time.monotonic()
    with ProcessPoolExecutor(len(cluster.paths)) as pool:
        piece_counts = list(pool.map(partial(write_part, delay_seconds), cluster.paths, offsets))
    rate = sum(piece_counts) * PIECE_SIZE / 1e6 / (time.monotonic() - start_time)
    for offset, piece_count in zip(offsets, piece_counts, strict=True):
        verify_records(cluster.paths[0], offset, piece_count, PIECE_SIZE)
    return f"{rate:.1f} MB/s, {min(piece_counts)} to {max(piece_counts)} pieces per node"


# The number of nodes, and the measurement.
LOADS: dict[str, tuple[int, Callable[[Cluster], str]]] = {
    **{
        f"{writer}_beside_{follower}": (2, partial(measure_writer, record_size, flags, follower))
        for writer, record_size, flags in (
            ("ingest", 128 << 10, 0),
            ("large_ingest", 16 << 20, 0),
            ("log", 100, 0),
            ("synced_log", 100, os.O_DSYNC),
        )
        for follower in ("nothing", "idle", "tail")
    },
    "log_beside_idle_nodes": (16, partial(measure_writer, 100, 0, "idle_nodes")),
    "shared_log": (64, measure_shared_log),
    "counter": (8, partial(measure_counter, True)),
    "counter_with_open": (8, partial(measure_counter, False)),
    "mosaic": (16, partial(measure_mosaic, 0)),
    # Each node computes 20 MB/s while it does not write.
    "computed_mosaic": (16, partial(measure_mosaic, PIECE_SIZE / 20e6)),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", nargs="+", type=Path, metavar="BINARY")
    parser.add_argument("--loads", nargs="+", choices=LOADS, default=LOADS, metavar="LOAD")
    parser.add_argument("-o", "--mount-options", default="", help="such as size_suspension=on")
    arguments = parser.parse_args()
    for name in arguments.loads:
        node_count, measure_load = LOADS[name]
        for binary in arguments.binaries:
            with start_cluster(binary, node_count, arguments.mount_options) as cluster:
                print(f"{name:22} {binary}: {measure_load(cluster)}", flush=True)


if __name__ == "__main__":
    main()
