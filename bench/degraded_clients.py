#!/usr/bin/env python3
"""The clients of bench/degraded. Each measurement prints its figures as a JSON object."""

import argparse
import collections
import concurrent.futures
import dataclasses
import errno
import functools
import json
import os
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

Report = dict[str, float]
Operation = Callable[[], object]
RECORD_SIZE = 100


@dataclasses.dataclass
class Cluster:
    binary: str
    directory: Path

    def list_mount_points(self) -> list[Path]:
        return sorted((self.directory / "mnt").iterdir(), key=lambda path: int(path.name))

    def run_diskbound(self, *arguments: str) -> None:
        subprocess.run([self.binary, *arguments], check=True, capture_output=True)

    def run_on_device(self, command: str, *arguments: str) -> None:
        self.run_diskbound(command, (self.directory / "device").read_text().strip(), *arguments)

    def control_node(self, action: str) -> None:
        self.run_diskbound("cluster", action, "--directory", str(self.directory), "--node", "0")


@dataclasses.dataclass
class LoopResult:
    success_count: int = 0
    error_count: int = 0
    max_seconds: float = 0


def repeat_operation(duration: float, operation: Operation) -> LoopResult:
    result = LoopResult()
    end_time = time.monotonic() + duration
    while (start_time := time.monotonic()) < end_time:
        try:
            operation()
            result.success_count += 1
        except OSError as error:
            if error.errno not in (errno.ETIMEDOUT, errno.EIO):
                raise
            result.error_count += 1
        result.max_seconds = max(result.max_seconds, time.monotonic() - start_time)
    return result


def run_loops(duration: float, operations: list[Operation]) -> list[LoopResult]:
    with concurrent.futures.ProcessPoolExecutor(len(operations)) as executor:
        return list(executor.map(functools.partial(repeat_operation, duration), operations))


def publish_tile(temporary_directory: Path, target_directory: Path) -> None:
    name = os.urandom(8).hex()
    with open(temporary_directory / f"{name}.tmp", "xb", buffering=0) as file:
        os.write(file.fileno(), os.urandom(5000))
        os.fsync(file)
    os.rename(temporary_directory / f"{name}.tmp", target_directory / name)


def create_and_unlink(directory: Path) -> None:
    path = directory / os.urandom(8).hex()
    os.mknod(path)
    os.unlink(path)


def append_record(path: Path, node_index: int) -> None:
    with open(path, "ab", buffering=0) as file:
        os.write(file.fileno(), node_index.to_bytes(RECORD_SIZE))


def write_without_sync(path: Path) -> None:
    os.write(os.open(path, os.O_CREAT | os.O_WRONLY), bytes(5000))


def measure_dead_writer(cluster: Cluster) -> Report:
    """Node 1 publishes tiles while it also renames a dirty file of node 0, which is dead."""
    victim, peer = cluster.list_mount_points()[:2]
    for name in ("staging", "products", "other"):
        (peer / name).mkdir()
    with concurrent.futures.ProcessPoolExecutor(1) as executor:
        executor.submit(write_without_sync, victim / "staging/dirty").result()
        cluster.control_node("kill")
        rename = executor.submit(
            os.rename, peer / "staging/dirty", peer / "products/dirty"
        )
        directories = [("staging", "products"), ("other", "."), ("other", "other")]
        results = run_loops(
            20,
            [
                functools.partial(publish_tile, peer / source, peer / target)
                for source, target in directories
            ],
        )
        error = rename.exception()
    cluster.control_node("restart")
    if not isinstance(error, OSError) or error.errno != errno.EIO:
        raise RuntimeError(
            f"expected EIO from the rename of the dirty file, got {error}; {results}"
        )
    return {
        "max_seconds": max(result.max_seconds for result in results),
        "error_count": sum(result.error_count for result in results),
    }


def measure_slow_node(cluster: Cluster) -> Report:
    """Node 0 has 100 ms of latency, and works in one directory alone and then beside the others."""
    cluster.run_on_device("fault", "--initiator", "node-0", "--latency", "100ms")
    mount_points = cluster.list_mount_points()
    workloads: dict[str, list[Operation]] = {
        "create": [functools.partial(create_and_unlink, path) for path in mount_points],
        "publish": [functools.partial(publish_tile, path, path) for path in mount_points],
    }
    report: Report = {"error_count": 0}
    for name, operations in workloads.items():
        report[f"{name}_alone"] = run_loops(40, operations[:1])[0].success_count
        results = run_loops(40, operations)
        report[f"{name}_contended"] = results[0].success_count
        report[f"{name}_by_fast_nodes"] = sum(result.success_count for result in results[1:])
        report["error_count"] += sum(result.error_count for result in results)
    cluster.run_on_device("fault", "--clear")
    return report


def measure_appenders(cluster: Cluster) -> Report:
    """Every node appends to one file, which must then hold each acknowledged record."""
    paths = [path / "log" for path in cluster.list_mount_points()]
    results = run_loops(
        60, [functools.partial(append_record, path, index) for index, path in enumerate(paths)]
    )
    with open(paths[0], "rb") as file:
        counts = collections.Counter(map(int.from_bytes, iter(lambda: file.read(RECORD_SIZE), b"")))
    for index, result in enumerate(results):
        # close(2) can fail after the write has taken effect.
        if not 0 <= counts[index] - result.success_count <= result.error_count:
            raise RuntimeError(f"the file has {counts[index]} records of node {index}: {result}")
    return {
        "append_count": counts.total(),
        "min_append_count": min(result.success_count for result in results),
        "max_seconds": max(result.max_seconds for result in results),
        "error_count": sum(result.error_count for result in results),
    }


def measure_rejoins(cluster: Cluster) -> Report:
    """Node 0 is evicted repeatedly. The first eviction lets its caches and its heap fill."""
    rejoin_count = 100
    process_id = int((cluster.directory / "run/node-0.pid").read_text())
    resident_sizes = []
    for _ in range(2):
        for _ in range(rejoin_count):
            cluster.run_on_device("evict", "node-0")
            os.utime(cluster.list_mount_points()[0])
        page_count = int(Path(f"/proc/{process_id}/statm").read_text().split()[1])
        resident_sizes.append(page_count * os.sysconf("SC_PAGE_SIZE"))
    return {"kib_per_rejoin": (resident_sizes[1] - resident_sizes[0]) / 1024 / rejoin_count}


def main() -> None:
    measurements = {
        "dead-writer": measure_dead_writer,
        "slow-node": measure_slow_node,
        "appenders": measure_appenders,
        "rejoins": measure_rejoins,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=measurements)
    parser.add_argument("binary")
    parser.add_argument("cluster_directory", type=Path)
    options = parser.parse_args()
    cluster = Cluster(options.binary, options.cluster_directory)
    print(json.dumps(measurements[options.measurement](cluster)))


if __name__ == "__main__":
    main()
