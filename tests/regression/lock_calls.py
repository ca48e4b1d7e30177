"""Calls with which a client uses advisory locks."""

import fcntl
import os
import struct

from harness import get_outcome


def open_locked_file(path):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    return descriptor


def set_byte_lock(descriptor, offset, lock_type=fcntl.F_WRLCK):
    """Returns "ok", or the name of the errno of the non-blocking OFD lock request."""
    request = struct.pack("hhqqi4x", lock_type, os.SEEK_SET, offset, 1, 0)
    outcome = get_outcome(fcntl.fcntl, descriptor, fcntl.F_OFD_SETLK, request)
    return outcome if isinstance(outcome, str) else "ok"


def revoke_locks(cluster, node_name):
    cluster.pause_until_takeover(node_name)
    cluster.resume_until_rejoin(node_name)
