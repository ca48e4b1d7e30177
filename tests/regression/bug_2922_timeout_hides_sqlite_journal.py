"""With io_timeout, an outage must not make SQLite skip its recovery.

The disk server is paused during SQLite's stat of the journal of a killed writer. The control omits
the pause.
"""

import contextlib
import functools
import os
import signal
import sqlite3
import time

from harness import expect_equal, read_file, register_case, wait_until

ROW_COUNT = 200
MAX_ATTEMPT_COUNT = 5


@functools.cache
def get_connection(path):
    return sqlite3.connect(path, isolation_level=None)


def run_statement(path, statement):
    """Returns the rows, or the name of SQLite's error. The connection stays open."""
    try:
        return get_connection(path).execute(statement).fetchall()
    except sqlite3.Error as error:
        return error.sqlite_errorname


def exit_during_transaction(path):
    database = sqlite3.connect(path)
    database.execute("PRAGMA cache_size = 10")
    database.execute("UPDATE tiles SET version = 2")
    os.kill(os.getpid(), signal.SIGKILL)


def is_querying_journal(process_id):
    """Returns whether the second argument of the running call is the journal's path."""
    with contextlib.suppress(IndexError, OSError, OverflowError, ValueError):
        address = int(read_file(f"/proc/{process_id}/syscall").split()[2], 16)
        with open(f"/proc/{process_id}/mem", "rb", buffering=0) as memory:
            memory.seek(address)
            return memory.read(256).partition(b"\0")[0].endswith(b"-journal")
    return False


def write_beside_outage(cluster, client, path):
    """Returns whether the outage has lasted until the timeout of the stat."""
    cluster.inject_fault("--initiator", "node", "--kind", "read", "--latency", "50ms")
    client.start_call(run_statement, path, "INSERT INTO log VALUES ('entry')")
    while not (is_querying_journal(client.process_id) or client.channel.poll()):
        time.sleep(0.001)
    start_time = time.monotonic()
    if not cluster.is_control:
        os.kill(cluster.server_process_id, signal.SIGSTOP)
        wait_until(lambda: not is_querying_journal(client.process_id), "the stat has returned")
        os.kill(cluster.server_process_id, signal.SIGCONT)
    has_timed_out = time.monotonic() - start_time > 1
    cluster.clear_faults()
    client.receive_outcome()
    return has_timed_out or cluster.is_control


@register_case()
def check_killed_transaction_is_rolled_back(cluster):
    cluster.create_volume(lease_seconds=20)
    peer, node = cluster.mount_node("peer"), cluster.mount_node("node", "io_timeout=2s")
    with contextlib.closing(sqlite3.connect(f"{peer}/database")) as database:
        database.executescript("CREATE TABLE log (text); CREATE TABLE tiles (version, data)")
        database.executemany("INSERT INTO tiles VALUES (1, zeroblob(3000))", [()] * ROW_COUNT)
        database.commit()
    client = cluster.start_client()
    assert client.run_call(run_statement, f"{node}/database", "SELECT * FROM log") == []
    for _ in range(MAX_ATTEMPT_COUNT):
        writer = cluster.start_client()
        assert writer.get_outcome(exit_during_transaction, f"{peer}/database") == "SIGKILL"
        if write_beside_outage(cluster, client, f"{node}/database"):
            break
    versions = run_statement(f"{peer}/database", "SELECT DISTINCT version FROM tiles ORDER BY 1")
    expect_equal(versions, [(1,)], "the versions of the rows")
    outcome = client.run_call(run_statement, f"{node}/database", "INSERT INTO log VALUES ('retry')")
    expect_equal(outcome, [], "the repeated statement")
