"""A descriptor that moves between processes does not let a lost lock's holder change a file."""

import os
import socket

from harness import (
    expect_equal,
    get_outcome,
    read_file,
    register_case,
    wait_until,
    write_file,
)
from lock_calls import open_locked_file, revoke_locks
from mapped_stores import store_and_sync
from system_calls import (
    PAGE_SIZE,
    Mapping,
    invoke_optional_syscall,
    submit_aio,
    submit_io_uring,
)
from transfer_calls import write_data


def copy_descriptor(process_id, descriptor):
    return invoke_optional_syscall("pidfd_getfd", os.pidfd_open(process_id), descriptor, 0)


def send_descriptor(socket_path, descriptor):
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as channel:
        wait_until(lambda: channel.connect_ex(socket_path) == 0, "the receiver is listening")
        socket.send_fds(channel, [b"x"], [descriptor])


def receive_descriptor(socket_path):
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as channel:
        channel.bind(socket_path)
        return socket.recv_fds(channel, 1, 1)[1][0]


def pass_descriptor(sender, receiver, descriptor):
    """Returns the number that `descriptor` of `sender` has in `receiver`."""
    socket_path = f"{sender.cluster.directory}/descriptors"
    receiver.start_call(receive_descriptor, socket_path)
    sender.run_call(send_descriptor, socket_path, descriptor)
    return receiver.receive_outcome()


class LockedCatalog:
    """`holder` has the lock that protects the file `path`. `other` is not related to it."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.root, peer = cluster.start_nodes("node", "peer")
        self.path, self.peer_path = f"{self.root}/catalog", f"{peer}/catalog"
        write_file(self.peer_path, b"older".ljust(PAGE_SIZE))
        self.holder, self.other = cluster.start_client(), cluster.start_client()
        self.lock = self.holder.run_call(open_locked_file, f"{self.root}/lock")

    def revoke_lock(self):
        revoke_locks(self.cluster, "node")
        write_file(self.peer_path, b"newer", "r+b")

    def expect_successor_data(self):
        expect_equal(read_file(self.peer_path), b"newer".ljust(PAGE_SIZE), "the catalog")


def map_and_load(descriptor):
    mapping = Mapping(descriptor)
    mapping.load_bytes(0, 1)
    return mapping


@register_case("socket", "pidfd_getfd", "page_cached_by_sender")
def check_holder_maps_received_descriptor(cluster, variant):
    catalog = LockedCatalog(cluster)
    holder, sender = catalog.holder, catalog.other
    catalog.revoke_lock()
    original = sender.run_call(os.open, catalog.path, os.O_RDWR)
    sender_mapping = sender.run_call(map_and_load, original)
    if variant == "pidfd_getfd":
        descriptor = holder.run_call(copy_descriptor, sender.process_id, original)
    else:
        descriptor = pass_descriptor(sender, holder, original)
    mapping = holder.run_call(Mapping, descriptor)
    holder.run_call(os.close, descriptor)
    if variant == "page_cached_by_sender":
        sender.run_call(sender_mapping.load_bytes, 0, 1)
    expect_equal(holder.get_outcome(store_and_sync, mapping, b"stale"), "EIO", "the holder's msync")
    catalog.expect_successor_data()


@register_case("before_page_read", "after_page_read", "closed_before_writeback")
def check_mapper_receives_lost_lock(cluster, variant):
    catalog = LockedCatalog(cluster)
    mapper = catalog.other
    catalog.revoke_lock()
    descriptor = mapper.run_call(os.open, catalog.path, os.O_RDWR)
    mapping = mapper.run_call(Mapping if variant == "before_page_read" else map_and_load, descriptor)
    lock = pass_descriptor(catalog.holder, mapper, catalog.lock)
    mapper.run_call(mapping.store_bytes, 0, b"stale")
    if variant == "closed_before_writeback":
        mapper.get_outcome(os.close, lock)
    mapper.get_outcome(mapping.sync_pages)
    catalog.expect_successor_data()


def change_file(descriptor, method):
    if method == "pwrite":
        os.pwrite(descriptor, b"stale", 0)
    elif method == "ftruncate":
        os.ftruncate(descriptor, 0)
    elif method == "fallocate":
        os.posix_fallocate(descriptor, 0, 2 * PAGE_SIZE)
    elif method == "aio":
        write_data(submit_aio, descriptor, b"stale", 0)
    elif method == "io_uring_worker":
        write_data(submit_io_uring, descriptor, b"stale", 0, uses_worker=True)
    else:
        store_and_sync(Mapping(descriptor), b"stale")


@register_case("pwrite", "ftruncate", "fallocate", "aio", "io_uring_worker", "store")
def check_receiver_uses_descriptor_of_holder(cluster, variant):
    catalog = LockedCatalog(cluster)
    holder, receiver = catalog.holder, catalog.other
    original = holder.run_call(os.open, catalog.path, os.O_RDWR)
    descriptor = pass_descriptor(holder, receiver, original)
    holder.run_call(os.close, original)
    catalog.revoke_lock()
    expect_equal(receiver.get_outcome(change_file, descriptor, variant), "EIO", variant)
    catalog.expect_successor_data()
    outcome = receiver.get_outcome(write_file, f"{catalog.root}/unrelated", b"data")
    expect_equal(outcome, "ok", "a write through the receiver's own descriptor")
    if variant == "pwrite":
        holder.get_outcome(os.close, catalog.lock)
        outcome = receiver.get_outcome(change_file, descriptor, variant)
        expect_equal(outcome, "ok", "pwrite after the close of the lock")


def start_daemon(path, lock, method):
    """Returns a socket of an orphan without `lock`, whose exited parent has opened `path`."""
    channel, daemon_channel = socket.socketpair()
    if os.fork() != 0:
        os.wait()
        return channel.detach()
    try:
        os.close(lock)
        descriptor = os.open(path, os.O_RDWR)
        if os.fork() == 0:
            daemon_channel.recv(1)
            daemon_channel.send(get_outcome(change_file, descriptor, method).encode())
    finally:
        os._exit(0)


@register_case("pwrite", "store")
def check_daemon_of_holder(cluster, variant):
    catalog = LockedCatalog(cluster)
    holder, other = catalog.holder, catalog.other
    other_path = f"{catalog.root}/unrelated"
    write_file(other_path, b"older")
    channel = holder.run_call(start_daemon, catalog.path, catalog.lock, variant)
    placeholder = other.run_call(os.open, os.devnull, os.O_RDONLY)
    # In the holder's session, its daemon could be the holder's.
    other.run_call(os.setsid)
    other_channel = other.run_call(start_daemon, other_path, placeholder, variant)
    catalog.revoke_lock()
    holder.run_call(os.write, channel, b"x")
    expect_equal(holder.run_call(os.read, channel, 16), b"EIO", f"the daemon's {variant}")
    catalog.expect_successor_data()
    other.run_call(os.write, other_channel, b"x")
    expect_equal(other.run_call(os.read, other_channel, 16), b"ok", f"another daemon's {variant}")


@register_case()
def check_opener_keeps_log_that_holder_shares(cluster):
    catalog = LockedCatalog(cluster)
    holder, opener = catalog.holder, catalog.other
    log = opener.run_call(os.open, f"{catalog.root}/log", os.O_WRONLY | os.O_CREAT)
    shared_log = pass_descriptor(opener, holder, log)
    opener.run_call(os.fsync, log)
    catalog.revoke_lock()
    expect_equal(holder.get_outcome(os.write, shared_log, b"x"), "EIO", "the holder's write")
    expect_equal(opener.get_outcome(os.write, log, b"x"), 1, "the opener's write")


def change_file_in_child(descriptor):
    process_id = os.fork()
    if process_id == 0:
        os._exit(get_outcome(change_file, descriptor, "pwrite") == "EIO")
    return "EIO" if os.waitpid(process_id, 0)[1] else "ok"


@register_case("pwrite", "store", "kept_by_holder", "forking_server")
def check_server_uses_descriptor_forwarded_by_holder(cluster, variant):
    catalog = LockedCatalog(cluster)
    holder, opener, server = catalog.holder, catalog.other, cluster.start_client()
    catalog.revoke_lock()
    original = opener.run_call(os.open, catalog.path, os.O_RDWR)
    forwarded = pass_descriptor(opener, holder, original)
    descriptor = server.run_call(copy_descriptor, holder.process_id, forwarded)
    if variant != "kept_by_holder":
        holder.run_call(os.close, forwarded)
    if variant == "forking_server":
        outcome = server.run_call(change_file_in_child, descriptor)
    else:
        method = "store" if variant == "store" else "pwrite"
        outcome = server.get_outcome(change_file, descriptor, method)
    expect_equal(outcome, "EIO", "the server's write")
    catalog.expect_successor_data()


@register_case()
def check_server_uses_descriptor_of_unrelated_client(cluster):
    catalog = LockedCatalog(cluster)
    client, server = catalog.other, cluster.start_client()
    catalog.revoke_lock()
    original = client.run_call(os.open, catalog.path, os.O_RDWR)
    descriptor = pass_descriptor(client, server, original)
    client.run_call(os.close, original)
    for method in ("pwrite", "store"):
        expect_equal(server.get_outcome(change_file, descriptor, method), "ok", method)


@register_case("descriptor_open", "unmapped", "lock_closed")
def check_receiver_of_lost_lock_stores_to_cached_page(cluster, variant):
    catalog = LockedCatalog(cluster)
    reader, receiver = catalog.other, cluster.start_client()
    catalog.revoke_lock()
    original = reader.run_call(os.open, catalog.path, os.O_RDWR)
    descriptor = receiver.run_call(copy_descriptor, reader.process_id, original)
    mapping = receiver.run_call(Mapping, descriptor)
    reader_mapping = reader.run_call(map_and_load, original)
    if variant == "unmapped":
        receiver.run_call(os.close, descriptor)
    lock = pass_descriptor(catalog.holder, receiver, catalog.lock)
    receiver.run_call(mapping.store_bytes, 0, b"stale")
    if variant == "unmapped":
        receiver.run_call(mapping.unmap_pages)
    elif variant == "lock_closed":
        receiver.get_outcome(os.close, lock)
    reader.get_outcome(reader_mapping.sync_pages)
    catalog.expect_successor_data()


def fork_mapper(path, socket_path):
    """Returns the id of a child that has a mapping of `path`, and has never had its descriptor."""
    descriptor = os.open(path, os.O_RDWR)
    mapping = map_and_load(descriptor)
    os.close(descriptor)
    mapping.load_bytes(0, 1)
    process_id = os.fork()
    if process_id == 0:
        try:
            receive_descriptor(socket_path)
            mapping.store_bytes(0, b"stale")
            mapping.unmap_pages()
        finally:
            os._exit(0)
    return process_id


@register_case()
def check_receiver_of_lost_lock_unmaps_inherited_mapping(cluster):
    catalog = LockedCatalog(cluster)
    catalog.revoke_lock()
    socket_path = f"{cluster.directory}/descriptors"
    process_id = catalog.other.run_call(fork_mapper, catalog.path, socket_path)
    catalog.holder.run_call(send_descriptor, socket_path, catalog.lock)
    expect_equal(catalog.other.run_call(os.waitpid, process_id, 0)[1], 0, "the child's status")
    catalog.expect_successor_data()
