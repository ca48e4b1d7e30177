"""Seeded random calls on three nodes give the same results as on a local filesystem.

The calls run one at a time, so every result is determined. They favour those that use the kernel's
cached size without a request. The third node is reachable only through a bind mount.
"""

import ctypes
import dataclasses
import fcntl
import os
import random
import shutil
import struct
import time

from bug_1521_followers import get_available_size, read_range
from bug_1901_follower_has_exact_size import query_cached_descriptor_size
from harness import expect_equal, get_outcome, read_file, register_case, write_file
from system_calls import PAGE_SIZE, Mapping, libc, raise_on_failure

SEEDS = os.environ.get("SIZE_SEEDS", "1 2 3 4").split()
STEP_COUNT = 600
FILE_NAMES = ("first", "second")
MAX_DESCRIPTOR_COUNT = 5
PLAIN_WRITE_SUFFIXES = (f"flags={os.O_WRONLY:#o}", f"flags={os.O_WRONLY | os.O_TRUNC:#o}")
# A peer's truncation waits this long for a kernel to adopt the size.
MAX_SHRINK_SECONDS = 0.5


@dataclasses.dataclass
class Arguments:
    offset: int
    data: bytes
    # Does not exist between two calls.
    scratch_directory: str


def write_with_append_flag(descriptor, arguments):
    return os.pwritev(descriptor, [arguments.data], -1, os.RWF_APPEND)


def refresh_size(descriptor):
    position = os.lseek(descriptor, 0, os.SEEK_CUR)
    os.lseek(descriptor, 0, os.SEEK_END)
    os.lseek(descriptor, position, os.SEEK_SET)


def toggle_append_mode(descriptor, _arguments):
    fcntl.fcntl(descriptor, fcntl.F_SETFL, fcntl.fcntl(descriptor, fcntl.F_GETFL) ^ os.O_APPEND)


def copy_to_end(descriptor, arguments):
    """The kernel limits the source to its size, and refuses overlapping ranges."""
    with open(f"/proc/self/fd/{descriptor}", "rb") as source:
        return os.copy_file_range(source.fileno(), descriptor, 3 * PAGE_SIZE, 0, arguments.offset)


def load_from_mapping(descriptor, arguments):
    """Gives EFAULT instead of SIGBUS."""
    mapping = Mapping(descriptor, arguments.offset + 1, is_writable=False)
    read_end, write_end = os.pipe()
    try:
        os.write(write_end, (ctypes.c_char * 1).from_address(mapping.address + arguments.offset))
        return os.read(read_end, 1)
    finally:
        mapping.unmap_pages()
        os.close(read_end)
        os.close(write_end)


def lock_near_end(descriptor, arguments):
    """Returns the range as another description sees it."""
    is_readable = fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE != os.O_WRONLY
    lock_type = fcntl.F_RDLCK if is_readable else fcntl.F_WRLCK
    request = struct.pack("hhqqi4x", lock_type, os.SEEK_END, -len(arguments.data), 10, 0)
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, request)
    query = struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
    result = fcntl.fcntl(descriptor, fcntl.F_GETLK, query)
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", fcntl.F_UNLCK, 0, 0, 0, 0))
    return struct.unpack("hhqqi4x", result)[:4]


DESCRIPTOR_CALLS = {
    "write": lambda descriptor, arguments: os.write(descriptor, arguments.data),
    "pwrite": lambda descriptor, arguments: os.pwrite(descriptor, arguments.data, arguments.offset),
    "rwf_append": write_with_append_flag,
    "toggle_append": toggle_append_mode,
    "ftruncate": lambda descriptor, arguments: os.ftruncate(descriptor, arguments.offset),
    "fallocate": lambda descriptor, arguments: os.posix_fallocate(descriptor, arguments.offset, 1),
    "fsync": lambda descriptor, _: os.fsync(descriptor),
    "read": lambda descriptor, arguments: os.read(descriptor, len(arguments.data)),
    "aio": lambda descriptor, arguments: read_range(descriptor, "aio", arguments.offset),
    "sendfile": lambda descriptor, arguments: read_range(descriptor, "sendfile", arguments.offset),
    "copy_file_range": copy_to_end,
    "load": load_from_mapping,
    "seek_end": lambda descriptor, _: os.lseek(descriptor, 0, os.SEEK_END),
    "fionread": lambda descriptor, _: get_available_size(descriptor),
    "cached_statx": lambda descriptor, _: query_cached_descriptor_size(descriptor),
    "fstat": lambda descriptor, _: os.fstat(descriptor).st_size,
    "lock": lock_near_end,
}


# On a plain write-only descriptor, these use an old size unless a query precedes them (bug 225).
CALLS_WITHOUT_REFRESH = ("write", "rwf_append", "fionread", "cached_statx", "lock")


def run_in_overlay(path, scratch_directory, function):
    """Returns function(merged_path), with the directory of `path` as the only lower layer."""
    upper, work, merged = (f"{scratch_directory}/{name}" for name in ("upper", "work", "merged"))
    for directory in upper, work, merged:
        os.makedirs(directory)
    options = f"lowerdir={os.path.dirname(path)},upperdir={upper},workdir={work}"
    raise_on_failure(libc.mount(b"overlay", merged.encode(), b"overlay", 0, options.encode()))
    try:
        return function(f"{merged}/{os.path.basename(path)}")
    finally:
        raise_on_failure(libc.umount(merged.encode()))
        shutil.rmtree(scratch_directory)


def copy_up(path):
    os.chmod(path, 0o600)
    return read_file(path)


def query_overlay_size(path):
    """copy_file_range within an overlay ends at this size."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        return get_available_size(descriptor)
    finally:
        os.close(descriptor)


PATH_CALLS = {
    "stat": lambda path, _: os.stat(path).st_size,
    "access": lambda path, _: os.access(path, os.R_OK),
    "truncate": lambda path, arguments: os.truncate(path, arguments.offset),
    "read_file": lambda path, _: read_file(path),
    "append_file": lambda path, arguments: write_file(path, arguments.data, "ab"),
    "copy_up": lambda path, arguments: run_in_overlay(path, arguments.scratch_directory, copy_up),
    "overlay_size": lambda path, arguments: run_in_overlay(
        path, arguments.scratch_directory, query_overlay_size
    ),
}


class Comparison:
    """Makes each call on a node and on the local filesystem."""

    def __init__(self, seed, roots, local_root, scratch_directory):
        self.random = random.Random(seed)
        self.roots = roots
        self.local_root = local_root
        self.scratch_directory = scratch_directory
        # A description, the descriptor on a node, and the local one.
        self.descriptors = []
        self.history = []

    def compare_call(self, description, function, targets):
        size = self.random.choice((1, 100, PAGE_SIZE, 5000))
        offset = self.random.choice((0, 1, 100, PAGE_SIZE, self.random.randrange(6 * PAGE_SIZE)))
        arguments = Arguments(offset, self.random.randbytes(size), self.scratch_directory)
        self.history.append(f"{description} offset={offset} size={size}")
        start_time = time.monotonic()
        actual, expected = (get_outcome(function, target, arguments) for target in targets)
        if actual != expected:
            print(*self.history[-30:], sep="\n")
        expect_equal(actual, expected, f"step {len(self.history)}, {self.history[-1]}")
        if time.monotonic() - start_time >= MAX_SHRINK_SECONDS:
            self.wait_for_shrinks()
        return actual, expected

    def wait_for_shrinks(self):
        for _, *descriptors in self.descriptors:
            for descriptor in descriptors:
                os.lseek(descriptor, 0, os.SEEK_END)

    def choose_paths(self):
        index, name = self.random.randrange(len(self.roots)), self.random.choice(FILE_NAMES)
        return f"node {index} {name}", [f"{self.roots[index]}/{name}", f"{self.local_root}/{name}"]

    def open_file(self):
        description, paths = self.choose_paths()
        flags = self.random.choice((os.O_RDONLY, os.O_WRONLY, os.O_WRONLY, os.O_RDWR))
        if flags != os.O_RDONLY:
            flags |= self.random.choice((0, 0, 0, os.O_APPEND, os.O_TRUNC))
        description += f" flags={flags:#o}"
        descriptors = []
        self.compare_call(
            f"open {description}", lambda path, _: descriptors.append(os.open(path, flags)), paths
        )
        self.descriptors.append((description, *descriptors))

    def run_step(self):
        choice = self.random.random()
        if not self.descriptors or (choice < 0.1 and len(self.descriptors) < MAX_DESCRIPTOR_COUNT):
            self.open_file()
        elif choice < 0.2:
            index = self.random.randrange(len(self.descriptors))
            description, *descriptors = self.descriptors.pop(index)
            self.compare_call(f"close {description}", lambda number, _: os.close(number), descriptors)
        elif choice < 0.4:
            name, function = self.random.choice(list(PATH_CALLS.items()))
            description, paths = self.choose_paths()
            self.compare_call(f"{name} {description}", function, paths)
        else:
            name, function = self.random.choice(list(DESCRIPTOR_CALLS.items()))
            description, *descriptors = self.random.choice(self.descriptors)

            def call_and_get_position(descriptor, arguments):
                if description.endswith(PLAIN_WRITE_SUFFIXES) and name in CALLS_WITHOUT_REFRESH:
                    refresh_size(descriptor)
                outcome = get_outcome(function, descriptor, arguments)
                return os.lseek(descriptor, 0, os.SEEK_CUR), outcome

            self.compare_call(f"{name} {description}", call_and_get_position, descriptors)


@register_case(*SEEDS)
def check_random_calls(cluster, variant):
    *roots, hidden_root = cluster.start_nodes("first", "second", "third", lease_seconds=20)
    bind_root, local_root = f"{cluster.directory}/bind", f"{cluster.directory}/local"
    for directory in bind_root, local_root:
        os.mkdir(directory)
    cluster.run_command("mount", "--bind", hidden_root, bind_root).check_returncode()
    cluster.run_command("umount", "--internal-only", hidden_root).check_returncode()
    # overlayfs needs a local upper directory of a type that it supports.
    cluster.run_command("mount", "-t", "tmpfs", "tmpfs", local_root).check_returncode()
    for root in roots[0], local_root:
        os.mkdir(f"{root}/files")
        for name in FILE_NAMES:
            write_file(f"{root}/files/{name}", b"")
    roots = [f"{root}/files" for root in (*roots, bind_root)]
    comparison = Comparison(int(variant), roots, f"{local_root}/files", f"{local_root}/overlay")
    for _ in range(STEP_COUNT):
        comparison.run_step()
