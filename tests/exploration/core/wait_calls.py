"""What a failing node holds, and the calls that meet it. See run_waits.py.

A case has the directory `d` with the file `d/file` of four blocks and the empty directory `d/sub`.
The holder changes only block 0 and the end of the file, and a caller only its own block.
"""

import dataclasses
import fcntl
import mmap
import os
import socket
from collections.abc import Callable

from load_client import AT_FDCWD, call_libc, libc
from peak_client import AT_SYMLINK_FOLLOW

BLOCK_SIZE = 4096
FILE_SIZE = 4 * BLOCK_SIZE
INITIAL_BLOCK, HOLDER_BLOCK, CALLER_BLOCK = (byte * BLOCK_SIZE for byte in (b"i", b"h", b"c"))
PUNCH_HOLE = 3
RENAME_EXCHANGE = 2


class CaseFiles:
    """The paths of one case on one mount, and the descriptors and mappings of one process."""

    def __init__(self, root, block_index=0):
        self.root = root
        self.directory = f"{root}/d"
        self.file = f"{root}/d/file"
        self.offset = block_index * BLOCK_SIZE
        self.descriptor = None
        self.mapping = None

    def open_file(self, flags):
        path = self.directory if flags & os.O_DIRECTORY else self.file
        self.descriptor = os.open(path, flags)

    def map_file(self, protection=mmap.PROT_READ | mmap.PROT_WRITE):
        self.mapping = mmap.mmap(self.descriptor, FILE_SIZE, prot=protection)
        return self.mapping

    def write_block(self, data=CALLER_BLOCK):
        assert os.pwrite(self.descriptor, data, self.offset) == len(data)

    def store_block(self, data=CALLER_BLOCK):
        self.map_file()[self.offset : self.offset + BLOCK_SIZE] = data

    def read_byte(self, offset):
        if self.mapping:
            return self.mapping[offset : offset + 1]
        return os.pread(self.descriptor, 1, offset)

    def sync_file(self):
        os.fsync(self.descriptor)

    def close_file(self):
        os.close(self.descriptor)

    def punch_block(self):
        call_libc("fallocate", self.descriptor, PUNCH_HOLE, self.offset, BLOCK_SIZE)

    def relock_file(self):
        for operation in [fcntl.LOCK_EX, fcntl.LOCK_UN] * 5:
            fcntl.flock(self.descriptor, operation)

    def create_file(self, name):
        self.descriptor = os.open(f"{self.directory}/{name}", os.O_WRONLY | os.O_CREAT)
        os.write(self.descriptor, CALLER_BLOCK)

    def link_unnamed_file(self, name):
        self.descriptor = os.open(self.directory, os.O_TMPFILE | os.O_WRONLY)
        os.write(self.descriptor, CALLER_BLOCK)
        paths = (f"/proc/self/fd/{self.descriptor}".encode(), f"{self.directory}/{name}".encode())
        call_libc("linkat", AT_FDCWD, paths[0], AT_FDCWD, paths[1], AT_SYMLINK_FOLLOW)

    def exchange_file(self):
        paths = self.file.encode(), f"{self.root}/spare".encode()
        call_libc("renameat2", AT_FDCWD, paths[0], AT_FDCWD, paths[1], RENAME_EXCHANGE)

    def bind_socket(self):
        os.chdir(self.directory)
        socket.socket(socket.AF_UNIX).bind("new")

    def check_last_block(self, data):
        assert data == INITIAL_BLOCK, f"block 3 has {len(data)} bytes: {data[:8]}"

    def send_last_block(self):
        target = os.memfd_create("target")
        os.sendfile(target, self.descriptor, 3 * BLOCK_SIZE, BLOCK_SIZE)
        self.check_last_block(os.pread(target, BLOCK_SIZE, 0))

    def check_size(self, size):
        assert size >= FILE_SIZE, f"the size is {size}"

    def has_name(self, name):
        return os.path.lexists(f"{self.root}/{name}")

    def has_block(self, data):
        with open(self.file, "rb") as file:
            return file.read()[self.offset : self.offset + BLOCK_SIZE] == data


@dataclasses.dataclass
class HolderState:
    """`steps` run just before the fault, after the file was opened with `flags`."""

    flags: int | None
    steps: list[Callable]
    may_be_marked: bool = False
    is_write_durable: bool = False


def write_holder_block(files):
    files.write_block(HOLDER_BLOCK)


def store_holder_block(files):
    files.store_block(HOLDER_BLOCK)


def open_reader(files):
    os.open(files.file, os.O_RDONLY)


def list_repeatedly(files):
    for _ in range(20):
        os.listdir(files.directory)
        os.stat(f"{files.directory}/sub")
        os.listdir(f"{files.directory}/sub")


SYNC, CLOSE = CaseFiles.sync_file, CaseFiles.close_file
APPEND = os.O_WRONLY | os.O_APPEND
HOLDER_STATES = {
    "dirty": HolderState(os.O_WRONLY, [write_holder_block], may_be_marked=True),
    "dirty_rdwr": HolderState(os.O_RDWR, [write_holder_block], may_be_marked=True),
    "appended": HolderState(APPEND, [write_holder_block], may_be_marked=True),
    "appended_synced": HolderState(APPEND, [write_holder_block, SYNC]),
    "synced": HolderState(os.O_RDWR, [write_holder_block, SYNC], is_write_durable=True),
    "closed": HolderState(
        os.O_RDWR, [open_reader, write_holder_block, CLOSE], is_write_durable=True
    ),
    "written_with_o_sync": HolderState(os.O_WRONLY | os.O_SYNC, [write_holder_block], True, True),
    "reading": HolderState(os.O_RDONLY, [lambda files: os.pread(files.descriptor, FILE_SIZE, 0)]),
    "idle_writer": HolderState(os.O_RDWR, []),
    "loaded": HolderState(os.O_RDONLY, [lambda files: files.map_file(mmap.PROT_READ)[:]]),
    "stored": HolderState(os.O_RDWR, [store_holder_block], may_be_marked=True),
    "stored_synced": HolderState(
        os.O_RDWR, [store_holder_block, lambda files: files.mapping.flush()], True, True
    ),
    "flock": HolderState(os.O_RDWR, [lambda files: fcntl.flock(files.descriptor, fcntl.LOCK_EX)]),
    "range_lock": HolderState(
        os.O_RDWR, [lambda files: fcntl.lockf(files.descriptor, fcntl.LOCK_EX, 10)]
    ),
    "relocked": HolderState(os.O_RDWR, [CaseFiles.relock_file]),
    "listed": HolderState(None, [list_repeatedly]),
    "working_directory": HolderState(None, [lambda files: os.chdir(f"{files.directory}/sub")]),
    "open_directory": HolderState(os.O_RDONLY | os.O_DIRECTORY, [list_repeatedly]),
    "temporary": HolderState(None, [lambda files: files.create_file("new.tmp")]),
    "linked_unnamed": HolderState(None, [lambda files: files.link_unnamed_file("linked")]),
    "allocated_closed": HolderState(
        os.O_RDWR, [open_reader, lambda files: os.posix_fallocate(files.descriptor, 0, 9), CLOSE]
    ),
    "allocated_synced": HolderState(
        os.O_RDWR, [lambda files: os.posix_fallocate(files.descriptor, 0, 9), SYNC]
    ),
    "punched_closed": HolderState(os.O_RDWR, [open_reader, CaseFiles.punch_block, CLOSE]),
    "truncated_closed": HolderState(
        os.O_RDWR, [open_reader, lambda files: os.ftruncate(files.descriptor, FILE_SIZE + 9), CLOSE]
    ),
    "truncated_by_path": HolderState(None, [lambda files: os.truncate(files.file, FILE_SIZE + 9)]),
    "synced_attributes": HolderState(
        os.O_RDWR,
        [
            *(write_holder_block, SYNC),
            lambda files: os.utime(files.descriptor),
            lambda files: os.fchmod(files.descriptor, 0o664),
            lambda files: os.setxattr(files.descriptor, "user.holder", b"value"),
            lambda files: os.lseek(files.descriptor, 0, os.SEEK_HOLE),
        ],
        is_write_durable=True,
    ),
}


@dataclasses.dataclass
class Call:
    """The file is opened with `flags`, before or after the fault. Each step is timed."""

    flags: int | None
    steps: list[Callable]
    has_effect: Callable | None = None
    # A second call of the case could miss the file, or hide this call's effect.
    is_exclusive: bool = False
    # docs/internals/corner-cases.md lists it among the waits that block a directory.
    blocks_directory: bool = False


def has_caller_block(files):
    return files.has_block(CALLER_BLOCK)


def make_name_call(function, name, is_present=True, **fields):
    return Call(None, [function], lambda files: files.has_name(name) == is_present, **fields)


def make_rename(source, target):
    def rename_entry(files):
        os.rename(f"{files.root}/{source}", f"{files.root}/{target}")

    return make_name_call(rename_entry, source, is_present=False, is_exclusive=True)


def make_size_call(flags, function, size):
    return Call(flags, [function], lambda files: os.stat(files.file).st_size == size, True)


def has_owner(path):
    return os.stat(path).st_uid == 7


CALLS = {
    "stat": Call(None, [lambda files: files.check_size(os.stat(files.file).st_size)]),
    "fstat": Call(os.O_RDONLY, [lambda files: files.check_size(os.fstat(files.descriptor)[6])]),
    "seek_hole": Call(os.O_RDONLY, [lambda files: os.lseek(files.descriptor, 0, os.SEEK_HOLE)]),
    "read": Call(
        os.O_RDONLY,
        [lambda files: files.check_last_block(os.pread(files.descriptor, 4096, 3 * BLOCK_SIZE))],
    ),
    "sendfile": Call(os.O_RDONLY, [CaseFiles.send_last_block]),
    "load": Call(
        os.O_RDONLY,
        [lambda files: files.check_last_block(files.map_file(mmap.PROT_READ)[3 * BLOCK_SIZE :])],
    ),
    "store": Call(
        os.O_RDWR, [CaseFiles.store_block, lambda files: files.mapping.flush()], has_caller_block
    ),
    "write": Call(os.O_RDWR, [CaseFiles.write_block, SYNC], has_caller_block),
    "write_close": Call(os.O_WRONLY, [CaseFiles.write_block, CLOSE], has_caller_block),
    "write_o_sync": Call(os.O_WRONLY | os.O_SYNC, [CaseFiles.write_block], has_caller_block),
    "append": Call(APPEND, [CaseFiles.write_block, SYNC]),
    "append_close": Call(APPEND, [CaseFiles.write_block, CLOSE]),
    "fsync": Call(os.O_RDONLY, [SYNC]),
    "syncfs": Call(os.O_RDONLY, [lambda files: libc.syncfs(files.descriptor)]),
    "punch": Call(os.O_RDWR, [CaseFiles.punch_block], lambda files: files.has_block(bytes(4096))),
    "fallocate": make_size_call(
        os.O_RDWR, lambda files: os.posix_fallocate(files.descriptor, 0, 99999), 99999
    ),
    "ftruncate": make_size_call(
        os.O_WRONLY, lambda files: os.ftruncate(files.descriptor, 99999), 99999
    ),
    "truncate": make_size_call(None, lambda files: os.truncate(files.file, 99999), 99999),
    "open_truncate": make_size_call(
        None, lambda files: files.open_file(os.O_WRONLY | os.O_CREAT | os.O_TRUNC), 0
    ),
    "chmod": Call(None, [lambda files: os.chmod(files.file, 0o600)]),
    "chown": Call(
        None, [lambda files: os.chown(files.file, 7, 7)], lambda files: has_owner(files.file), True
    ),
    "utime": Call(None, [lambda files: os.utime(files.file, (1, 1))]),
    "setxattr": Call(None, [lambda files: os.setxattr(files.file, "user.caller", b"value")]),
    "flock": Call(
        os.O_RDWR, [lambda files: fcntl.flock(files.descriptor, fcntl.LOCK_EX), CLOSE], None, True
    ),
    "range_lock": Call(
        os.O_RDWR, [lambda files: fcntl.lockf(files.descriptor, fcntl.LOCK_EX), CLOSE], None, True
    ),
    "list": Call(None, [lambda files: os.listdir(files.directory)]),
    "create": Call(None, [lambda files: files.create_file("new"), CLOSE], None, is_exclusive=True),
    "link_unnamed": make_name_call(
        lambda files: files.link_unnamed_file("new"), "d/new", is_exclusive=True
    ),
    "bind": make_name_call(
        CaseFiles.bind_socket, "d/new", is_exclusive=True, blocks_directory=True
    ),
    "link": make_name_call(
        lambda files: os.link(files.file, f"{files.directory}/new"), "d/new", is_exclusive=True
    ),
    "unlink": make_name_call(
        lambda files: os.unlink(files.file), "d/file", False, is_exclusive=True
    ),
    "rmdir": make_name_call(
        lambda files: os.rmdir(f"{files.directory}/sub"), "d/sub", False, is_exclusive=True
    ),
    "rename": make_rename("d/file", "d/moved"),
    "move": make_rename("d/file", "moved"),
    "replace": make_rename("spare", "d/file"),
    "exchange": Call(None, [CaseFiles.exchange_file], is_exclusive=True),
    "rename_subdirectory": make_rename("d/sub", "d/moved"),
    "move_subdirectory": make_rename("d/sub", "moved"),
    "chmod_directory": Call(None, [lambda files: os.chmod(files.directory, 0o700)]),
    "chown_directory": Call(
        None,
        [lambda files: os.chown(files.directory, 7, 7)],
        lambda files: has_owner(files.directory),
        is_exclusive=True,
        blocks_directory=True,  # Bug 3803.
    ),
    "fchmod_directory": Call(
        os.O_RDONLY | os.O_DIRECTORY,
        [lambda files: os.fchmod(files.descriptor, 0o700)],
        blocks_directory=True,
    ),
}
