#!/usr/bin/env python3
"""Runs SQLite writers and read-only readers on three nodes, in one journal mode. See README.md."""

import collections
import contextlib
import os
import pathlib
import random
import sqlite3
import time

from run_load import NODE_NAMES, FaultyCluster, get_node_names, inject_faults, run_case

# isort: split
from harness import expect_equal
from snapshot_commands import expect_clean_volume

ROW_COUNT = 300
PRAGMAS = ["mmap_size=0", "mmap_size=100000000", "wal_autocheckpoint=5", "cache_size=3"]


def read_version(database):
    """Each transaction adds 1 to the version, and to the values of two rows."""
    [(version, total)] = database.execute("SELECT (SELECT * FROM version), sum(value) FROM rows")
    if total != 2 * version:
        raise ValueError(f"version {version} has the total {total}")
    return version


def run_connection(path, journal_mode, is_writer, log):
    uri = f"file:{path}?mode={'rw' if is_writer else 'ro'}"
    with contextlib.closing(sqlite3.connect(uri, uri=True, timeout=1)) as database:
        for pragma in random.sample(PRAGMAS, 2):
            database.execute(f"PRAGMA {pragma}")
        if is_writer:
            database.execute(f"PRAGMA journal_mode={journal_mode}")
        for _ in range(random.randint(1, 6)):
            start_time = time.monotonic()
            if is_writer:
                database.execute("UPDATE version SET number = number + 1")
                for row in random.sample(range(1, ROW_COUNT + 1), 2):
                    database.execute(
                        "UPDATE rows SET value = value + 1, tile = randomblob(?) WHERE rowid = ?",
                        (random.choice([10, 3000, 20_000]), row),
                    )
            version = read_version(database)
            database.commit()
            print("write" if is_writer else "read", version, start_time, time.monotonic(), file=log)
            if is_writer and random.random() < 0.05:
                database.execute(random.choice(["VACUUM", "PRAGMA wal_checkpoint(TRUNCATE)"]))
            time.sleep(random.uniform(0, 0.02))


def run_worker(directory, node_name, journal_mode, is_writer):
    """Each connection has a process of its own, because a lost lock can raise SIGBUS."""
    with open(f"{directory}/{os.getpid()}.calls", "a", buffering=1) as log:
        while not os.path.exists(f"{directory}/stop"):
            if (child_id := os.fork()) == 0:
                try:
                    run_connection(f"{directory}/{node_name}/db", journal_mode, is_writer, log)
                except sqlite3.Error as error:
                    print(f"{error.sqlite_errorname}.{node_name}", file=log)
                except ValueError as error:
                    print("INCONSISTENT", error, file=log)
                finally:
                    os._exit(0)
            if exit_code := os.waitstatus_to_exitcode(os.waitpid(child_id, 0)[1]):
                print(f"{node_name}.signal{-exit_code}", file=log)
            time.sleep(random.uniform(0, 0.3))


def list_violations(records, final_version):
    yield from (r for r in records if r[0].startswith(("INCON", "SQLITE_CORRUPT", "SQLITE_NOTADB")))
    calls = [(r[0], int(r[1]), *map(float, r[2:])) for r in records if r[0] in ("read", "write")]
    for kind, version, start_time, _ in calls:
        known_version = max((call[1] for call in calls if call[3] < start_time), default=0)
        if not known_version + (kind == "write") <= version <= final_version:
            yield f"{kind} of version {version} after {known_version}, with {final_version} at last"
    versions = collections.Counter(call[1] for call in calls if call[0] == "write")
    yield from (f"version {key} was written twice" for key, count in versions.items() if count > 1)


def run_sqlite(cluster):
    faulty_cluster = FaultyCluster(cluster)
    journal_mode = os.environ.get("LOAD_JOURNAL_MODE", "wal")
    with contextlib.closing(sqlite3.connect(f"{cluster.get_mount_point('a')}/db")) as database:
        database.execute(f"PRAGMA journal_mode={journal_mode}")
        database.executescript("CREATE TABLE version (number); CREATE TABLE rows (value, tile)")
        database.execute("INSERT INTO version VALUES (0)")
        database.executemany("INSERT INTO rows VALUES (0, zeroblob(3000))", [()] * ROW_COUNT)
        database.commit()
    clients = []
    for name in NODE_NAMES:
        for is_writer in (name in get_node_names("LOAD_WRITING_NODES"), False):
            clients.append(cluster.start_client())
            clients[-1].start_call(run_worker, cluster.directory, name, journal_mode, is_writer)
    inject_faults(faulty_cluster, clients)
    logs = pathlib.Path(cluster.directory).glob("*.calls")
    records = [line.split() for log in logs for line in log.read_text().splitlines()]
    print(dict(collections.Counter(record[0] for record in records)))
    with contextlib.closing(sqlite3.connect(f"{cluster.get_mount_point('a')}/db")) as database:
        expect_equal(database.execute("PRAGMA integrity_check").fetchall(), [("ok",)], "the check")
        expect_equal(list(list_violations(records, read_version(database))), [], "the violations")
    expect_clean_volume(cluster)


if __name__ == "__main__":
    # A client can unpickle only the functions of a module that it can import.
    import run_sqlite as module

    run_case(module.run_sqlite)
