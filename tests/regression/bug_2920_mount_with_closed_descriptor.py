"""A node that starts with a closed standard descriptor keeps its helper.

The control redirects the same descriptors to /dev/null.
"""

import contextlib
import mmap
import os

from case_cluster import list_mount_points
from harness import expect_equal, register_case, wait_until, write_file

# The node's calls take milliseconds, and two lease periods bound any wait.
LEASE_SECONDS = 4
TIMEOUT_SECONDS = 3 * LEASE_SECONDS
REDIRECTIONS = {"stdin": "<&-", "stderr": "2>&-"}


def start_mount(cluster, redirection):
    """Returns the mount point and the process id of `diskbound mount`."""
    mount_point = cluster.get_mount_point("node")
    os.mkdir(mount_point)
    if cluster.is_control:
        redirection = redirection.replace("&-", "/dev/null")
    command = [cluster.binary, "mount", cluster.device, mount_point, "--node-name", "node"]
    return mount_point, cluster.start_process("sh", "-c", f'exec "$@" {redirection}', "-", *command)


def append_record(path):
    write_file(path, b"record", "ab")


def load_after_peer_write(path, peer_path):
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
        assert mapping[:3] == b"old"
        write_file(peer_path, b"new", "r+b")
        return mapping[:3]


@register_case(*REDIRECTIONS)
def check_append_after_peer_truncation(cluster, variant):
    [peer] = cluster.start_nodes("peer", lease_seconds=LEASE_SECONDS)
    node, process_id = start_mount(cluster, REDIRECTIONS[variant])
    assert cluster.wait_for_exit(process_id) == 0
    write_file(f"{peer}/log", bytes(20_000))
    assert os.stat(f"{node}/log").st_size == 20_000
    os.truncate(f"{peer}/log", 0)
    client = cluster.start_client()
    client.start_call(append_record, f"{node}/log")
    expect_equal(client.receive_outcome(TIMEOUT_SECONDS), "ok", "the append")


@register_case()
def check_peer_writes_mapped_file(cluster):
    [peer] = cluster.start_nodes("peer", lease_seconds=LEASE_SECONDS)
    node, process_id = start_mount(cluster, "<&-")
    assert cluster.wait_for_exit(process_id) == 0
    write_file(f"{peer}/file", b"old")
    client = cluster.start_client()
    client.start_call(load_after_peer_write, f"{node}/file", f"{peer}/file")
    expect_equal(client.receive_outcome(TIMEOUT_SECONDS), b"new", "the peer's write and the load")


@register_case()
def check_mount_returns(cluster):
    cluster.create_volume(lease_seconds=20)
    node, process_id = start_mount(cluster, "<&- >&-")
    wait_until(lambda: node in list_mount_points(), "the volume is mounted")
    with contextlib.suppress(RuntimeError):
        cluster.wait_for_exit(process_id, TIMEOUT_SECONDS)
    expect_equal(cluster.poll_process(process_id), 0, "the exit code of mount")
