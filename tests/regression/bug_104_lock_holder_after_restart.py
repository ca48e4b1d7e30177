"""A process whose lock ended with a mount changes nothing through the node's next mount."""

import fcntl
import os
import signal

from harness import expect_equal, get_outcome, read_file, register_case, write_file
from lock_calls import open_locked_file
from mapped_stores import store_and_sync
from system_calls import Mapping


@register_case("SIGKILL", "SIGTERM")
def check_only_holder_is_refused(cluster, variant):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    write_file(f"{root}/stale", b"stale")
    holder, former_holder = cluster.start_client(), cluster.start_client()
    lock = holder.run_call(open_locked_file, f"{root}/lock")
    former_lock = former_holder.run_call(open_locked_file, f"{root}/other_lock")
    former_holder.run_call(fcntl.flock, former_lock, fcntl.LOCK_UN)
    former_holder.run_call(os.open, f"{root}/lock", os.O_RDONLY)
    for mode in (fcntl.LOCK_SH, fcntl.LOCK_UN):
        descriptor = former_holder.run_call(os.open, f"{root}/stale", os.O_RDONLY)
        former_holder.run_call(fcntl.lockf, descriptor, mode)
    for _ in range(2):
        cluster.stop_node("node", signal.Signals[variant])
        cluster.mount_node("node")

    paths = (f"{root}/stale", f"{root}/catalog")
    expect_equal(former_holder.get_outcome(write_file, paths[1], b"newer"), "ok", "a bystander")
    expect_equal(holder.get_outcome(os.rename, *paths), "EIO", "the holder's rename")
    mapping = holder.run_call(Mapping, holder.run_call(os.open, paths[1], os.O_RDWR))
    expect_equal(holder.get_outcome(store_and_sync, mapping, b"stale"), "EIO", "the holder's msync")
    expect_equal(get_outcome(read_file, paths[1]), b"newer", "the catalog")
    holder.get_outcome(os.close, lock)
    expect_equal(holder.get_outcome(os.rename, *paths), "ok", "a rename after the close")


@register_case("SIGKILL", "SIGTERM")
def check_restart_under_another_name(cluster, variant):
    root, live_peer = cluster.start_nodes("node", "peer")
    holder, peer_holder = cluster.start_client(), cluster.start_client()
    lock = holder.run_call(open_locked_file, f"{root}/lock")
    peer_holder.run_call(open_locked_file, f"{live_peer}/other_lock")
    cluster.stop_node("node", signal.Signals[variant])
    cluster.wait_for_takeover("node")
    root = cluster.mount_node("renamed")

    expect_equal(holder.get_outcome(os.mkdir, f"{root}/stale"), "EIO", "the holder's mkdir")
    expect_equal(peer_holder.get_outcome(os.mkdir, f"{root}/other"), "ok", "an intact lock's mkdir")
    holder.get_outcome(os.close, lock)
    expect_equal(holder.get_outcome(os.mkdir, f"{root}/stale"), "ok", "a mkdir after the close")
