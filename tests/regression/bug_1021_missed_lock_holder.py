"""A second handle of the locked file, which only a child keeps, must not hide the lost lock."""

import os

from harness import expect_equal, read_file, register_case, wait_until, write_file
from lock_calls import revoke_locks

LOCK_COMMAND = "exec 9>>log; flock 9"
LOGGER_COMMAND = "{ sleep 600 9>&- & } >>log"
PAUSE_COMMAND = "touch ../locked; until [ -e ../resume ]; do sleep 0.1; done; echo >&9"
PUBLISH_COMMAND = "echo stale >result; touch ../finished"


def run_job_across_takeover(cluster, script):
    node, peer = cluster.start_nodes("node", "peer")
    cluster.start_process("bash", "-c", script, cwd=node)
    wait_until(lambda: os.path.exists(f"{cluster.directory}/locked"), "the job has its lock")
    revoke_locks(cluster, "node")
    write_file(f"{peer}/result", b"successor")
    write_file(f"{cluster.directory}/resume", b"")
    wait_until(lambda: os.path.exists(f"{cluster.directory}/finished"), "the job has finished")
    expect_equal(read_file(f"{peer}/result"), b"successor", "the result")


@register_case("before_loss", "after_loss")
def check_child_keeps_second_handle(cluster, variant):
    commands = [LOCK_COMMAND, PAUSE_COMMAND, PUBLISH_COMMAND]
    commands.insert(1 if variant == "before_loss" else 2, LOGGER_COMMAND)
    run_job_across_takeover(cluster, "; ".join(commands))


@register_case(is_open=True)
def check_lock_inherited_from_exited_parent(cluster):
    run_job_across_takeover(
        cluster, f"{LOCK_COMMAND}; ({LOGGER_COMMAND}; {PAUSE_COMMAND}; {PUBLISH_COMMAND}) &"
    )
