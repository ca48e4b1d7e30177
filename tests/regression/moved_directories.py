"""A job directory that a peer moves from one state directory to another."""

import os

from harness import write_file


def start_job_queue(cluster, **settings):
    """Returns the mount points of "node" and "peer". Each file STATE/state contains STATE."""
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20, **settings)
    for state in ("queued", "running"):
        os.mkdir(f"{peer}/{state}")
        write_file(f"{peer}/{state}/state", state.encode())
    os.mkdir(f"{peer}/queued/job")
    return node, peer


def move_job(mount_point):
    os.rename(f"{mount_point}/queued/job", f"{mount_point}/running/job")
