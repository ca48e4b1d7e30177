"""The kernel checks fchmod against its cached owner, without a request."""

import os
import signal
import time

from harness import expect_equal, get_outcome, register_case, set_user

USER_ID = 1000


def open_as_user(cluster, path, flags):
    client = cluster.start_client()
    client.run_call(set_user, USER_ID)
    return client, client.run_call(os.open, path, flags)


@register_case("O_RDONLY", "O_WRONLY")
def check_new_owner_changes_mode(cluster, variant):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    writer = os.open(f"{peer}/file", os.O_RDWR | os.O_CREAT)
    os.fchmod(writer, 0o666)
    client, descriptor = open_as_user(cluster, f"{node}/file", getattr(os, variant))
    os.write(writer, b"unsynced")
    os.fchown(writer, USER_ID, 0)
    expect_equal(client.get_outcome(os.fchmod, descriptor, 0o600), "ok", "fchmod by the owner")


@register_case()
def check_chown_beside_paused_reader(cluster):
    node, peer = cluster.start_nodes("node", "peer")
    os.mknod(f"{peer}/file", 0o644)
    os.open(f"{node}/file", os.O_RDONLY)
    cluster.signal_node("node", signal.SIGSTOP)
    expect_equal(get_outcome(os.chown, f"{peer}/file", USER_ID, 0), "ok", "chown")


@register_case()
def check_new_owner_of_directory(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    os.mkdir(f"{peer}/directory")
    client, descriptor = open_as_user(cluster, f"{node}/directory", os.O_RDONLY)
    os.chown(f"{peer}/directory", USER_ID, 0)
    expect_equal(client.get_outcome(os.fchmod, descriptor, 0o700), "ok", "fchmod by the owner")


@register_case("unreported", "in_slot", "in_open_list")
def check_new_owner_after_write_only_creation(cluster, variant):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    client = cluster.start_client()
    for index in range(40 if variant == "in_open_list" else 0):
        client.run_call(os.open, f"{node}/{index}", os.O_WRONLY | os.O_CREAT)
    descriptor = client.run_call(os.open, f"{node}/file", os.O_WRONLY | os.O_CREAT)
    if variant != "unreported":
        # Lets the node report the file in a heartbeat, and the peer read that.
        time.sleep(3)
    client.run_call(set_user, USER_ID)
    os.chown(f"{peer}/file", USER_ID, 0)
    expect_equal(client.get_outcome(os.fchmod, descriptor, 0o600), "ok", "fchmod by the owner")
