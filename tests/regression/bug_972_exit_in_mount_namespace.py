"""The last process of a mount namespace unmounts the volume while it exits."""

import os
import pathlib
import signal
import time

from case_cluster import list_descendants
from harness import expect_equal, register_case

EXIT_TIMEOUT_SECONDS = 30


def list_running_processes(process_ids):
    def is_running(process_id):
        try:
            status = pathlib.Path(f"/proc/{process_id}/status").read_text()
        except (FileNotFoundError, ProcessLookupError):
            return False
        return "\nState:\tZ" not in status or "\nThreads:\t1\n" not in status

    return list(filter(is_running, process_ids))


@register_case("node", "all_processes")
def check_processes_exit_after_kill(cluster, variant):
    cluster.create_volume(lease_seconds=20)
    mount = cluster.mount_node("node", prefix=["unshare", "--mount"])
    node_id = cluster.node_process_ids["node"]
    device = os.stat(f"/proc/{node_id}/root{mount}").st_dev
    process_ids = [node_id, *list_descendants(node_id)]
    cluster.signal_node("node", signal.SIGKILL, includes_children=variant == "all_processes")
    deadline = time.monotonic() + EXIT_TIMEOUT_SECONDS
    while (process_ids := list_running_processes(process_ids)) and time.monotonic() < deadline:
        time.sleep(0.05)
    if process_ids:
        # Only an abort of the connection ends these processes.
        control = f"{cluster.directory}/connections"
        cluster.run_command("mount", "--mkdir", "-t", "fusectl", "fusectl", control)
        pathlib.Path(f"{control}/{os.major(device) << 20 | os.minor(device)}/abort").write_text("1")
    expect_equal(process_ids, [], "the running processes of the killed node")
