"""Publishes whole files on a mounted Diskbound volume, atomically and durably.

with diskbound.Publisher("/mnt/lab/tiles") as publisher:
    publisher.publish_file("12/654/1583.png", data, replace=True)
"""

import ctypes
import dataclasses
import functools
import os
import threading
import weakref
from collections.abc import Iterable
from pathlib import Path
from typing import Self

__all__ = ["MAX_DATA_SIZE", "MAX_FILE_COUNT", "File", "Publisher"]

# The limits of one batch: its files, and the sum of their sizes in bytes.
MAX_FILE_COUNT = 1024
MAX_DATA_SIZE = 64 << 20

_AT_FDCWD = -100
_REPLACE_FLAG = 1
_LIBRARY_NAME = "libdiskbound.so.1"

_PathArgument = str | bytes | os.PathLike[str] | os.PathLike[bytes]
_Data = bytes | bytearray | memoryview


@dataclasses.dataclass(frozen=True)
class File:
    """A file to publish.

    `path` is relative to the publisher's directory, without ".", "..", symbolic links or mount
    points, and its parent must exist. A default ACL applies to `mode`, or else the umask as of the
    publisher's creation.
    Without `replace`, an existing name fails the file with FileExistsError.
    """

    path: _PathArgument
    data: _Data = dataclasses.field(repr=False)
    _: dataclasses.KW_ONLY
    mode: int = 0o666
    replace: bool = False


class _NativeFile(ctypes.Structure):
    _fields_ = (
        ("path", ctypes.c_char_p),
        ("data", ctypes.c_char_p),
        ("size", ctypes.c_size_t),
        ("mode", ctypes.c_uint32),
        ("flags", ctypes.c_uint32),
        ("error", ctypes.c_int),
    )


@functools.cache
def _load_library() -> ctypes.CDLL:
    # An installation links the library beside this module, for a prefix that ld.so does not search.
    installed_path = Path(__file__).with_name(_LIBRARY_NAME)
    library = ctypes.CDLL(str(installed_path) if installed_path.exists() else _LIBRARY_NAME)
    library.diskbound_open_publisher.argtypes = (ctypes.c_int, ctypes.c_char_p, ctypes.c_void_p)
    library.diskbound_publish_batch.argtypes = (ctypes.c_void_p, ctypes.c_void_p, ctypes.c_size_t)
    library.diskbound_close_publisher.argtypes = (ctypes.c_void_p,)
    library.diskbound_close_publisher.restype = None
    return library


def _encode_path(path: _PathArgument) -> bytes:
    encoded_path = os.fsencode(path)
    if b"\0" in encoded_path:
        raise ValueError(f"path {path!r} contains a null byte")
    return encoded_path


def _encode_file(file: File) -> _NativeFile:
    if not 0 <= file.mode <= 0o7777:
        raise ValueError(f"mode is {file.mode:#o}; expected 0 to 0o7777")
    data = file.data if isinstance(file.data, bytes) else memoryview(file.data).tobytes()
    flags = _REPLACE_FLAG if file.replace else 0
    return _NativeFile(_encode_path(file.path), data, len(data), file.mode, flags)


def _make_error(code: int, path: _PathArgument) -> OSError:
    return OSError(code, os.strerror(code), os.fspath(path))


class Publisher:
    """Publishes files below `directory`, which the caller must be able to write.

    Calls release the GIL, and those on one publisher run one at a time. A child process needs a
    publisher of its own.
    """

    def __init__(self, directory: _PathArgument) -> None:
        library = _load_library()
        self._directory = directory
        self._process_id = os.getpid()
        self._lock = threading.Lock()
        self._handle = ctypes.c_void_p()
        code = library.diskbound_open_publisher(
            _AT_FDCWD, _encode_path(directory), ctypes.byref(self._handle)
        )
        if code != 0:
            raise _make_error(code, directory)
        self._finalizer = weakref.finalize(self, library.diskbound_close_publisher, self._handle)
        # A daemon thread may still be using the handle.
        self._finalizer.atexit = False

    def publish_batch(self, files: Iterable[File]) -> list[OSError | None]:
        """Publishes each file independently, and returns its error, or None if it is published.

        A file with the errno EIO may be published; one with any other error is not. Raises OSError
        if the batch fails as a whole: E2BIG if it exceeds a limit, EINVAL if it repeats a path.
        """
        if os.getpid() != self._process_id:
            raise ValueError(f"the publisher belongs to process {self._process_id}")
        batch = list(files)
        native_files = (_NativeFile * len(batch))(*map(_encode_file, batch))
        with self._lock:
            if not self._finalizer.alive:
                raise ValueError("the publisher is closed")
            code = _load_library().diskbound_publish_batch(self._handle, native_files, len(batch))
        if code != 0:
            raise _make_error(code, self._directory)
        return [
            _make_error(native_file.error, file.path) if native_file.error != 0 else None
            for file, native_file in zip(batch, native_files, strict=True)
        ]

    def publish_file(
        self, path: _PathArgument, data: _Data, *, mode: int = 0o666, replace: bool = False
    ) -> None:
        """Publishes one file, whose arguments File describes, or raises its error."""
        [error] = self.publish_batch([File(path, data, mode=mode, replace=replace)])
        if error is not None:
            raise error

    def close(self) -> None:
        if os.getpid() != self._process_id:
            # After fork(2), the lock may belong to a thread that exists only in the parent.
            self._finalizer()
            return
        with self._lock:
            self._finalizer()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()
