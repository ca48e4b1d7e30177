"""Calls with which a client uses advisory locks."""

import fcntl
import os


def open_locked_file(path):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    return descriptor


def revoke_locks(cluster, node_name):
    cluster.pause_until_takeover(node_name)
    cluster.resume_until_rejoin(node_name)
