"""The base class and the helpers of tests that start a local cluster."""

import errno
import os
import time
import unittest

from client import open_descriptor
from cluster import TIMEOUT_SECONDS, start_cluster
from contents import write_all


def get_error_name(function, *arguments):
    """Returns None if the call succeeds."""
    try:
        function(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]
    return None


def call_with_retries(function, *arguments, error_numbers=(errno.ETIMEDOUT,)):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        try:
            return function(*arguments)
        except OSError as error:
            if error.errno not in error_numbers or time.monotonic() > deadline:
                raise
        time.sleep(0.01)


def write_file(path, data):
    with open_descriptor(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC) as descriptor:
        write_all(descriptor, data)
        os.fsync(descriptor)


def publish_file(path, data):
    write_file(f"{path}.new", data)
    os.rename(f"{path}.new", path)


def select_sector(sector):
    """Returns the options of `diskbound fault` that select `sector`."""
    return ["--sectors", f"{sector}-{sector}"]


def get_inode_sector(path):
    return os.stat(path).st_ino * 8


class ClusterTestCase(unittest.TestCase):
    """CLUSTER_OPTIONS holds options for `diskbound cluster up`, such as --reservations."""

    def start_nodes(self, node_count=2, lease_period=4, options=()):
        options = [*os.environ.get("CLUSTER_OPTIONS", "").split(), *options]
        self.cluster = self.enterContext(
            start_cluster(node_count, lease_period, *options)
        )
        return self.cluster.mount_points

    def tearDown(self):
        self.cluster.end_faults()
        self.cluster.stop_nodes()
        self.cluster.check_volume()

    def assert_fails_with_eio(self, function, *arguments):
        self.assertEqual(get_error_name(function, *arguments), "EIO")
