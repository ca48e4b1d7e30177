"""An orphan of a lost lock's holder changes nothing, whatever its process group and other locks."""

import sys

import bug_2440_orphan_of_lock_holder as orphans
from harness import register_case, write_file

# The holder locks byte 0, and its worker later locks byte 1.
RANGE_HOLDER_SCRIPT = """
import fcntl, os, subprocess, sys, time
fcntl.lockf(os.open("node/lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX, 1, 0)
subprocess.Popen(["sh", "-c", sys.argv[1]])
time.sleep(0.5)
open("locked", "w").close()
time.sleep(300)
"""
RANGE_LOCK_STATEMENT = """try:
    import fcntl
    fcntl.lockf(os.open("node/lock", os.O_RDWR), fcntl.LOCK_EX, 1, 1)
"""


@register_case()
def check_orphan_with_own_process_group(cluster):
    """timeout(1) calls setpgid(2), unless it has --foreground. The subreaper has no terminal."""
    command = "timeout --foreground 300" if cluster.is_control else "timeout 300"
    job = orphans.format_locked_job(f"({command} {orphans.WORKER} &)")
    orphans.expect_refused_worker(cluster, f"setsid --wait {orphans.SUBREAPER} group {job}")


@register_case()
def check_orphan_with_lock_of_other_range(cluster):
    """In the control, the worker's parent does not exit."""
    orphans.start_nodes(cluster)
    script = orphans.WORKER_SCRIPT.replace("try:\n", RANGE_LOCK_STATEMENT)
    write_file(f"{cluster.directory}/worker.py", script.encode())
    command = orphans.WORKER if cluster.is_control else f"{orphans.WORKER} &"
    cluster.start_process(
        sys.executable, "-c", RANGE_HOLDER_SCRIPT, command, cwd=cluster.directory
    )
    orphans.wait_for_file(cluster, "locked")
    orphans.expect_product_after_loss(cluster, b"newer")
