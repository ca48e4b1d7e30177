"""After a lost lock, a process's next SQLite connection takes real locks."""

import contextlib
import fcntl
import os
import sqlite3

from harness import (
    expect_equal,
    expect_true,
    get_outcome,
    read_file,
    register_case,
    write_file,
)
from lock_calls import revoke_locks


@register_case()
def check_new_connection_excludes_writers(cluster):
    root, peer = cluster.start_nodes("node", "peer")
    old_connection = sqlite3.connect(f"{root}/database", isolation_level=None)
    old_connection.executescript("create table jobs(id); begin; insert into jobs values (1)")
    revoke_locks(cluster, "node")
    with contextlib.suppress(sqlite3.OperationalError):
        old_connection.execute("commit")
    connection = sqlite3.connect(f"{root}/database", isolation_level=None)
    old_connection.close()

    connection.executescript("begin; select * from jobs")
    peer_connection = sqlite3.connect(f"{peer}/database", isolation_level=None, timeout=0)
    with contextlib.suppress(sqlite3.OperationalError):
        peer_connection.execute("begin exclusive")
    expect_true(not peer_connection.in_transaction, "a peer writes during a read transaction")


@register_case()
def check_new_descriptor_reads_only_after_unlock(cluster):
    root, _ = cluster.start_nodes("node", "peer")
    write_file(f"{root}/file", b"data")
    holder = cluster.start_client()
    descriptor = holder.run_call(os.open, f"{root}/file", os.O_RDONLY)
    holder.run_call(fcntl.lockf, descriptor, fcntl.LOCK_SH)
    revoke_locks(cluster, "node")
    new_descriptor = holder.run_call(os.open, f"{root}/file", os.O_RDONLY)
    expect_equal(holder.get_outcome(os.read, new_descriptor, 4), "ENOLCK", "the holder's read")
    expect_equal(get_outcome(read_file, f"{root}/file"), b"data", "another process's read")
    holder.run_call(fcntl.lockf, descriptor, fcntl.LOCK_UN)
    expect_equal(holder.get_outcome(os.read, new_descriptor, 4), b"data", "a read after the unlock")
