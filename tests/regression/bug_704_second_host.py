"""A paused node's writes, after another host has mounted under its name."""

import json
import os
import signal

from harness import (
    BackgroundCall,
    expect_true,
    read_file,
    register_case,
    wait_until,
    write_file,
)

NODE_NAME = "node_name=shared"
# A clone differs from the paused host only by its boot id.
HOST_SCRIPTS = {
    "reservations": 'hostname other; exec "$@"',
    "clone": 'mount --bind boot_id /proc/sys/kernel/random/boot_id; exec "$@"',
}


def list_commands(trace):
    return list(map(json.loads, read_file(trace).split(b"\n")[:-1]))


@register_case(*HOST_SCRIPTS)
def check_replaced_node_cannot_write(cluster, variant):
    trace = f"{cluster.directory}/trace"
    flags = ("--reservations",) if variant == "reservations" else ()
    cluster.create_volume(server_arguments=("--trace", trace, *flags))
    first = cluster.mount_node("first", NODE_NAME)
    descriptor = os.open(f"{first}/scene", os.O_CREAT | os.O_WRONLY)
    os.write(descriptor, b"x")
    # Keeps the write lock held, and then delays every command that would reveal the takeover.
    cluster.inject_fault("--kind", "read,caw", "--latency", "2s")
    os.write(descriptor, b"x" * 100_000)
    cluster.signal_node("first", signal.SIGSTOP)
    cluster.clear_faults()
    call = BackgroundCall(os.write, descriptor, b"x" * (8 << 20))

    write_file(f"{cluster.directory}/boot_id", b"clone")
    prefix = ["unshare", "--uts", "--mount", "sh", "-ec", HOST_SCRIPTS[variant], "sh"]
    cluster.mount_node("second", NODE_NAME, prefix, cwd=cluster.directory)
    cluster.signal_node("second", signal.SIGSTOP)
    cluster.inject_fault("--kind", "read,caw", "--latency", "2s")
    command_count = len(list_commands(trace))
    cluster.signal_node("first", signal.SIGCONT)
    wait_until(lambda: "and rejoins" in cluster.read_log("first"), "the first node is revoked")
    commands = list_commands(trace)[command_count:]
    results = {item["result"] for item in commands if item["kind"] in ("write", "drain")}
    expect_true("ok" not in results, "a late write or drain was executed")
    cluster.clear_faults()

    cluster.stop_node("second", signal.SIGKILL)
    wait_until(lambda: cluster.read_log("first").count("joined in slot") > 1, "it has rejoined")
    call.receive_outcome()
    write_file(f"{first}/after", b"data")
