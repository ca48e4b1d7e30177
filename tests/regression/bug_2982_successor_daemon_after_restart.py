"""A daemon that has taken a lost lock again can write, also after the node's restart."""

import os
import sys

from bug_1021_missed_lock_holder import restart_node
from harness import expect_equal, read_file, register_case, wait_until
from lock_calls import open_locked_file, revoke_locks

DAEMON_SCRIPT = """
import errno, fcntl, os, time
time.sleep(0.5)
fcntl.flock(os.open("node/lock", os.O_RDWR), fcntl.LOCK_EX)
try:
    os.write(os.open("node/product", os.O_WRONLY | os.O_CREAT), b"newer")
    outcome = "ok"
except OSError as error:
    outcome = errno.errorcode[error.errno]
with open("outcome.new", "w") as file:
    file.write(outcome)
os.rename("outcome.new", "outcome")
"""


@register_case()
def check_successor_daemon_writes_after_restart(cluster):
    """In the control, the node is taken over instead."""
    node, _ = cluster.start_nodes("node", "peer")
    holder = cluster.start_client()
    holder.run_call(open_locked_file, f"{node}/lock")
    (revoke_locks if cluster.is_control else restart_node)(cluster, "node")
    command = ("setsid", "--fork", sys.executable, "-c", DAEMON_SCRIPT)
    cluster.start_process(*command, cwd=cluster.directory)
    outcome_path = f"{cluster.directory}/outcome"
    wait_until(lambda: os.path.exists(outcome_path), "the daemon has written")
    expect_equal(read_file(outcome_path), b"ok", "the successor's write")
