"""Workloads that publish a file in one transaction: by O_TMPFILE, or by the client library."""

import ctypes
import importlib
import os
import pathlib
import random
import sys

from client import open_descriptor
from cluster import BINARY, SOURCE_DIRECTORY
from contents import encode_file
from file_workloads import ReplaceWorkload

sys.path.insert(0, str(SOURCE_DIRECTORY.parents[1] / "client/python"))
diskbound = importlib.import_module("diskbound")


def open_publisher(directory):
    # The module finds a loaded library by its name.
    ctypes.CDLL(str(pathlib.Path(BINARY).with_name("libdiskbound.so.1")))
    return diskbound.Publisher(directory)


def link_descriptor(descriptor, path, root=None):
    # Without a directory descriptor, os.link calls link(2), which follows no symbolic link.
    os.link(f"/proc/self/fd/{descriptor}", path, src_dir_fd=descriptor, dst_dir_fd=root)


class UnnamedFileWorkload(ReplaceWorkload):
    """Nodes race to link an unnamed file to one name, and read and remove the winner's."""

    name = "unnamed"
    directories = ("unnamed",)
    # "stored" makes the file an orphan on the LUN before its link.
    PUBLISH_MODES = ("plain", "fsync", "stored")

    def publish_file(self, root, key, value, mode):
        with open_descriptor(self.name, os.O_TMPFILE | os.O_RDWR, root) as descriptor:
            self.write_contents(descriptor, value)
            if mode == "fsync":
                os.fsync(descriptor)
            elif mode == "stored":
                os.listxattr(descriptor)
            link_descriptor(descriptor, f"{self.name}/{key}", root)

    def run_step(self, client):
        if random.random() < 0.2:
            client.record_call(self, client.choose_key(), "unlink_file")
        else:
            super().run_step(client)

    def apply(self, state, operation):
        is_exclusive = (
            operation.function == "publish_file" and operation.arguments[1] != "replace"
        )
        if is_exclusive and state is not None:
            return state, ["EEXIST"]
        return super().apply(state, operation)


class LibraryWorkload(UnnamedFileWorkload):
    """Publishes each file in a batch with another one, which all nodes replace."""

    name = "library"
    directories = ("library",)
    PUBLISH_MODES = ("exclusive", "replace")

    def publish_file(self, root, key, value, mode):
        files = [
            diskbound.File(
                f"{self.name}/{key}", encode_file(value), replace=mode == "replace"
            ),
            diskbound.File(f"{self.name}/other-{value % 16}", b"other", replace=True),
        ]
        with open_publisher(f"/proc/self/fd/{root}") as publisher:
            error, _ = publisher.publish_batch(files)
        if error is not None:
            raise error
