"""After a lost lock, a process's next SQLite connection takes real locks."""

import contextlib
import sqlite3

from harness import expect_true, register_case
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
