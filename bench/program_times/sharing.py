"""Workloads in which nodes share a database, a lock or a queue. Each returns its figures."""

import contextlib
import dataclasses
import fcntl
import functools
import os
import random
import sqlite3
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import TypeVar

Figures = dict[str, float]
Value = TypeVar("Value")
UNPRIVILEGED_ID = 65534
DURATION_SECONDS = 6
JOB_COUNT = 1000


def check_equal(description: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise SystemExit(f"{description}: got {actual!r:.300}, expected {expected!r:.300}")


def drop_privileges() -> None:
    if os.geteuid() == 0:
        os.setgroups([])
        os.setgid(UNPRIVILEGED_ID)
        os.setuid(UNPRIVILEGED_ID)


def run_processes(function: Callable[[Path], Value], paths: Sequence[Path]) -> list[Value]:
    with ProcessPoolExecutor(len(paths), initializer=drop_privileges) as executor:
        return list(executor.map(function, paths))


@dataclasses.dataclass
class LoopResult:
    success_count: int = 0
    timeout_count: int = 0
    max_seconds: float = 0


def repeat_operation(operation: Callable[[], object], idle_seconds: float = 0) -> LoopResult:
    result = LoopResult()
    end_time = time.monotonic() + DURATION_SECONDS
    while (start_time := time.monotonic()) < end_time:
        try:
            operation()
            result.success_count += 1
        except sqlite3.OperationalError as error:
            if "lock" not in str(error):
                raise
            result.timeout_count += 1
        result.max_seconds = max(result.max_seconds, time.monotonic() - start_time)
        if idle_seconds:
            time.sleep(idle_seconds)
    return result


def measure_loops(function: Callable[[Path], LoopResult], directories: list[Path]) -> Figures:
    start_time = time.monotonic()
    results = run_processes(function, directories)
    counts = [result.success_count for result in results]
    return {
        "per_second": sum(counts) / (time.monotonic() - start_time),
        "count": sum(counts),
        "min_process_count": min(counts),
        "max_process_count": max(counts),
        "max_seconds": max(result.max_seconds for result in results),
        "timeout_count": sum(result.timeout_count for result in results),
    }


def open_database(directory: Path) -> contextlib.closing[sqlite3.Connection]:
    return contextlib.closing(sqlite3.connect(directory / "rows.db", isolation_level=None))


def create_database(journal_mode: str, directory: Path) -> None:
    with open_database(directory) as database:
        database.execute(f"pragma journal_mode = {journal_mode}")
        database.execute("create table rows (value integer primary key)")
        database.execute("insert into rows values (0)")


def insert_rows(directory: Path) -> LoopResult:
    statement = "insert into rows select max(value) + 1 from rows"
    with open_database(directory) as database:
        return repeat_operation(lambda: database.execute(statement))


def select_rows(directory: Path) -> LoopResult:
    uri = f"{(directory / 'rows.db').as_uri()}?mode=ro"
    with contextlib.closing(sqlite3.connect(uri, uri=True)) as database:
        return repeat_operation(
            lambda: check_equal("rows", database.execute("select * from rows").fetchall(), [(0,)])
        )


def measure_writers(journal_mode: str, process_count: int, directories: list[Path]) -> Figures:
    run_processes(functools.partial(create_database, journal_mode), directories[:1])
    figures = measure_loops(insert_rows, (directories[:4] * process_count)[:process_count])
    with open_database(directories[-1]) as database:
        (row_count,) = database.execute("select count(*) from rows").fetchone()
        check_equal("row count", row_count, figures["count"] + 1)
        check_equal("integrity", database.execute("pragma integrity_check").fetchall(), [("ok",)])
    return figures


def measure_wal_readers(directories: list[Path]) -> Figures:
    run_processes(functools.partial(create_database, "wal"), directories[:1])
    return measure_loops(select_rows, directories[:2])


def increment_counter(idle_seconds: float, directory: Path) -> LoopResult:
    descriptor = os.open(directory / "counter", os.O_RDWR | os.O_CREAT, 0o644)

    def increment_once() -> None:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        os.pwrite(descriptor, b"%09d" % (int(os.pread(descriptor, 9, 0) or 0) + 1), 0)
        if idle_seconds:
            os.fsync(descriptor)
        fcntl.flock(descriptor, fcntl.LOCK_UN)

    result = repeat_operation(increment_once, idle_seconds)
    os.close(descriptor)
    return result


def measure_flock(idle_seconds: float, directories: list[Path]) -> Figures:
    """With `idle_seconds`, a process also syncs each increment, and then sleeps that long."""
    figures = measure_loops(functools.partial(increment_counter, idle_seconds), directories)
    check_equal("counter", int((directories[0] / "counter").read_bytes()), figures["count"])
    return figures


def create_jobs(directory: Path) -> None:
    (directory / "pending").mkdir()
    (directory / "running").mkdir()
    for index in range(JOB_COUNT):
        os.mknod(directory / "pending" / str(index))


def take_jobs(is_shuffled: bool, directory: Path) -> list[int]:
    """With `is_shuffled`, this is the recipe of docs/manual/work-queues.md."""
    running = directory / "running" / str(os.getpid())
    running.mkdir()
    jobs = []
    while names := sorted(os.listdir(directory / "pending")):
        if is_shuffled:
            names = random.sample(names, min(len(names), 32 + len(names) // 64))
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                os.rename(directory / "pending" / name, running / name)
                jobs.append(int(name))
    return jobs


def measure_queue(is_shuffled: bool, directories: list[Path]) -> Figures:
    run_processes(create_jobs, directories[:1])
    start_time = time.monotonic()
    results = run_processes(functools.partial(take_jobs, is_shuffled), directories)
    seconds = time.monotonic() - start_time
    check_equal("jobs", sorted(job for jobs in results for job in jobs), list(range(JOB_COUNT)))
    return {"seconds": seconds, "min_process_count": min(map(len, results))}


# The first node has a higher latency during this workload, if the benchmark controls the LUN.
SLOW_NODE_WORKLOAD = "flock-slow-node"
# Each takes one empty directory, as seen by each node.
WORKLOADS: dict[str, Callable[[list[Path]], Figures]] = {
    "sqlite-1-writer": functools.partial(measure_writers, "delete", 1),
    "sqlite-8-writers": functools.partial(measure_writers, "delete", 8),
    "wal-8-writers": functools.partial(measure_writers, "wal", 8),
    "wal-2-readers": measure_wal_readers,
    "flock": functools.partial(measure_flock, 0),
    "flock-fsync": functools.partial(measure_flock, 0.02),
    SLOW_NODE_WORKLOAD: lambda directories: measure_flock(0.02, directories[:4]),
    "queue-in-order": functools.partial(measure_queue, False),
    "queue-shuffled": functools.partial(measure_queue, True),
}
