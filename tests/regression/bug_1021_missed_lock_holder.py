"""A second handle of the locked file, which only a child keeps, must not hide the lost lock."""

import contextlib
import fcntl
import os
import signal
import time

from case_cluster import list_descendants
from harness import expect_equal, read_file, register_case, wait_until, write_file
from lock_calls import revoke_locks

LOCK_COMMAND = "exec 9>>log; flock 9"
LOGGER_COMMAND = "{ sleep 600 9>&- & } >>log"
PAUSE_COMMAND = "touch ../locked; until [ -e ../resume ]; do sleep 0.1; done; echo >&9"
PUBLISH_COMMAND = "echo stale >result; touch ../finished"
JOB_COMMAND = f"{PAUSE_COMMAND}; {PUBLISH_COMMAND}"
WAITER_COMMAND = "{ (flock 8; sleep 600) 9>&- & } 8>>log; sleep 1"
WAIT_FOR_LOCK_COMMAND = "until [ -e ../started ]; do sleep 0.1; done"


def restart_node(cluster, name):
    cluster.stop_node(name, signal.SIGKILL)
    cluster.mount_node(name)


def has_lock_waiter(shell_id):
    """Whether a child is flock(1), and has had time to send its request."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        if any(read_file(f"/proc/{id_}/comm") == b"flock\n" for id_ in list_descendants(shell_id)):
            time.sleep(1)
            return True
    return False


def run_job_across_takeover(cluster, script, end_locks=revoke_locks):
    node, peer = cluster.start_nodes("node", "peer")
    cluster.start_process("bash", "-c", script, cwd=node)
    wait_until(lambda: os.path.exists(f"{cluster.directory}/locked"), "the job has its lock")
    end_locks(cluster, "node")
    write_file(f"{peer}/result", b"successor")
    write_file(f"{cluster.directory}/resume", b"")
    wait_until(lambda: os.path.exists(f"{cluster.directory}/finished"), "the job has finished")
    expect_equal(read_file(f"{peer}/result"), b"successor", "the result")


@register_case("before_loss", "after_loss")
def check_child_keeps_second_handle(cluster, variant):
    commands = [LOCK_COMMAND, PAUSE_COMMAND, PUBLISH_COMMAND]
    commands.insert(1 if variant == "before_loss" else 2, LOGGER_COMMAND)
    run_job_across_takeover(cluster, "; ".join(commands))


ORPHAN_SCRIPTS = {
    "logger_after_lock": f"{LOCK_COMMAND}; ({LOGGER_COMMAND}; {JOB_COMMAND}) &",
    "logger_before_lock": f"exec 9>>log; ({LOGGER_COMMAND}; flock 9; {JOB_COMMAND}) &",
    "two_loggers": f"exec 9>>log; ({LOGGER_COMMAND}; flock 9; {LOGGER_COMMAND}; {JOB_COMMAND}) &",
    "waiting_child": f"{LOCK_COMMAND}; ({WAITER_COMMAND}; {JOB_COMMAND}) &",
    "logger_after_loss": f"({WAIT_FOR_LOCK_COMMAND}; {WAITER_COMMAND}; touch ../waiting) & "
    f"{LOCK_COMMAND}; touch ../started; until [ -e ../waiting ]; do sleep 0.1; done; "
    f"({PAUSE_COMMAND}; {LOGGER_COMMAND}; {PUBLISH_COMMAND}) &",
}


@register_case(*ORPHAN_SCRIPTS)
def check_lock_inherited_from_exited_parent(cluster, variant):
    run_job_across_takeover(cluster, ORPHAN_SCRIPTS[variant])


@register_case()
def check_child_waits_through_handle_older_than_lock(cluster):
    waiter_command = WAITER_COMMAND.replace("flock", f"{WAIT_FOR_LOCK_COMMAND}; flock")
    commands = [waiter_command, "flock 9; touch ../started; sleep 1", JOB_COMMAND]
    run_job_across_takeover(cluster, f"exec 9>>log; ({'; '.join(commands)}) &")


@register_case()
def check_inherited_lock_of_previous_mount(cluster):
    job_command = JOB_COMMAND.replace("../", "").replace(">result", ">node/result")
    script = f"{LOCK_COMMAND}; ({LOGGER_COMMAND}; cd ..; {job_command}) &"
    run_job_across_takeover(cluster, script, restart_node)


@register_case("logger", "waiter", "early_waiter", "child_of_waiter")
def check_other_shell_keeps_working(cluster, variant):
    node, _ = cluster.start_nodes("node", "peer")
    holder = cluster.start_client()
    descriptor = holder.run_call(os.open, f"{node}/log", os.O_RDWR | os.O_CREAT)
    if variant != "early_waiter":
        holder.run_call(fcntl.flock, descriptor, fcntl.LOCK_EX)
    script = f"exec 9>>log; touch ../opened; {WAIT_FOR_LOCK_COMMAND}; " + {
        "logger": f"{PAUSE_COMMAND}; mkdir output",
        "child_of_waiter": "touch ../locked; flock 9 && mkdir output >>log",
    }.get(variant, "touch ../locked; flock 9 && mkdir output")
    shell_id = cluster.start_process("bash", "-c", f"{script}; exit", cwd=node)
    wait_until(
        lambda: os.path.exists(f"{cluster.directory}/opened"),
        "the shell has the file open",
    )
    holder.run_call(fcntl.flock, descriptor, fcntl.LOCK_EX)
    write_file(f"{cluster.directory}/started", b"")
    wait_until(lambda: os.path.exists(f"{cluster.directory}/locked"), "the shell has continued")
    wait_until(lambda: variant == "logger" or has_lock_waiter(shell_id), "flock waits")
    revoke_locks(cluster, "node")
    write_file(f"{cluster.directory}/resume", b"")
    expect_equal(cluster.wait_for_exit(shell_id), 0, "the exit code of mkdir")
