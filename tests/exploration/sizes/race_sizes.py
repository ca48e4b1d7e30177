#!/usr/bin/env python3
"""Checks sequential changes of sizes on three nodes beside concurrent queries. See README.md."""

import collections
import contextlib
import ctypes
import fcntl
import itertools
import os
import pathlib
import random
import struct
import sys
import termios
import time

sys.dont_write_bytecode = True
sys.path.append(str(pathlib.Path(__file__).resolve().parents[2] / "regression"))
import run_regressions

# isort: split
from harness import CASES, Case, expect_equal, read_file, write_file
from system_calls import PAGE_SIZE, Mapping, libc, read_asynchronously, submit_aio

NODE_NAMES = ("a", "b", "c")
MAX_SIZE = 6 * PAGE_SIZE
MAPPING_SIZE = 2 * MAX_SIZE
OPEN_FLAGS = (os.O_RDONLY, os.O_WRONLY, os.O_RDWR, os.O_WRONLY | os.O_APPEND)
SLOW_CALL_SECONDS = 3


def load_mapping(mapping):
    """Returns the bytes before the first page whose load would raise SIGBUS."""
    buffer = ctypes.create_string_buffer(mapping.size)
    local = (ctypes.c_size_t * 2)(ctypes.addressof(buffer), mapping.size)
    remote = (ctypes.c_size_t * 2)(mapping.address, mapping.size)
    one, zero = ctypes.c_long(1), ctypes.c_long(0)
    byte_count = libc.process_vm_readv(os.getpid(), local, one, remote, one, zero)
    return buffer.raw[: max(byte_count, 0)]


class Handle:
    def __init__(self, path, flags):
        self.path, self.flags, self.mapping = path, flags, None
        self.descriptor = os.open(path, flags)

    def get_mapping(self):
        if not self.mapping:
            self.mapping = Mapping(
                self.descriptor, MAPPING_SIZE, self.flags == os.O_RDWR
            )
        return self.mapping

    def close(self):
        if self.mapping:
            self.mapping.unmap_pages()
        os.close(self.descriptor)


class FileModel:
    """Each `check_` method makes one call, and returns its actual and its expected result."""

    def __init__(self, seed):
        self.random = random.Random(seed)
        self.contents = bytearray()

    def choose_data(self):
        return bytes([self.random.randrange(1, 256)]) * self.random.randrange(
            1, PAGE_SIZE
        )

    def check_truncation(self, handle):
        size = self.random.choice([0, *[self.random.randrange(MAX_SIZE)] * 5])
        os.truncate(self.random.choice([handle.path, handle.descriptor]), size)
        self.contents = self.contents[:size].ljust(size, b"\0")
        return None, None

    def check_append(self, handle):
        if len(self.contents) > MAX_SIZE:
            return self.check_truncation(handle)
        data = self.choose_data()
        os.pwritev(handle.descriptor, [data], -1, os.RWF_APPEND)
        self.contents += data
        return os.lseek(handle.descriptor, 0, os.SEEK_CUR), len(self.contents)

    def check_write(self, handle):
        data, offset = self.choose_data(), self.random.randrange(MAX_SIZE)
        os.pwrite(handle.descriptor, data, offset)
        self.contents = self.contents.ljust(offset, b"\0")
        self.contents[offset : offset + len(data)] = data
        return None, None

    def check_store(self, handle):
        data = self.choose_data()[: len(self.contents)]
        offset = len(self.contents) - len(data)
        handle.get_mapping().store_bytes(offset, data)
        self.contents[offset:] = data
        return None, None

    def check_load(self, handle):
        padding = bytes(-len(self.contents) % PAGE_SIZE)
        return load_mapping(handle.get_mapping()), self.contents + padding

    def check_read(self, handle):
        return os.pread(handle.descriptor, MAPPING_SIZE, 0), self.contents

    def check_asynchronous_read(self, handle):
        return read_asynchronously(
            submit_aio, handle.descriptor, MAPPING_SIZE, 0
        ), self.contents

    def check_remaining_size(self, handle):
        os.lseek(handle.descriptor, 0, os.SEEK_SET)
        result = fcntl.ioctl(handle.descriptor, termios.FIONREAD, bytes(4))
        return struct.unpack("i", result)[0], len(self.contents)

    def check_seek(self, handle):
        return os.lseek(handle.descriptor, 0, os.SEEK_END), len(self.contents)

    def check_status(self, handle):
        return os.stat(handle.path).st_size, len(self.contents)

    def choose_check(self, flags, omitted_names):
        checks = [self.check_remaining_size] * 2 + [self.check_seek, self.check_status]
        if flags != os.O_RDONLY:
            checks += [self.check_truncation, self.check_append] * 2
        if flags in (os.O_WRONLY, os.O_RDWR):
            checks += [self.check_write]
        if flags in (os.O_RDONLY, os.O_RDWR):
            checks += [self.check_load] * 2 + [
                self.check_read,
                self.check_asynchronous_read,
            ]
        if flags == os.O_RDWR:
            checks += [self.check_store] * 2
        return self.random.choice(
            [item for item in checks if item.__name__ not in omitted_names]
        )


def list_runs(data):
    """Returns pairs of a byte's value and its number of repetitions."""
    return [(value, len(list(run))) for value, run in itertools.groupby(data)]


def describe_difference(actual, expected):
    if isinstance(actual, int):
        return f"{actual}, expected {expected}"
    return f"{list_runs(actual)}, expected {list_runs(expected)}"


def run_checker(paths, seed, deadline, max_handle_count, omitted_names):
    """Returns the number of calls, and up to one problem of each kind with the preceding calls."""
    model, handles, problems = FileModel(seed), [], {}
    history = collections.deque(maxlen=8)
    call_count = 0
    while time.time() < deadline:
        start_time = time.time()
        if not handles or model.random.random() < 0.4:
            while len(handles) >= model.random.randint(1, max_handle_count):
                handles.pop(model.random.randrange(len(handles))).close()
            handles.append(
                Handle(model.random.choice(paths), model.random.choice(OPEN_FLAGS))
            )
        handle = model.random.choice(handles)
        check = model.choose_check(handle.flags, omitted_names)
        actual, expected = check(handle)
        call_count += 1
        seconds = time.time() - start_time
        node_name = handle.path.split("/")[-2]
        history.append(
            f"{node_name} {handle.flags} {check.__name__} {len(model.contents)} {seconds:.2f}s"
        )
        if actual != expected:
            later_runs = [list_runs(read_file(path)) for path in paths]
            problem = [
                describe_difference(actual, expected),
                f"later {later_runs}",
                *history,
            ]
            problems.setdefault(check.__name__, problem)
        if seconds > SLOW_CALL_SECONDS:
            problems.setdefault("slow", list(history))
    for handle in handles:
        handle.close()
    return call_count, problems


def run_queries(paths, deadline, kinds):
    """Changes nothing."""
    while time.time() < deadline:
        path, kind = random.choice(paths), random.choice(kinds)
        if kind == "stat":
            os.stat(path)
        elif kind == "access":
            os.access(path, os.R_OK)
        elif kind == "lookup":
            os.close(os.open(path, os.O_PATH))
        else:
            flags = os.O_WRONLY if kind == "open" else os.O_RDONLY
            with contextlib.closing(Handle(path, flags)) as handle:
                if kind == "load":
                    load_mapping(handle.get_mapping())
                elif kind == "read":
                    os.pread(handle.descriptor, MAPPING_SIZE, 0)
                elif kind == "syncfs":
                    libc.syncfs(handle.descriptor)


def replace_by_bind_mount(cluster, mount):
    path = f"{mount}-bind"
    os.mkdir(path)
    cluster.run_command("mount", "--bind", mount, path).check_returncode()
    cluster.run_command("umount", "--internal-only", mount).check_returncode()
    return path


def race_sizes(cluster):
    mounts = cluster.start_nodes(*NODE_NAMES, lease_seconds=20)
    if os.environ.get("LOAD_BIND_MOUNTS"):
        mounts = [replace_by_bind_mount(cluster, mount) for mount in mounts]
    seed = int(os.environ.get("LOAD_SEED", "1"))
    deadline = time.time() + int(os.environ.get("LOAD_SECONDS", "30"))
    kinds = os.environ.get("LOAD_QUERIES", "stat,access,lookup").split(",")
    omitted_names = os.environ.get("LOAD_OMITTED_CHECKS", "").split(",")
    checkers = []
    for index, max_handle_count in enumerate((1, 3)):
        write_file(f"{mounts[0]}/{index}", b"")
        paths = [f"{mount}/{index}" for mount in mounts]
        for _ in range(0 if cluster.is_control else 2):
            cluster.start_client().start_call(run_queries, paths, deadline, kinds)
        checkers.append(cluster.start_client())
        checkers[-1].start_call(
            run_checker,
            paths,
            2 * seed + index,
            deadline,
            max_handle_count,
            omitted_names,
        )
    outcomes = [
        checker.receive_outcome(deadline - time.time() + 60) for checker in checkers
    ]
    print(*outcomes, sep="\n", flush=True)
    failures = [
        outcome for outcome in outcomes if isinstance(outcome, str) or outcome[1]
    ]
    expect_equal(len(failures), 0, "the number of checkers with a problem")


if __name__ == "__main__":
    # A client can unpickle only the functions of a module that it can import.
    import race_sizes as module

    CASES["sizes.race"] = Case(module.race_sizes, None)
    sys.argv += ["--case", "sizes.race"]
    sys.exit(run_regressions.main())
