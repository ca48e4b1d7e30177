"""Callers in a container below the node work, and those outside its PID namespace are refused."""

import os

from case_cluster import list_descendants
from framework import CaseSkipped
from harness import expect_equal, get_outcome, read_file, register_case, write_file
from system_calls import libc, raise_on_failure

# pidfd_getfd(2) has this number on all architectures.
SYS_PIDFD_GETFD = 438


def start_node_in_container(cluster):
    """Returns the mount points of "node", which has a PID namespace of its own, and of "peer"."""
    [peer] = cluster.start_nodes("peer", lease_seconds=20)
    write_file(f"{peer}/file", b"data")
    # The node needs a mount namespace for its /proc, and this propagates its mount from there.
    path = cluster.get_mount_point("node")
    result = cluster.run_command("mount", "--mkdir", "--make-shared", "-t", "tmpfs", "none", path)
    assert result.returncode == 0, result.stderr
    prefix = ("unshare", "--pid", "--fork", "--mount-proc", "--propagation", "unchanged")
    return cluster.mount_node("node", prefix=prefix), peer


def make_container_prefix(cluster):
    """Returns the command that runs a program in the PID namespace of "node"."""
    return "nsenter", f"--pid=/proc/{cluster.node_process_ids['node']}/ns/pid_for_children"


@register_case()
def check_hidden_caller_is_refused(cluster):
    node, peer = start_node_in_container(cluster)
    expect_equal(get_outcome(read_file, f"{node}/file"), "EACCES", "the read")
    expect_equal(get_outcome(write_file, f"{node}/new", b"data"), "EACCES", "the creation")
    expect_equal(get_outcome(os.unlink, f"{node}/file"), "EACCES", "the unlink")
    expect_equal(get_outcome(os.listdir, node), "EACCES", "the listing")
    expect_equal(os.statvfs(node).f_blocks, os.statvfs(peer).f_blocks, "f_blocks")
    expect_equal(cluster.read_log("node").count("--pid=host"), 1, "the number of warnings")
    result = cluster.run_command(*make_container_prefix(cluster), "cat", f"{node}/file")
    expect_equal(result.stdout, "data", f"the contents inside the namespace ({result.stderr})")


@register_case()
def check_passed_descriptor_is_refused(cluster):
    node, peer = start_node_in_container(cluster)
    opener = cluster.start_client(make_container_prefix(cluster))
    number = opener.run_call(os.open, f"{node}/file", os.O_RDWR)
    [process_id] = list_descendants(opener.process_id)
    process = os.pidfd_open(process_id)
    descriptor = raise_on_failure(libc.syscall(SYS_PIDFD_GETFD, process, number, 0))
    expect_equal(get_outcome(os.pread, descriptor, 4, 0), "EACCES", "the read")
    expect_equal(get_outcome(os.pwrite, descriptor, b"new", 0), "EACCES", "the write")
    expect_equal(get_outcome(os.ftruncate, descriptor, 0), "EACCES", "the truncation")
    expect_equal(get_outcome(os.close, descriptor), "ok", "the close")
    expect_equal(read_file(f"{peer}/file"), b"data", "the contents")


@register_case("root", "user_namespace")
def check_container_below_node(cluster, variant):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    options = ["--user", "--map-root-user"] if variant == "user_namespace" else []
    script = "cp /bin/echo program && ./program data >draft && mv draft file"
    command = ["unshare", *options, "--pid", "--fork", "--mount", "sh", "-c", script]
    result = cluster.run_command(*command, cwd=node)
    expect_equal(result.returncode, 0, f"the exit code ({result.stderr})")
    expect_equal(read_file(f"{peer}/file"), b"data\n", "the contents")


@register_case()
def check_loop_device_reads_image(cluster):
    """A kernel thread reads the image, as for a container image of Apptainer."""
    initial_namespace = "pid:[4026531836]"
    if os.readlink("/proc/self/ns/pid") != initial_namespace:
        raise CaseSkipped("kernel threads are outside the PID namespace of the test")
    if cluster.run_command("losetup", "--find").returncode != 0:
        raise CaseSkipped("no loop device is available")
    (node,) = cluster.start_nodes("node", lease_seconds=20)
    write_file(f"{node}/image", data := os.urandom(1 << 20))
    result = cluster.run_command("losetup", "--find", "--show", "--read-only", f"{node}/image")
    assert result.returncode == 0, result.stderr
    with open(result.stdout.strip(), "rb") as device:
        # The kernel defers this until the last close.
        cluster.run_command("losetup", "--detach", device.name).check_returncode()
        expect_equal(get_outcome(device.read), data, "the contents")
