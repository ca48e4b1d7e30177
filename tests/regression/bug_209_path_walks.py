"""A path walk answers from directory keys and prefetched records, and must not depend on a clock."""

import errno
import fcntl
import os
import pathlib
import signal
import struct
import sys
import time

from bug_209_read_leases import build_clock_library
from harness import (
    expect_equal,
    expect_true,
    get_outcome,
    register_case,
    set_user,
    write_file,
)
from system_calls import get_address, libc, raise_on_failure, run_io_uring_entry

MS_BIND = 4096
USER_ID = 1000
CALLERS = (
    *("absolute", "descriptor", "failed_mkdir", "working_directory", "parent", "symlink"),
    *("magic_link", "bind_mount", "chroot", "io_uring"),
)


def acquire_keys(directory):
    for _ in range(40):
        os.access(f"{directory}/missing", os.F_OK)
        time.sleep(0.01)


def open_path(path, descriptor=None):
    """Sends no request after the lookup of the last component."""
    os.close(os.open(path, os.O_PATH, dir_fd=descriptor))


def open_path_with_io_uring(path, _descriptor):
    name = bytearray(os.fsencode(path) + b"\0")
    ioring_op_openat, iosqe_async = 18, 16
    fields = (ioring_op_openat, iosqe_async, 0, 0, 0, get_address(name), 0, os.O_PATH)
    run_io_uring_entry(struct.pack("=BBHiQQII", *fields))


def start_client(cluster):
    """Returns a client that has imported this module, which chroot and setuid can prevent."""
    client = cluster.start_client()
    client.run_call(open_path, "/")
    return client


def prepare_caller(cluster, client, node, caller):
    """Returns a function and arguments that resolve a/b/c. The client's last walk ends at a/b."""
    directory, alias = f"{node}/a/b", f"{cluster.directory}/alias"
    descriptor = client.run_call(os.open, directory, os.O_PATH)
    call = (open_path, "c", descriptor)
    if caller == "absolute":
        call = (open_path, f"{directory}/c", None)
    elif caller == "working_directory":
        client.run_call(os.chdir, directory)
        call = (open_path, "c", None)
    elif caller == "parent":
        call = (open_path, "../c", client.run_call(os.open, f"{directory}/sibling", os.O_PATH))
    elif caller == "symlink":
        os.symlink(directory, alias)
        call = (open_path, f"{alias}/c", None)
    elif caller == "magic_link":
        call = (open_path, f"/proc/self/fd/{descriptor}/c", None)
    elif caller == "bind_mount":
        os.mkdir(alias)
        raise_on_failure(libc.mount(directory.encode(), alias.encode(), None, MS_BIND, None))
        call = (open_path, f"{alias}/c", None)
    elif caller == "io_uring":
        call = (open_path_with_io_uring, f"{directory}/c", None)
    root = client.run_call(os.open, node, os.O_PATH)
    if caller == "chroot":
        client.run_call(os.chroot, directory)
        call = (open_path, "/c", None)
    client.run_call(set_user, USER_ID)
    client.run_call(*call)
    if caller == "failed_mkdir":
        assert client.get_outcome(os.mkdir, "a/b", dir_fd=root) == "EEXIST"
    else:
        client.run_call(os.open, "a/b", os.O_PATH, dir_fd=root)
    return call


@register_case(*(f"{caller}.{change}" for caller in CALLERS for change in ("rename", "chmod")))
def check_walk_after_missed_pause(cluster, variant):
    caller, change = variant.split(".")
    (peer,) = cluster.start_nodes("peer")
    node = cluster.mount_node("node", prefix=["env", *build_clock_library(cluster)])
    for name in ("c", "sibling"):
        os.makedirs(f"{peer}/a/b/{name}")
        acquire_keys(f"{node}/a/b/{name}")
    client = start_client(cluster)
    call = prepare_caller(cluster, client, node, caller)
    cluster.signal_node("node", signal.SIGSTOP, includes_children=True)
    start_time = time.monotonic_ns()
    # Delays the heartbeat that would reveal the takeover.
    cluster.inject_fault("--initiator", "node", "--latency", "100ms")
    cluster.wait_for_takeover("node")
    if change == "rename":
        os.rename(f"{peer}/a/b/c", f"{peer}/a/b/renamed")
    else:
        os.chmod(f"{peer}/a/b", 0o700)
    client.start_call(*call)
    time.sleep(0.1)
    offset = struct.pack("=q", time.monotonic_ns() - start_time)
    write_file(f"{cluster.directory}/clock-offset", offset, "r+b")
    cluster.signal_node("node", signal.SIGCONT, includes_children=True)
    time.sleep(0.3)
    cluster.clear_faults()
    expect_equal(client.receive_outcome(), "ENOENT" if change == "rename" else "EACCES", "the open")


def start_keyed_nodes(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=120)
    os.makedirs(f"{peer}/a/b/c")
    acquire_keys(f"{node}/a/b/c")
    return node, peer


def open_during_signals(path, iteration_count):
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.setitimer(signal.ITIMER_REAL, 0.0005, 0.0005)
    outcomes = {get_outcome(open_path, path) for _ in range(iteration_count)}
    signal.setitimer(signal.ITIMER_REAL, 0)
    return outcomes


@register_case()
def check_walk_with_signals_after_eviction(cluster):
    node, peer = start_keyed_nodes(cluster)
    client = cluster.start_client()
    expect_equal(client.run_call(open_during_signals, f"{node}/a/b/c", 200), {"ok"}, "the opens")
    cluster.inject_fault("--initiator", "node", "--stall")
    cluster.run_tool("evict", "node")
    os.rename(f"{peer}/a/b", f"{peer}/a/renamed")
    client.start_call(open_during_signals, f"{node}/a/b/c", 20)
    time.sleep(0.5)
    cluster.clear_faults()
    expect_equal(client.receive_outcome(), {"ENOENT"}, "the opens after the rename")


# Opens argv[1] for each byte of its input, and prints the errno as one byte.
OPEN_LOOP_SOURCE = """
import os, sys
while os.read(0, 1):
    try:
        os.open(sys.argv[1], os.O_PATH)
        os.write(1, bytes(1))
    except OSError as error:
        os.write(1, bytes([error.errno]))
"""


def fork_with_process_id(process_id):
    clone3, process_ids = 435, bytearray(struct.pack("=i", process_id))
    fields = (0, 0, 0, 0, signal.SIGCHLD, 0, 0, 0, get_address(process_ids), 1)
    return raise_on_failure(libc.syscall(clone3, struct.pack("=10Q", *fields), 80))


@register_case("reused_thread_id", "set_group_id_exec")
def check_walk_with_detached_counter(cluster, variant):
    node, peer = start_keyed_nodes(cluster)
    path = f"{node}/a/b/c"
    (child_input, request_pipe), (reply_pipe, child_output) = os.pipe(), os.pipe()

    def execute_open_loop():
        os.dup2(child_input, 0)
        os.dup2(child_output, 1)
        os.execv(sys.executable, [sys.executable, "-c", OPEN_LOOP_SOURCE, path])

    if (process_id := os.fork()) == 0:
        open_path(path)
        if variant == "set_group_id_exec":
            os.setegid(USER_ID)
            execute_open_loop()
        os._exit(0)
    if variant == "reused_thread_id":
        os.waitpid(process_id, 0)
        if fork_with_process_id(process_id) == 0:
            execute_open_loop()
    os.write(request_pipe, b"1")
    assert os.read(reply_pipe, 1) == bytes(1)
    cluster.inject_fault("--initiator", "node", "--stall")
    cluster.run_tool("evict", "node")
    os.rename(f"{peer}/a/b", f"{peer}/a/renamed")
    os.write(request_pipe, b"2")
    time.sleep(0.5)
    cluster.clear_faults()
    expect_equal(os.read(reply_pipe, 1)[0], errno.ENOENT, "the errno of the second open")


def suppress_counters(process_id):
    """Makes the perf events of a node discard all further calls, as a BPF program can."""
    pidfd_getfd, perf_event_ioc_set_filter = 438, 0x40082406
    process = os.pidfd_open(process_id)
    numbers = [
        int(path.name)
        for path in pathlib.Path(f"/proc/{process_id}/fd").iterdir()
        if get_outcome(os.readlink, path) == "anon_inode:[perf_event]"
    ]
    assert len(numbers) >= 4
    for number in numbers:
        event = raise_on_failure(libc.syscall(pidfd_getfd, process, number, 0))
        fcntl.ioctl(event, perf_event_ioc_set_filter, b"id == -2\0")
        os.close(event)


@register_case("open", "stat", "failed_mkdir")
def check_walk_with_suppressed_counter(cluster, variant):
    cluster.require_call_counters()
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=120)
    os.mkdir(f"{peer}/a")
    write_file(f"{peer}/a/file", b"")
    descriptor = os.open(f"{node}/a/file", os.O_PATH)
    suppress_counters(cluster.node_process_ids["node"])
    client = cluster.start_client()
    if variant == "open":
        open_path(f"{node}/a/file")
    else:
        get_outcome(os.stat if variant == "stat" else os.mkdir, f"{node}/a/file")
    client.run_call(os.chmod, f"{peer}/a/file", 0o400)
    expect_equal(os.fstat(descriptor).st_mode & 0o777, 0o400, "the mode")


@register_case("call_counters=off")
def check_status_names_reason_for_missing_counters(cluster, variant):
    cluster.require_call_counters()
    cluster.start_nodes("peer", lease_seconds=20)
    cluster.mount_node("node", variant)
    states = {node["name"]: node["call_counters"] for node in cluster.get_json("status")["nodes"]}
    expect_equal(states, {"peer": "on", "node": f"the mount has {variant}"}, "the states")
    expect_true(variant in str(cluster.run_tool("status")), "the text names the reason")


@register_case()
def check_prefetch_is_not_older_than_parent(cluster):
    """`open` was never both searchable and the parent of `secret`."""
    node, peer = start_keyed_nodes(cluster)
    os.mkdir(f"{peer}/a/open", 0o755)
    write_file(f"{peer}/a/open/secret", b"")
    open_path(f"{node}/a/open/secret")
    sector = os.stat(f"{peer}/a/open").st_ino * 8
    os.chmod(f"{peer}/a/open", 0o700)
    client = start_client(cluster)
    client.run_call(set_user, USER_ID)
    cluster.inject_fault("--initiator", "node", "--sectors", f"{sector}-{sector}", "--stall")
    client.start_call(open_path, f"{node}/a/open/secret")
    time.sleep(0.5)
    os.unlink(f"{peer}/a/open/secret")
    os.chmod(f"{peer}/a/open", 0o755)
    cluster.clear_faults()
    expect_equal(client.receive_outcome(), "ENOENT", "the open")


@register_case()
def check_prefetch_does_not_undo_local_rename(cluster):
    node, peer = start_keyed_nodes(cluster)
    os.makedirs(f"{peer}/a/parent/old")
    sector = os.stat(f"{peer}/a").st_ino * 8
    parent = os.open(f"{node}/a/parent", os.O_PATH)
    child = os.open("old", os.O_PATH, dir_fd=parent)
    client = start_client(cluster)
    cluster.inject_fault("--initiator", "node", "--sectors", f"{sector}-{sector + 7}", "--stall")
    client.start_call(open_path, f"{node}/a/parent/old")
    time.sleep(0.5)
    os.rename("old", "new", src_dir_fd=parent, dst_dir_fd=parent)
    cluster.clear_faults()
    client.receive_outcome()
    expect_equal(os.readlink(f"/proc/self/fd/{child}"), f"{node}/a/parent/new", "the kernel's path")


@register_case("path", "symlink", "dot", "parent", "descriptor")
def check_stat_of_keyed_directory_has_current_time(cluster, variant):
    node, peer = start_keyed_nodes(cluster)
    os.symlink(f"{node}/a/b", f"{cluster.directory}/alias")
    target = {
        "path": f"{node}/a/b",
        "symlink": f"{cluster.directory}/alias",
        "dot": f"{node}/a/b/.",
        "parent": f"{node}/a/b/c/..",
        "descriptor": os.open(f"{node}/a/b", os.O_PATH),
    }[variant]
    for index in range(20):
        previous_time = os.stat(target).st_mtime_ns
        os.mknod(f"{peer}/a/b/{index}")
        expect_true(os.stat(target).st_mtime_ns > previous_time, "st_mtime missed a peer's create")


@register_case()
def check_reads_do_not_depend_on_depth(cluster):
    cluster.require_call_counters()
    (node,) = cluster.start_nodes("node", lease_seconds=120)
    directory = node + "/d" * 12
    os.makedirs(directory)
    write_file(f"{directory}/file", b"")
    acquire_keys(directory)

    def get_read_count():
        return cluster.get_json("fault", "--counters")["initiators"]["node"]["reads"]

    start_count = get_read_count()
    for _ in range(200):
        os.stat(f"{directory}/file")
    mean_count = (get_read_count() - start_count) / 200
    expect_true(mean_count < 4, f"a stat takes {mean_count} reads instead of 3")
