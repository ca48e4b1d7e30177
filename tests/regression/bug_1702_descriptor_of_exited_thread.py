"""A descriptor has its opener's lost locks even after the thread that opened it has exited."""

import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from bug_1501_passed_descriptors import LockedCatalog, change_file, pass_descriptor
from harness import expect_equal, read_file, register_case, write_file
from lock_calls import open_locked_file, revoke_locks
from system_calls import PAGE_SIZE


def open_in_thread(path):
    with ThreadPoolExecutor() as executor:
        return executor.submit(os.open, path, os.O_RDWR).result()


@register_case("pwrite", "store")
def check_descriptor_of_exited_thread(cluster, variant):
    node, peer = cluster.start_nodes("node", "peer")
    write_file(f"{peer}/catalog", b"older".ljust(PAGE_SIZE))
    holder, receiver = cluster.start_client(), cluster.start_client()
    original = holder.run_call(open_in_thread, f"{node}/catalog")
    holder.run_call(open_locked_file, f"{node}/lock")
    descriptor = pass_descriptor(holder, receiver, original)
    holder.run_call(os.close, original)
    revoke_locks(cluster, "node")
    write_file(f"{peer}/catalog", b"newer", "r+b")
    outcome = receiver.get_outcome(change_file, descriptor, variant)
    contents = read_file(f"{peer}/catalog").rstrip()
    expect_equal((outcome, contents), ("EIO", b"newer"), f"the {variant} and the catalog")


def open_in_child(path):
    parent_channel, child_channel = socket.socketpair()
    if os.fork() == 0:
        socket.send_fds(child_channel, [b"x"], [os.open(path, os.O_RDWR)])
        os._exit(0)
    os.wait()
    return socket.recv_fds(parent_channel, 1, 1)[1][0]


@register_case("pwrite", "store")
def check_descriptor_of_exited_process(cluster, variant):
    node, peer = cluster.start_nodes("node", "peer")
    holder, receiver = cluster.start_client(), cluster.start_client()
    write_file(f"{peer}/catalog", b"older".ljust(PAGE_SIZE))
    # Start times have a resolution of 10 ms.
    time.sleep(0.02)
    original = holder.run_call(open_in_child, f"{node}/catalog")
    holder.run_call(open_locked_file, f"{node}/lock")
    descriptor = pass_descriptor(holder, receiver, original)
    holder.run_call(os.close, original)
    revoke_locks(cluster, "node")
    write_file(f"{peer}/catalog", b"newer", "r+b")
    outcome = receiver.get_outcome(change_file, descriptor, variant)
    contents = read_file(f"{peer}/catalog").rstrip()
    expect_equal((outcome, contents), ("EIO", b"newer"), f"the {variant} and the catalog")


@register_case("pwrite", "store", "kept_by_holder")
def check_receiver_is_younger_than_descriptor(cluster, variant):
    catalog = LockedCatalog(cluster)
    holder, opener = catalog.holder, catalog.other
    original = opener.run_call(os.open, catalog.path, os.O_RDWR)
    forwarded = pass_descriptor(opener, holder, original)
    os.unlink(f"{cluster.directory}/descriptors")
    # Start times have a resolution of 10 ms.
    time.sleep(0.02)
    receiver = cluster.start_client()
    descriptor = pass_descriptor(holder, receiver, forwarded)
    if variant != "kept_by_holder":
        holder.run_call(os.close, forwarded)
    catalog.revoke_lock()
    method = "store" if variant == "store" else "pwrite"
    expect_equal(receiver.get_outcome(change_file, descriptor, method), "EIO", method)
    catalog.expect_successor_data()
