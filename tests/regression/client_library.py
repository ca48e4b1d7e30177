"""The source tree's Python client, on the library beside the binary under test."""

import ctypes
import errno
import importlib
import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "client/python"))
diskbound = importlib.import_module("diskbound")


def load_library(binary):
    # The module finds a loaded library by its name.
    ctypes.CDLL(str(pathlib.Path(binary).with_name("libdiskbound.so.1")))


def publish_files(directory, contents_by_path):
    """Replaces the files in one batch, and returns "ok" or the name of an errno for each."""
    files = [diskbound.File(path, data, replace=True) for path, data in contents_by_path.items()]
    with diskbound.Publisher(directory) as publisher:
        errors = publisher.publish_batch(files)
    return [errno.errorcode[error.errno] if error else "ok" for error in errors]
