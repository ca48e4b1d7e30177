"""The calls of compare_calls.py, which one process makes in one tree."""

import contextlib
import ctypes
import errno
import fcntl
import functools
import os
import random
import stat
import struct
import termios
import time
import zlib

from harness import set_user
from system_calls import (
    Mapping,
    invoke_syscall,
    libc,
    raise_on_failure,
    raise_on_negative,
)

NAMES = ("a", "a", "a", "b", "b", "c", "f", "f.tmp", "g", "g.tmp")
MAPPING_SIZE = 1 << 19
AT_FDCWD = -100
AT_SYMLINK_FOLLOW = 0x400


def summarize_status(status):
    if stat.S_ISDIR(status.st_mode):
        return oct(status.st_mode), status.st_uid, status.st_gid
    return (
        oct(status.st_mode),
        status.st_uid,
        status.st_gid,
        status.st_nlink,
        status.st_size,
    )


def summarize_data(data):
    return len(data), zlib.crc32(data)


def make_data(seed, size):
    return random.Random(seed).randbytes(size)


class Caller:
    """A path is a pair of a start ("root", "cwd" or a descriptor's index) and a relative path."""

    def __init__(self):
        self.root = None
        self.times = {}
        self.descriptors = {}
        self.mappings = {}

    def reset(self, root):
        for index in list(self.descriptors):
            with contextlib.suppress(OSError):
                self.close(index)
        for mapping in self.mappings.values():
            mapping.unmap_pages()
        self.mappings = {}
        self.root = root
        self.times = {}
        os.chdir(root)

    def resolve(self, path):
        start, text = path
        if start == "cwd":
            return text, None
        if start in self.descriptors:
            return text, self.descriptors[start]
        return f"{self.root}/{text.removeprefix('../')}", None

    def get_descriptor(self, index):
        return self.descriptors.get(index, 9999)

    def call_at(self, name, path, *arguments):
        text, directory = self.resolve(path)
        result = getattr(os, name)(text, *arguments, dir_fd=directory)
        return summarize_status(result) if name in ("stat", "lstat") else result

    def call_path(self, name, path, *arguments):
        text, directory = self.resolve(path)
        text = text if directory is None else f"/proc/self/fd/{directory}/{text}"
        result = getattr(os, name)(text, *arguments)
        return sorted(result) if isinstance(result, list) else result

    def call_descriptor(self, name, index, *arguments):
        result = getattr(os, name)(self.get_descriptor(index), *arguments)
        if name == "fstat":
            return summarize_status(result)
        if name in ("read", "pread"):
            return summarize_data(result)
        return sorted(result) if isinstance(result, list) else result

    def compare_times(self, names):
        """Returns which times of each file and descriptor have changed since the last call."""
        changes = {}
        for name in (*names, *self.descriptors):
            with contextlib.suppress(OSError):
                status = (
                    os.fstat(self.descriptors[name])
                    if name in self.descriptors
                    else os.lstat(f"{self.root}/{name}")
                )
                if status.st_nlink > 0:
                    changes[name] = status
        old_times, self.times = (
            self.times,
            self.times
            | {
                status.st_ino: (status.st_mtime_ns, status.st_ctime_ns)
                for status in changes.values()
            },
        )
        for name, status in changes.items():
            modification_time, change_time = old_times.get(status.st_ino, (0, 0))
            is_set = status.st_mtime == 5
            changes[name] = "m" * (
                status.st_mtime_ns != modification_time or is_set
            ) + "c" * (status.st_ctime_ns != change_time)
        return changes

    def getcwd(self):
        return os.getcwd().removeprefix(self.root)

    def symlink(self, target, path):
        text, directory = self.resolve(path)
        os.symlink(target, text, dir_fd=directory)

    def call_pair(self, name, source, target, flags):
        arguments = []
        for text, directory in map(self.resolve, (source, target)):
            arguments += [
                AT_FDCWD if directory is None else directory,
                os.fsencode(text),
            ]
        raise_on_failure(getattr(libc, name)(*arguments, flags))

    def link_descriptor(self, index, target):
        source = ("cwd", f"/proc/self/fd/{self.get_descriptor(index)}")
        self.call_pair("linkat", source, target, AT_SYMLINK_FOLLOW)

    def open(self, index, path, flags, mode):
        descriptor = self.call_at("open", path, flags, mode)
        with contextlib.suppress(OSError):
            self.close(index)
        self.descriptors[index] = descriptor

    def reopen(self, index, source_index, flags):
        self.open(
            index,
            ("cwd", f"/proc/self/fd/{self.get_descriptor(source_index)}"),
            flags,
            0,
        )

    def close(self, index):
        if index in self.descriptors:
            os.close(self.descriptors.pop(index))

    def write_file(self, path, flags, seed, size):
        descriptor = self.call_at("open", path, os.O_WRONLY | os.O_CREAT | flags, 0o666)
        try:
            os.write(descriptor, make_data(seed, size))
            if seed % 2:
                os.fsync(descriptor)
        finally:
            os.close(descriptor)

    def read_file(self, path):
        descriptor = self.call_at("open", path, os.O_RDONLY)
        try:
            return summarize_data(os.read(descriptor, MAPPING_SIZE))
        finally:
            os.close(descriptor)

    def write(self, index, seed, size, offset, flags):
        return os.pwritev(
            self.get_descriptor(index), [make_data(seed, size)], offset, flags
        )

    def count_readable(self, index):
        # Bug 225.
        if fcntl.fcntl(self.get_descriptor(index), fcntl.F_GETFL) & os.O_WRONLY:
            return None
        return struct.unpack(
            "i", fcntl.ioctl(self.get_descriptor(index), termios.FIONREAD, b"1234")
        )

    def sendfile(self, index, offset):
        with open(os.memfd_create("copy"), "rb") as copy:
            count = os.sendfile(
                copy.fileno(), self.get_descriptor(index), offset, MAPPING_SIZE
            )
            return summarize_data(os.pread(copy.fileno(), count, 0))

    def copy_range(
        self, source_index, target_index, size, source_offset, target_offset
    ):
        descriptors = map(self.get_descriptor, (source_index, target_index))
        return os.copy_file_range(*descriptors, size, source_offset, target_offset)

    def allocate(self, index, mode, offset, size):
        arguments = ctypes.c_long(offset), ctypes.c_long(size)
        raise_on_failure(libc.fallocate(self.get_descriptor(index), mode, *arguments))

    def flock(self, index, operation):
        descriptor = self.get_descriptor(index)
        if stat.S_ISREG(os.fstat(descriptor).st_mode):
            fcntl.flock(descriptor, operation | fcntl.LOCK_NB)

    def lock_range(self, index, command, kind, start, size):
        descriptor = self.get_descriptor(index)
        if not stat.S_ISREG(os.fstat(descriptor).st_mode):
            return None
        if command == fcntl.F_OFD_GETLK and kind == fcntl.F_UNLCK:
            return None
        result = fcntl.fcntl(
            descriptor, command, struct.pack("hhqqi4x", kind, 0, start, size, 0)
        )
        return struct.unpack_from("h", result)[0] == fcntl.F_UNLCK

    def map_file(self, index, is_writable):
        mapping = Mapping(self.get_descriptor(index), MAPPING_SIZE, is_writable)
        if index in self.mappings:
            self.mappings[index].unmap_pages()
        self.mappings[index] = mapping

    def access_mapping(self, index, offset, seed):
        """Transfers one byte through a pipe, so that a fault gives EFAULT instead of SIGBUS."""
        if index not in self.mappings:
            return None
        address = ctypes.c_void_p(self.mappings[index].address + offset)
        read_end, write_end = os.pipe()
        try:
            raise_on_failure(libc.write(write_end, address, 1))
            return os.read(read_end, 1)
        finally:
            os.close(read_end)
            os.close(write_end)

    def store_byte(self, index, offset, seed):
        if index not in self.mappings:
            return
        read_end, write_end = os.pipe()
        try:
            os.write(write_end, make_data(seed, 1))
            address = ctypes.c_void_p(self.mappings[index].address + offset)
            raise_on_failure(libc.read(read_end, address, 1))
        finally:
            os.close(read_end)
            os.close(write_end)


class RingCaller(Caller):
    """Makes the calls that io_uring has through that, so the node cannot inspect them."""

    @staticmethod
    def run_entry(opcode, descriptor, offset, address, size, flags):
        keeps = [
            ctypes.create_string_buffer(os.fsencode(value))
            if isinstance(value, str)
            else value
            for value in (offset, address)
        ]
        offset, address = (
            value if isinstance(value, int) else ctypes.addressof(value)
            for value in keeps
        )
        iosqe_async = random.choice([0, 16])
        descriptor = AT_FDCWD if descriptor is None else descriptor
        return run_ring_entry(
            struct.pack(
                "=BBHiqQiI",
                opcode,
                iosqe_async,
                0,
                descriptor,
                offset,
                address,
                size,
                flags,
            )
        )

    def call_at(self, name, path, *arguments):
        text, directory = self.resolve(path)
        if name == "open":
            mode = arguments[1] if arguments[0] & (os.O_CREAT | 0x400000) else 0
            return self.run_entry(18, directory, 0, text, mode, arguments[0])
        if name == "mkdir":
            return self.run_entry(37, directory, 0, text, arguments[0], 0)
        if name in ("unlink", "rmdir"):
            return self.run_entry(36, directory, 0, text, 0, 0x200 * (name == "rmdir"))
        if name in ("stat", "lstat"):
            result = ctypes.create_string_buffer(256)
            self.run_entry(
                21, directory, result, text, 0x7FF, 0x100 * (name == "lstat")
            )
            link_count, uid, gid, mode, size = struct.unpack_from(
                "=16xIIIH10xQ", result
            )
            return summarize_status(
                os.stat_result((mode, 0, 0, link_count, uid, gid, size, 0, 0, 0))
            )
        return super().call_at(name, path, *arguments)

    def call_pair(self, name, source, target, flags):
        (source_text, source_directory), (text, directory) = map(
            self.resolve, (source, target)
        )
        directory = AT_FDCWD if directory is None else directory
        self.run_entry(
            39 if name == "linkat" else 35,
            source_directory,
            text,
            source_text,
            directory,
            flags,
        )

    def call_descriptor(self, name, index, *arguments):
        if name == "ftruncate":
            return self.run_entry(55, self.get_descriptor(index), arguments[0], 0, 0, 0)
        if name == "pread":
            data = ctypes.create_string_buffer(arguments[0])
            count = self.run_entry(
                22, self.get_descriptor(index), arguments[1], data, len(data), 0
            )
            return summarize_data(data[:count])
        return super().call_descriptor(name, index, *arguments)

    def write(self, index, seed, size, offset, flags):
        if offset < 0:
            return super().write(index, seed, size, offset, flags)
        data = ctypes.create_string_buffer(make_data(seed, size))
        return self.run_entry(23, self.get_descriptor(index), offset, data, size, flags)


@functools.cache
def open_ring():
    parameters = ctypes.create_string_buffer(120)
    ring = invoke_syscall("io_uring_setup", 1, parameters)
    offsets = (
        struct.unpack_from("=7I", parameters, 40),
        struct.unpack_from("=7I", parameters, 80),
    )
    return ring, Mapping(ring), Mapping(ring, 64, offset=0x10000000), *offsets


def run_ring_entry(entry):
    ring, queues, entries, submission_offsets, completion_offsets = open_ring()
    tail = queues.load_bytes(submission_offsets[1], 4)
    index = struct.unpack("=I", tail)[0]
    entries.store_bytes(0, entry)
    queues.store_bytes(submission_offsets[1], struct.pack("=I", index + 1))
    invoke_syscall("io_uring_enter", ring, 1, 0, 0, None, 0)
    while queues.load_bytes(completion_offsets[1], 4) == tail:
        with contextlib.suppress(InterruptedError):
            invoke_syscall("io_uring_enter", ring, 0, 1, 1, None, 0)
    completion = queues.load_bytes(completion_offsets[5] + index % 2 * 16, 12)
    queues.store_bytes(completion_offsets[0], struct.pack("=I", index + 1))
    return raise_on_negative(struct.unpack("=Qi", completion)[1])


CALLER = RingCaller() if os.environ.get("LOAD_IO_URING") else Caller()


def become_user(user_id):
    pr_set_dumpable = 4
    set_user(user_id, [500])
    libc.prctl(pr_set_dumpable, 1)
    os.umask(0)


def run_call(name, *arguments):
    try:
        return "ok", getattr(CALLER, name)(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno], None


def run_queries(mount_point, control_directory, kinds):
    """Changes nothing, and ends when the file "stop" exists in `control_directory`."""
    while not os.path.exists(f"{control_directory}/stop"):
        with contextlib.suppress(OSError):
            root = f"{mount_point}/{os.readlink(f'{control_directory}/current')}"
            path = "/".join(
                [root, *random.choices(NAMES, k=random.choice([1, 1, 2, 3]))]
            )
            kind = random.choice(kinds)
            if kind == "read":
                with open(path, "rb", buffering=0) as file:
                    file.read(4096)
            else:
                getattr(os, kind)(path)
        time.sleep(0.001)
