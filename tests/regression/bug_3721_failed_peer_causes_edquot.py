"""A failed peer's report of an unnamed file must not count once that file has a name.

In the control cases, the peer does not fail.
"""

import os
import signal

from harness import expect_equal, get_outcome, register_case
from lun_file import SLOT_TABLE_SECTOR
from snapshot_commands import run_diskbound
from stalled_peers import DEFAULT_SLOT_COUNT

MIB = 1 << 20


def publish_file_on_peer(cluster, lease_seconds):
    """Returns the mount point of "node"."""
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=lease_seconds)
    run_diskbound(cluster, "project", "create", f"{peer}/p")
    run_diskbound(cluster, "quota", "set", f"{peer}/p", "--bytes", 40 * MIB)
    # A node applies a limit from its next commit on.
    os.mkdir(f"{node}/other")
    directory = os.open(f"{peer}/p", os.O_RDONLY)
    descriptor = os.open(f"{peer}/p", os.O_TMPFILE | os.O_WRONLY)
    for _ in range(25):
        os.write(descriptor, bytes(MIB))
    os.link(f"/proc/self/fd/{descriptor}", "scene", dst_dir_fd=directory)
    os.close(descriptor)
    os.close(directory)
    return node


@register_case("killed", "paused")
def check_published_file_counts_once(cluster, variant):
    node = publish_file_on_peer(cluster, lease_seconds=10)
    if not cluster.is_control:
        cluster.signal_node("peer", signal.SIGKILL if variant == "killed" else signal.SIGSTOP)
    descriptor = os.open(f"{node}/p", os.O_TMPFILE | os.O_WRONLY)
    # A call that awaits a takeover can time out on a loaded machine.
    outcome = get_outcome(os.write, descriptor, bytes(4096))
    if outcome == "ETIMEDOUT":
        outcome = get_outcome(os.write, descriptor, bytes(4096))
    expect_equal(outcome, 4096, "the write")


# The peer can lower its report before the fault starts.
@register_case(wrong_result="the write: 'EDQUOT',", is_intermittent=True)
def check_write_beside_peer_that_cannot_commit(cluster):
    node = publish_file_on_peer(cluster, lease_seconds=20)
    if not cluster.is_control:
        sectors = f"{SLOT_TABLE_SECTOR + DEFAULT_SLOT_COUNT}-{1 << 60}"
        cluster.inject_fault("--initiator", "peer", "--kind", "caw", "--sectors", sectors, "--stall")
    descriptor = os.open(f"{node}/p", os.O_TMPFILE | os.O_WRONLY)
    outcome = get_outcome(os.write, descriptor, bytes(4096))
    cluster.clear_faults()
    expect_equal(outcome, 4096, "the write")
