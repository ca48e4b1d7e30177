"""System calls that Python lacks, or wraps in calls that would refresh the kernel's cache."""

import contextlib
import ctypes
import errno
import mmap
import os
import platform
import struct

from framework import CaseSkipped, accept_errors

PAGE_SIZE = mmap.PAGESIZE
MIB = 1 << 20
RWF_APPEND = 0x10
RWF_NOAPPEND = 0x20
UNMAPPED_ADDRESS = PAGE_SIZE
UNPRIVILEGED_ID = 65534
SYSCALL_NUMBERS = {
    "x86_64": {"io_setup": 206, "io_submit": 209, "io_getevents": 208, "statx": 332},
    "aarch64": {"io_setup": 0, "io_submit": 2, "io_getevents": 4, "statx": 291},
}[platform.machine()] | {"io_uring_setup": 425, "io_uring_enter": 426, "pidfd_getfd": 438}

libc = ctypes.CDLL(None, use_errno=True)
libc.syscall.restype = ctypes.c_long
libc.mmap.restype = ctypes.c_long
libc.mmap.argtypes = (
    [ctypes.c_void_p, ctypes.c_size_t] + [ctypes.c_int] * 3 + [ctypes.c_long]
)
libc.msync.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]
libc.munmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t]


def raise_on_failure(result):
    """Returns `result` of a libc call, or raises OSError if it is -1."""
    if result == -1:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


def raise_on_negative(result):
    """Returns `result` of an asynchronous operation, or raises OSError if it is negative."""
    if result < 0:
        raise OSError(-result, os.strerror(-result))
    return result


def invoke_syscall(name, *arguments):
    values = [
        ctypes.c_long(value) if isinstance(value, int) else value for value in arguments
    ]
    return raise_on_failure(libc.syscall(ctypes.c_long(SYSCALL_NUMBERS[name]), *values))


def invoke_optional_syscall(name, *arguments):
    try:
        return invoke_syscall(name, *arguments)
    except OSError as error:
        raise CaseSkipped(
            f"{name} failed with {errno.errorcode[error.errno]}"
        ) from error


class Mapping:
    """A MAP_SHARED mapping. Unlike mmap.mmap it calls no fstat, which would refresh the size."""

    def __init__(self, descriptor, size=PAGE_SIZE, is_writable=True, offset=0):
        protection = mmap.PROT_READ | (mmap.PROT_WRITE if is_writable else 0)
        self.size = size
        # Linux before 6.6 cannot combine MAP_SHARED with FOPEN_DIRECT_IO.
        with accept_errors(errno.ENODEV):
            self.address = raise_on_failure(
                libc.mmap(None, size, protection, mmap.MAP_SHARED, descriptor, offset)
            )

    def load_bytes(self, offset, size):
        return ctypes.string_at(self.address + offset, size)

    def store_bytes(self, offset, data):
        ctypes.memmove(self.address + offset, data, len(data))

    def sync_pages(self):
        ms_sync = 4
        raise_on_failure(libc.msync(self.address, self.size, ms_sync))

    def unmap_pages(self):
        raise_on_failure(libc.munmap(self.address, self.size))


def get_address(buffer):
    return ctypes.addressof(ctypes.c_char.from_buffer(buffer))


def submit_aio(
    opcode, descriptor, address, size, offset, flags=0, on_submission=None
):
    """Runs one Linux AIO request and returns its byte count.

    False and True are the `opcode` of a read and a write.
    `on_submission` is called with an eventfd that signals the completion.
    """
    context = ctypes.c_ulong(0)
    invoke_optional_syscall("io_setup", 1, ctypes.byref(context))
    event_descriptor = os.eventfd(0)
    fields = (
        flags,
        int(opcode),
        0,
        descriptor,
        address,
        size,
        offset,
        0,
        1,
        event_descriptor,
    )
    control_block = ctypes.create_string_buffer(struct.pack("=12xIHhIQQqQII", *fields))
    pointer = ctypes.c_void_p(ctypes.addressof(control_block))
    invoke_syscall("io_submit", context, 1, ctypes.byref(pointer))
    if on_submission:
        on_submission(event_descriptor)
    event = ctypes.create_string_buffer(32)
    invoke_syscall("io_getevents", context, 1, 1, event, None)
    os.close(event_descriptor)
    return raise_on_negative(struct.unpack("=QQqq", event.raw)[2])


def run_io_uring_entry(entry, keeps_ring=False, reuses_entry=False):
    """Submits `entry`, the first bytes of an io_uring_sqe, to a new ring and returns its result.

    With `reuses_entry`, the entry is cleared right after its submission.
    """
    parameters = ctypes.create_string_buffer(120)
    ring = invoke_optional_syscall("io_uring_setup", 1, parameters)
    submission_offsets = struct.unpack_from("=7I", parameters, 40)
    completion_offsets = struct.unpack_from("=7I", parameters, 80)
    queues = Mapping(ring)
    entries = Mapping(ring, 64, offset=0x10000000)
    entries.store_bytes(0, entry)
    queues.store_bytes(submission_offsets[1], struct.pack("=I", 1))
    submit_count = 1
    if reuses_entry:
        submit_count -= invoke_syscall("io_uring_enter", ring, 1, 0, 0, None, 0)
        entries.store_bytes(0, bytes(len(entry)))
    while queues.load_bytes(completion_offsets[1], 4) == bytes(4):
        with contextlib.suppress(InterruptedError):
            submit_count -= invoke_syscall(
                "io_uring_enter", ring, submit_count, 1, 1, None, 0
            )
    result = struct.unpack("=Qi", queues.load_bytes(completion_offsets[5], 12))[1]
    if not keeps_ring:
        queues.unmap_pages()
        entries.unmap_pages()
    return raise_on_negative(result)


def submit_io_uring(
    is_write,
    descriptor,
    address,
    size,
    offset,
    flags=0,
    uses_worker=False,
    keeps_ring=False,
):
    """Runs one io_uring read or write and returns its byte count. `offset` -1 is the position."""
    opcode = 23 if is_write else 22
    iosqe_async = 16
    fields = (
        opcode,
        iosqe_async * uses_worker,
        0,
        descriptor,
        offset,
        address,
        size,
        flags,
    )
    return run_io_uring_entry(struct.pack("=BBHiqQII", *fields), keeps_ring)


def read_asynchronously(submit, descriptor, size, offset):
    buffer = mmap.mmap(-1, max(size, PAGE_SIZE))
    return buffer[: submit(False, descriptor, get_address(buffer), size, offset)]


def read_with_sendfile(_context, descriptor):
    read_end, write_end = os.pipe()
    return os.read(read_end, os.sendfile(write_end, descriptor, 0, PAGE_SIZE))


def read_with_splice(_context, descriptor):
    read_end, write_end = os.pipe()
    offset = ctypes.c_long(0)
    return os.read(
        read_end,
        raise_on_failure(
            libc.splice(
                descriptor,
                ctypes.byref(offset),
                write_end,
                None,
                ctypes.c_size_t(PAGE_SIZE),
                0,
            )
        ),
    )


def read_with_copy_file_range(context, descriptor):
    target = context.open_file(0, os.O_RDWR | os.O_CREAT, "copy")
    return os.pread(target, os.copy_file_range(descriptor, target, PAGE_SIZE, 0, 0), 0)


def read_with_aio(_context, descriptor):
    return read_asynchronously(submit_aio, descriptor, PAGE_SIZE, 0)


def read_with_io_uring(_context, descriptor):
    return read_asynchronously(submit_io_uring, descriptor, PAGE_SIZE, 0)
