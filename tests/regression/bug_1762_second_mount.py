"""A mount guessed whether a running process of its host uses this LUN or a clone's original."""

import copy
import os
import signal

from harness import (
    expect_equal,
    expect_true,
    read_file,
    register_case,
    wait_until,
    write_file,
)


@register_case()
def check_stopped_node_keeps_its_name(cluster):
    (node,) = cluster.start_nodes("node")
    path = cluster.get_mount_point("second")
    os.mkdir(path)
    cluster.signal_node("node", signal.SIGSTOP)
    second_id = cluster.start_process(
        *[cluster.binary, "mount", cluster.device, path, "--foreground", "--node-name", "node"],
        log_name="second",
    )
    wait_until(
        lambda: cluster.poll_process(second_id) is not None
        or " mounted " in cluster.read_log("second"),
        "the second mount has an outcome",
    )
    cluster.signal_node("node", signal.SIGCONT)
    log = cluster.read_log("second")
    expect_true(f"`kill {cluster.node_process_ids['node']}`" in log, f"the log is {log!r}")
    write_file(f"{node}/file", b"data")


@register_case()
def check_interrupted_mount_of_clone_can_be_repeated(cluster):
    cluster.start_server(size="256M", is_persistent=True)
    cluster.run_tool("mkfs", "--slots", 8, "--lease-period", "4s")
    write_file(f"{cluster.mount_node('node')}/file", b"data")

    clone = copy.copy(cluster)
    clone.directory = f"{cluster.directory}/clone"
    clone.device = None
    clone.node_process_ids = {}
    os.mkdir(clone.directory)
    cluster.signal_node("node", signal.SIGSTOP)
    cluster.run_command("cp", "-a", f"{cluster.directory}/lun", clone.directory).check_returncode()
    cluster.signal_node("node", signal.SIGCONT)
    clone.start_server(size="256M", is_persistent=True)

    # The latency keeps the slot in recovery for long enough to interrupt the mount there.
    clone.inject_fault("--initiator", "node", "--kind", "caw", "--latency", "300ms")
    path = clone.get_mount_point("node")
    os.mkdir(path)
    mount_id = clone.start_process(
        clone.binary, "mount", clone.device, path, "--foreground", "--node-name", "node"
    )
    wait_until(lambda: clone.list_slot_states("node") == ["recovering"], "the recovery has begun")
    os.kill(mount_id, signal.SIGKILL)
    clone.wait_for_exit(mount_id)
    clone.clear_faults()
    assert clone.list_slot_states("node") == ["recovering"]

    result = clone.run_tool("mount", path, "--node-name", "node", check=False)
    expect_equal(result.returncode, 0, f"the exit code, with {result.stderr!r}")
    expect_equal(read_file(f"{path}/file"), b"data", "the contents")
