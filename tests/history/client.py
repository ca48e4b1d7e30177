"""One sequential POSIX client whose operations are recorded."""

import contextlib
import errno
import json
import os
import random
import socket
import time

from history import FAULT_ERRORS

ROOT_NAME = "history"
EPOCH_SECONDS = 2
MAX_RETRY_COUNT = 3


class Client:
    """Paths are relative to `root`, so that an unmounted mount point cannot pass for the volume."""

    def __init__(self, collector_address, mount_point, node_index, node_count):
        host, port = collector_address.rsplit(":", 1)
        self.connection = socket.create_connection((host, int(port)))
        self.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.replies = self.connection.makefile("rb")
        self.mount_point = mount_point
        self.node_index = node_index
        self.node_count = node_count
        self.name = f"{node_index}/{random.getrandbits(40):x}"
        self.root = None
        self.is_disconnected = True
        self.epoch = 0
        self.failed_key = None

    def open_root(self):
        """Opens the root again if the node has exited. Returns whether it is open."""
        if self.is_disconnected:
            self.close_root()
            with contextlib.suppress(OSError):
                self.root = os.open(
                    os.path.join(self.mount_point, ROOT_NAME), os.O_DIRECTORY
                )
                self.is_disconnected = False
        return not self.is_disconnected

    def close_root(self):
        if self.root is not None:
            close_quietly(self.root)
            self.root = None

    def close(self):
        self.close_root()
        # The collector closes its side after it has written the last event.
        self.connection.shutdown(socket.SHUT_WR)
        self.replies.read()
        self.replies.close()
        self.connection.close()

    def choose_key(self):
        """About four nodes share a key for one epoch, which bounds the checker's search.

        The step after a failed call uses that call's key again, where a late effect would show.
        """
        key, self.failed_key = self.failed_key, None
        return key or f"{self.epoch}-{random.randrange(max(1, self.node_count // 4))}"

    def send_event(self, event_type, *fields):
        self.connection.sendall(
            json.dumps([event_type, self.name, *fields]).encode() + b"\n"
        )

    def record_invocation(self, workload_name, key, function, arguments):
        self.send_event("invoke", workload_name, key, function, arguments)
        self.epoch = int(float(self.replies.readline()) / EPOCH_SECONDS)

    def record_call(self, workload, key, function, *arguments):
        """Calls `workload.function(root, key, *arguments)`. Returns its value or an errno name."""
        self.record_invocation(workload.name, key, function, arguments)
        start_time = time.monotonic()
        try:
            result = getattr(workload, function)(self.root, key, *arguments)
        except OSError as error:
            result = errno.errorcode[error.errno]
            self.is_disconnected |= error.errno in (errno.ENOTCONN, errno.ECONNABORTED)
            if result in FAULT_ERRORS:
                self.failed_key = key
        self.send_event("complete", result, round(time.monotonic() - start_time, 6))
        return result

    def record_call_with_retries(self, *call):
        """Repeats the call with the same arguments after ETIMEDOUT."""
        for _ in range(1 + MAX_RETRY_COUNT):
            if (result := self.record_call(*call)) != "ETIMEDOUT":
                break
        return result


@contextlib.contextmanager
def convert_to_eio(error_names):
    try:
        yield
    except OSError as error:
        if errno.errorcode[error.errno] in error_names:
            raise OSError(errno.EIO, error.strerror) from error
        raise


def close_quietly(descriptor):
    with contextlib.suppress(OSError):
        os.close(descriptor)


@contextlib.contextmanager
def open_descriptor(path, flags, root=None):
    """Ignores an error of close(2), for callers that claim nothing from it."""
    descriptor = os.open(path, flags, 0o644, dir_fd=root)
    try:
        yield descriptor
    finally:
        close_quietly(descriptor)
