"""A job that has inherited an intact lock must work beside the holder of a lost one."""

import fcntl
import os
import subprocess

from bug_1021_missed_lock_holder import has_lock_waiter
from harness import expect_equal, read_file, register_case, wait_until, write_file
from lock_calls import open_locked_file, revoke_locks

JOB_COMMAND = (
    "timeout 100 sh -c 'until [ -e resume ]; do sleep 0.1; done'; "
    "mkdir node/output; echo $? >status.tmp; mv status.tmp status"
)
DAEMON_COMMAND = "flock node/lock sh -c 'sh job &'"
SCRIPTS = {
    "daemon": DAEMON_COMMAND,
    "background": "exec 9>>node/lock; flock 9 || exit; sh job & true",
    "late_daemon": f"flock node/lock true; sleep 1; {DAEMON_COMMAND}",
}


def start_holder(cluster):
    """Returns a client, and the path of the lock file."""
    node, _ = cluster.start_nodes("node", "peer")
    write_file(f"{cluster.directory}/job", JOB_COMMAND.encode())
    return cluster.start_client(), f"{node}/lock"


def start_waiter_and_revoke_locks(cluster, script):
    shell_id = cluster.start_process("bash", "-c", f"{script}; exit", cwd=cluster.directory)
    wait_until(lambda: has_lock_waiter(shell_id), "flock waits")
    revoke_locks(cluster, "node")
    return shell_id


def expect_job_status(cluster, expected_status):
    write_file(f"{cluster.directory}/resume", b"")
    path = f"{cluster.directory}/status"
    wait_until(lambda: os.path.exists(path), "the job has finished")
    expect_equal(int(read_file(path)), expected_status, "the exit code of mkdir")


def expect_working_job(cluster, script):
    assert cluster.wait_for_exit(start_waiter_and_revoke_locks(cluster, script)) == 0
    expect_job_status(cluster, 0)


@register_case(*SCRIPTS)
def check_job_of_waiter(cluster, variant):
    holder, path = start_holder(cluster)
    holder.run_call(open_locked_file, path)
    expect_working_job(cluster, SCRIPTS[variant])


@register_case(wrong_result="the exit code of mkdir: 1,")
def check_holder_that_closed_a_duplicate(cluster):
    holder, path = start_holder(cluster)
    descriptor = holder.run_call(open_locked_file, path)
    holder.run_call(os.close, holder.run_call(os.dup, descriptor))
    expect_working_job(cluster, DAEMON_COMMAND)


def start_orphaned_job(directory, descriptor):
    subprocess.run(["sh", "-c", "sh job &"], cwd=directory, pass_fds=[descriptor], check=True)


@register_case("keeps", "closes", "reopens")
def check_job_with_lost_lock_is_refused(cluster, variant):
    """`variant` is what the opener does with its own descriptor of the lost lock."""
    holder, path = start_holder(cluster)
    descriptor = holder.run_call(open_locked_file, path)
    holder.run_call(start_orphaned_job, cluster.directory, descriptor)
    start_waiter_and_revoke_locks(cluster, "flock -s node/lock sh -c 'touch locked; sleep 600'")
    wait_until(lambda: os.path.exists(f"{cluster.directory}/locked"), "the waiter has the lock")
    if variant != "keeps":
        holder.get_outcome(os.close, descriptor)
    if variant == "reopens":
        holder.run_call(fcntl.flock, holder.run_call(os.open, path, os.O_RDONLY), fcntl.LOCK_SH)
    expect_job_status(cluster, 1)
