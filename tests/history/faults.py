"""Faults for a local cluster. Each function injects one fault and returns after it has ended."""

import random
import time

from cluster import SECTORS_AFTER_SLOT_TABLE, wait_until


def sleep_past_lease(cluster):
    time.sleep(cluster.lease_period * random.uniform(1.1, 1.5))


def restart_node(cluster, node_index):
    cluster.control_member("restart", node_index)


def kill_node_past_lease(cluster, node_index):
    cluster.control_member("kill", node_index)
    sleep_past_lease(cluster)
    restart_node(cluster, node_index)


def evict_running_node(cluster, node_index):
    cluster.evict_node(node_index)


def pause_node(cluster, node_index, lease_fraction):
    cluster.control_member("pause", node_index)
    time.sleep(cluster.lease_period * lease_fraction)
    cluster.control_member("resume", node_index)


def pause_node_past_lease(cluster, node_index):
    pause_node(cluster, node_index, random.uniform(1.1, 1.5))


def pause_node_until_suspicion(cluster, node_index):
    """The node's next heartbeat races the takeover."""
    pause_node(cluster, node_index, random.uniform(0.75, 0.9))


def apply_rule(cluster, node_index, lease_fraction, *arguments):
    cluster.run_fault_command(node_index, *arguments)
    time.sleep(cluster.lease_period * lease_fraction)
    cluster.run_fault_command(node_index, "--clear")


def release_commands(cluster, node_index):
    seed = random.getrandbits(32)
    cluster.run_fault_command(
        node_index, "--release", "--order", "random", "--seed", seed
    )


def hold_all_commands(cluster, node_index):
    apply_rule(cluster, node_index, 1.3, "--hold", "--kind", "write,caw")
    release_commands(cluster, node_index)


def hold_some_commands(cluster, node_index):
    """The commands time out and land after the node has gone on without them."""
    kind = random.choice(["write", "caw"])
    apply_rule(cluster, node_index, 1.3, "--hold", "--kind", kind, "--count", 3)
    release_commands(cluster, node_index)


def hold_commands_across_restart(cluster, node_index):
    apply_rule(cluster, node_index, 0.1, "--hold", "--kind", "write,caw")
    restart_node(cluster, node_index)
    time.sleep(cluster.lease_period * 0.3)
    release_commands(cluster, node_index)


def delay_commands(cluster, node_index):
    jitter = cluster.lease_period * random.choice([0.005, 0.05, 0.5])
    apply_rule(cluster, node_index, 1, "--jitter", f"{jitter * 1000:.0f}ms")


def drop_replies(cluster, node_index):
    kind = random.choice(["caw", "write,caw", "read,write,caw"])
    apply_rule(cluster, node_index, 1, "--drop-reply", "--kind", kind, "--count", 4)


def fail_commands(cluster, node_index):
    kind = random.choice(["read", "write", "caw"])
    apply_rule(cluster, node_index, 1, "--fail", "--kind", kind, "--count", 4)


def stall_node(cluster, node_index):
    """The node is taken over, and its calls time out before it can rejoin."""
    kind = random.choice(["write,caw", "read,write,caw"])
    apply_rule(cluster, node_index, 2.5, "--stall", "--kind", kind)


def stall_transactions(cluster, node_index):
    """The node keeps its lease, so its commits can land after their calls have timed out."""
    selection = ["--kind", "caw", "--sectors", SECTORS_AFTER_SLOT_TABLE]
    apply_rule(cluster, node_index, 4.5, "--stall", *selection)


def stall_array(cluster):
    apply_rule(cluster, None, 1.5, "--stall")


def stall_array_past_every_timeout(cluster):
    apply_rule(cluster, None, 4.5, "--stall")


def restart_disk_server(cluster):
    cluster.control_member("kill", None)
    time.sleep(cluster.lease_period * random.choice([0, 0.3, 1.2]))
    cluster.control_member("restart", None)


def crash_disk_server_in_command(cluster):
    kind, crash_point = random.choice([("write", "middle"), ("caw", "after")])
    # The server may exit before it has answered `fault` unless some commands pass first.
    cluster.run_fault_command(
        None, "--crash", crash_point, "--kind", kind, "--skip", 50
    )
    wait_until(lambda: not cluster.is_running(None), "the disk server has crashed")
    cluster.control_member("restart", None)


def restart_all_nodes(cluster):
    for action in ("kill", "restart"):
        for node_index in range(len(cluster.mount_points)):
            cluster.control_member(action, node_index)


NODE_FAULTS = (
    restart_node,
    kill_node_past_lease,
    evict_running_node,
    pause_node_past_lease,
    pause_node_until_suspicion,
    hold_all_commands,
    hold_some_commands,
    hold_commands_across_restart,
    delay_commands,
    drop_replies,
    fail_commands,
    stall_node,
    stall_transactions,
)
CLUSTER_FAULTS = (
    stall_array,
    stall_array_past_every_timeout,
    restart_disk_server,
    crash_disk_server_in_command,
    restart_all_nodes,
)
