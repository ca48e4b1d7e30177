"""A rename that waits for a dead node must not block other calls in its directory."""

import os
import signal
import time

from harness import BackgroundCall, expect_true, register_case, write_file


def expect_create_before_takeover(cluster, directory):
    os.mknod(f"{directory}/unrelated")
    expect_true(
        "live" in cluster.list_slot_states("peer"), "the create waited for the takeover"
    )


@register_case()
def check_rename_with_two_recalls(cluster):
    node, peer = cluster.start_nodes(
        "node", "peer", mount_options="read_leases=on", lease_seconds=20
    )
    for name in ("running/job", "failed"):
        os.makedirs(f"{node}/{name}")
    # A contents key requires a directory that has been unchanged for 10 s.
    time.sleep(11)
    for _ in range(20):
        os.stat(f"{peer}/running/job")
        os.listdir(f"{peer}/running")
        time.sleep(0.02)
    cluster.signal_node("peer", signal.SIGKILL)
    cluster.start_process("mv", f"{node}/running/job", f"{node}/failed/job")
    # The recall of the contents key ends with the read lease, after 6 s.
    time.sleep(7)
    expect_create_before_takeover(cluster, f"{node}/running")


def open_file_of_dead_writer(cluster, prefix=(), peer_flags=os.O_WRONLY):
    """Returns a directory, and a descriptor of its entry "source"."""
    node, peer = cluster.start_nodes("node", "peer", prefix=prefix, lease_seconds=20)
    os.mkdir(f"{peer}/directory")
    write_file(f"{peer}/directory/source", b"old")
    descriptor = os.open(f"{node}/directory/source", os.O_WRONLY)
    os.write(os.open(f"{peer}/directory/source", peer_flags), b"new")
    cluster.signal_node("peer", signal.SIGKILL)
    return f"{node}/directory", descriptor


@register_case()
def check_rename_with_bare_names(cluster):
    directory, _ = open_file_of_dead_writer(cluster)
    os.chdir(directory)
    BackgroundCall(os.rename, "source", "target")
    time.sleep(1)
    expect_create_before_takeover(cluster, ".")


def expect_create_beside_blocked_rename(cluster, delay_seconds=1):
    directory, descriptor = open_file_of_dead_writer(cluster)
    BackgroundCall(os.write, descriptor, b"x")
    time.sleep(delay_seconds)
    BackgroundCall(os.rename, f"{directory}/source", f"{directory}/target")
    time.sleep(1)
    expect_create_before_takeover(cluster, directory)


@register_case()
def check_rename_behind_write(cluster):
    expect_create_beside_blocked_rename(cluster)


@register_case(wrong_result="the create waited for the takeover", is_intermittent=True)
def check_rename_directly_behind_write(cluster):
    expect_create_beside_blocked_rename(cluster, delay_seconds=0.02)


@register_case()
def check_unlink_behind_truncation(cluster):
    directory, descriptor = open_file_of_dead_writer(cluster)
    BackgroundCall(os.ftruncate, descriptor, 1)
    time.sleep(1)
    unlink = BackgroundCall(os.unlink, f"{directory}/source")
    time.sleep(1)
    expect_create_before_takeover(cluster, directory)
    expect_true(unlink.receive_outcome() == "ok", f"unlink gives {unlink.outcome}")


@register_case()
def check_unlink_behind_size_recall(cluster):
    directory, descriptor = open_file_of_dead_writer(cluster, peer_flags=os.O_RDWR)
    BackgroundCall(os.ftruncate, descriptor, 1)
    time.sleep(1)
    BackgroundCall(os.unlink, f"{directory}/source")
    time.sleep(1)
    expect_create_before_takeover(cluster, directory)
