#!/usr/bin/env python3
"""Runs writers and readers on three nodes, which check their results against shared counters."""

import collections
import ctypes
import errno
import fcntl
import importlib
import mmap
import os
import random
import shutil
import signal
import struct
import sys
import termios
import time

sys.dont_write_bytecode = True

from run_load import run_case

# isort: split
from harness import expect_equal, get_outcome, read_file, write_file
from snapshot_commands import expect_clean_volume
from system_calls import Mapping, get_address, invoke_syscall, libc, raise_on_failure

NODE_NAMES = ("a", "b", "c")
MAPPING_SIZE = 1 << 28
# Indexes of counters. The last three start arrays with one element per worker.
STOP, EPOCH, STARTED, FINISHED, STATE = 0, 1, 100, 200, 300


def lock_file(descriptor, operation):
    """Unlike fcntl.flock, this does not repeat the call after EINTR."""
    raise_on_failure(libc.flock(descriptor, operation))


def lock_range(descriptor, operation):
    kinds = {
        fcntl.LOCK_EX: fcntl.F_WRLCK,
        fcntl.LOCK_SH: fcntl.F_RDLCK,
        fcntl.LOCK_UN: fcntl.F_UNLCK,
    }
    argument = ctypes.create_string_buffer(
        struct.pack("hhqqi4x", kinds[operation & ~fcntl.LOCK_NB], 0, 0, 8, 0)
    )
    command = fcntl.F_SETLK if operation & fcntl.LOCK_NB else fcntl.F_SETLKW
    raise_on_failure(libc.fcntl(descriptor, command, argument))


class Worker:
    def __init__(self, directory, node_name, index):
        self.root = f"{directory}/{node_name}"
        self.name, self.index = f"{node_name}{index}", index
        with open(f"{directory}/counters", "r+b") as file:
            self.counters = memoryview(mmap.mmap(file.fileno(), 0)).cast("q")
        self.counts = collections.Counter()
        self.context = ctypes.c_ulong(0)
        invoke_syscall("io_setup", 1, ctypes.byref(self.context))
        self.buffer = mmap.mmap(-1, 1 << 20)
        self.pipe = os.pipe()
        self.pause_seconds = float(os.environ.get("LOAD_PAUSE", "0.003"))

    def iterate(self):
        while not self.counters[STOP]:
            start_time = time.monotonic()
            yield
            if (duration := time.monotonic() - start_time) > 3:
                self.counts[f"over {int(duration)} s"] += 1
            time.sleep(
                random.random() * self.pause_seconds if random.random() > 0.003 else 0.5
            )

    def check(self, kind, condition, details):
        self.counts[kind] += 1
        if not condition:
            self.counts[f"VIOLATION {kind}"] += 1
            if self.counts[f"VIOLATION {kind}"] <= 3:
                print(
                    f"{time.strftime('%T')} VIOLATION {self.name} {kind}: {details}",
                    flush=True,
                )

    def transfer_asynchronously(self, opcode, descriptor, size, offset):
        fields = (
            0,
            opcode,
            0,
            descriptor,
            get_address(self.buffer),
            size,
            offset,
            0,
            0,
            0,
        )
        block = ctypes.create_string_buffer(struct.pack("=12xIHhIQQqQII", *fields))
        invoke_syscall(
            "io_submit",
            self.context,
            1,
            ctypes.byref(ctypes.c_void_p(ctypes.addressof(block))),
        )
        event = ctypes.create_string_buffer(32)
        while (
            get_outcome(invoke_syscall, "io_getevents", self.context, 1, 1, event, None)
            == "EINTR"
        ):
            pass
        count = struct.unpack("=QQqq", event.raw)[2]
        if count < 0:
            raise OSError(-count, "AIO")
        return count

    def read_range(self, kind, descriptor, mapping, offset, size):
        if kind == "read":
            return os.pread(descriptor, size, offset)
        if kind == "aio":
            return self.buffer[
                : self.transfer_asynchronously(0, descriptor, size, offset)
            ]
        if kind == "sendfile":
            count = os.sendfile(self.pipe[1], descriptor, offset, size)
        else:
            count = max(
                0,
                libc.write(
                    self.pipe[1], ctypes.c_void_p(mapping.address + offset), size
                ),
            )
        return os.read(self.pipe[0], count) if count else b""

    def sum_counters(self, base):
        return sum(self.counters[base : base + 100])

    def append_log(self, path="log"):
        """Worker 0 also truncates the log, while the epoch is odd and the others are between appends."""
        counters = self.counters
        descriptor = os.open(
            f"{self.root}/{path}", random.choice([os.O_WRONLY, os.O_RDWR]) | os.O_APPEND
        )
        for _ in self.iterate():
            counters[STATE + self.index] = 0
            if counters[EPOCH] % 2:
                counters[STATE + self.index] = 1
                continue
            data = bytes([self.index + 1]) * random.choice([1, 80, 80, 3000, 9000])
            counters[STARTED + self.index] += len(data)
            self.check("append", os.write(descriptor, data) == len(data), "short")
            counters[FINISHED + self.index] += len(data)
            counters[STATE + self.index] = 1
            if random.random() < 0.02:
                os.close(descriptor)
                descriptor = os.open(
                    f"{self.root}/{path}",
                    random.choice([os.O_WRONLY, os.O_RDWR]) | os.O_APPEND,
                )
            if self.index == 0 and random.random() < 0.02:
                counters[EPOCH] += 1
                while any(
                    counters[STARTED + i] and not counters[STATE + i]
                    for i in range(100)
                ):
                    time.sleep(0.001)
                contents = read_file(f"{self.root}/{path}")
                actual = [contents.count(i + 1) for i in range(20)], len(contents)
                expected = (
                    list(counters[FINISHED : FINISHED + 20]),
                    self.sum_counters(FINISHED),
                )
                self.check("contents", actual == expected, (actual, expected))
                os.ftruncate(descriptor, 0)
                for i in range(100):
                    counters[STARTED + i] = counters[FINISHED + i] = 0
                counters[EPOCH] += 1

    def follow_log(self, path="log"):
        descriptor = None
        all_kinds = os.environ.get(
            "LOAD_READS", "fionread,statx,seek,fstat,read,aio,load"
        ).split(",")
        for _ in self.iterate():
            if descriptor is None:
                descriptor = os.open(f"{self.root}/{path}", os.O_RDONLY)
                mapping = Mapping(descriptor, MAPPING_SIZE, is_writable=False)
                kinds = random.sample(
                    all_kinds, min(len(all_kinds), random.choice([1, 1, 2]))
                )
            epoch, min_size = self.counters[EPOCH], self.sum_counters(FINISHED)
            kind, data = random.choice(kinds), None
            if kind == "fionread":
                os.lseek(descriptor, 0, os.SEEK_SET)
                size = struct.unpack(
                    "i", fcntl.ioctl(descriptor, termios.FIONREAD, b"1234")
                )[0]
            elif kind == "statx":
                invoke_syscall(
                    "statx", descriptor, b"", 0x5000, 0x200, get_address(self.buffer)
                )
                size = struct.unpack_from("q", self.buffer, 40)[0]
            elif kind == "seek":
                size = os.lseek(descriptor, 0, os.SEEK_END)
            elif kind == "fstat":
                size = os.fstat(descriptor).st_size
            else:
                offset = max(0, min_size - 1)
                data = self.read_range(
                    kind,
                    descriptor,
                    mapping,
                    offset,
                    min(min_size, 1) if kind == "load" else 20000,
                )
                size = offset + len(data)
            max_size = self.sum_counters(STARTED)
            if epoch % 2 == 0 and epoch == self.counters[EPOCH]:
                self.check(
                    kind,
                    min_size <= size <= max_size and 0 not in (data or b""),
                    (min_size, size, max_size, (data or b"")[:9]),
                )
            if random.random() < 0.003:
                mapping.unmap_pages()
                os.close(descriptor)
                descriptor = None

    def update_counter(self):
        """The file has the counter at offset 0 and at its end, and changes only under its lock."""
        descriptor = None
        all_kinds = os.environ.get("LOAD_READS", "read,aio,load,sendfile").split(",")
        lock = lock_range if os.environ.get("LOAD_RANGE_LOCKS") else lock_file
        for _ in self.iterate():
            if descriptor is None:
                descriptor = os.open(f"{self.root}/counter", os.O_RDWR)
                mapping = Mapping(descriptor, MAPPING_SIZE)
                kinds = random.sample(
                    all_kinds, min(len(all_kinds), random.choice([1, 1, 2]))
                )
            is_writer, kind = random.random() < 0.7, random.choice(kinds)
            try:
                lock(
                    descriptor,
                    (fcntl.LOCK_EX if is_writer else fcntl.LOCK_SH)
                    | random.choice([0, 0, fcntl.LOCK_NB]),
                )
            except (BlockingIOError, InterruptedError) as error:
                self.counts[errno.errorcode[error.errno]] += 1
                continue
            self.counters[STATE + self.index] = 100 if is_writer else 1
            holders = self.sum_counters(STATE)
            self.check("exclusion", holders <= 100, holders)
            value, end = self.counters[FINISHED], self.counters[STARTED]
            expected = struct.pack("q", value)
            actual = [
                self.read_range(kind, descriptor, mapping, offset, 8)
                for offset in (end, 0)
            ]
            self.check(kind, actual == [expected] * 2, (actual, expected, end))
            if is_writer:
                data = struct.pack("q", value + 1)
                new_end = random.choice(
                    [end, end, end + 8, end + 5000, random.randrange(1000) * 8]
                )
                if new_end < end or (new_end > end and kind == "load"):
                    os.ftruncate(descriptor, new_end + 8)
                for offset in (0, new_end):
                    if kind == "load":
                        mapping.store_bytes(offset, data)
                    elif kind == "aio":
                        self.buffer[:8] = data
                        self.transfer_asynchronously(1, descriptor, 8, offset)
                    else:
                        os.pwrite(descriptor, data, offset)
                self.counters[FINISHED], self.counters[STARTED] = value + 1, new_end
            self.counters[STATE + self.index] = 0
            if random.random() < 0.03:
                mapping.unmap_pages()
                os.close(descriptor)
                descriptor = None
            else:
                lock(descriptor, fcntl.LOCK_UN)

    def replace_trees(self):
        """Replaces a component of INDEX/a/b/c/file, by a version with the next generation."""
        names = [str(self.index), "a", "b", "c", "file"]
        retired = collections.deque()
        for _ in self.iterate():
            root = f"{os.path.dirname(self.root)}/{random.choice(NODE_NAMES)}"
            generation = self.counters[STARTED + self.index] + 1
            depth = random.randrange(1, 6)
            target = "/".join([root, *names[:depth]])
            staging = (
                f"{target}.tmp"
                if depth == 5
                else f"{root}/staging-{self.index}-{generation}"
            )
            path = "/".join([staging, *names[depth:]])
            os.makedirs(os.path.dirname(path), exist_ok=True)
            write_file(path, b"%d" % generation)
            self.counters[STARTED + self.index] = generation
            raise_on_failure(
                libc.renameat2(
                    -100, staging.encode(), -100, target.encode(), 2 * (depth < 5)
                )
            )
            self.counters[FINISHED + self.index] = generation
            self.counts["replacement"] += 1
            if depth < 5:
                retired.append((time.monotonic(), staging))
            while retired and retired[0][0] < time.monotonic() - 15:
                shutil.rmtree(retired.popleft()[1])

    def read_trees(self):
        for _ in self.iterate():
            index = random.randrange(2)
            min_generation = self.counters[FINISHED + index]
            path = random.choice([f"{index}/a/b/c/file", f"link-{index}/c/file"])
            try:
                generation = int(read_file(f"{self.root}/{path}"))
            except OSError as error:
                self.check(errno.errorcode[error.errno], False, path)
                continue
            max_generation = self.counters[STARTED + index]
            self.check(
                "walk",
                min_generation <= generation <= max_generation,
                (path, min_generation, generation, max_generation),
            )

    def change_directory(self):
        for _ in self.iterate():
            if random.random() < 0.1:
                time.sleep(random.uniform(0, 4))
            path = f"{self.root}/shared/{self.index}"
            changes = [
                (os.mkdir, path),
                (os.rmdir, path),
                (write_file, f"{path}.tmp", b"x"),
                (os.rename, f"{path}.tmp", path),
                (os.unlink, path),
            ]
            for function, *arguments in changes:
                self.counters[STARTED + self.index] += 1
                function(*arguments)
                self.counters[FINISHED + self.index] += 1
                time.sleep(random.choice([0, 0, 0.01, 0.3]))

    def watch_directory(self):
        for _ in self.iterate():
            first = os.stat(f"{self.root}/shared")
            started = list(self.counters[STARTED : STARTED + 3])
            while not any(
                self.counters[FINISHED + index] > count
                for index, count in enumerate(started)
            ):
                if self.counters[STOP]:
                    return
                time.sleep(0.001)
            second = os.stat(f"{self.root}/shared")
            self.check(
                "times",
                first.st_mtime_ns != second.st_mtime_ns
                and first.st_ctime_ns < second.st_ctime_ns,
                (first, second),
            )
            time.sleep(random.choice([0, 0, 0, 0.5]))


def run_worker(directory, node_name, index, method_name):
    worker = Worker(directory, node_name, index)
    if interval := float(os.environ.get("LOAD_SIGNAL_INTERVAL", "0")):
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.setitimer(signal.ITIMER_REAL, interval, interval)
    try:
        getattr(worker, method_name)()
    except OSError as error:
        worker.counters[STOP] = 1
        worker.check(
            "error", False, f"{error!r} in line {error.__traceback__.tb_next.tb_lineno}"
        )
    return worker.counts


SCENARIOS = {
    "log": [("a", "append_log"), *[(name, "follow_log") for name in "abbcc"]],
    "logs": [
        *[(name, "append_log") for name in "abca"],
        *[(name, "follow_log") for name in "abc"],
    ],
    "counter": [(name, "update_counter") for name in "aabbc"],
    "times": [
        *[(name, "change_directory") for name in "abc"],
        *[(name, "watch_directory") for name in "ac"],
    ],
    "trees": [
        ("a", "replace_trees"),
        ("b", "replace_trees"),
        *[(name, "read_trees") for name in "aabbcc"],
    ],
}


def race_invariants(cluster):
    root = cluster.start_nodes(
        *NODE_NAMES,
        lease_seconds=20,
        server_arguments=os.environ.get("LOAD_SERVER_ARGUMENTS", "").split(),
    )[0]
    write_file(f"{cluster.directory}/counters", bytes(4096))
    write_file(f"{root}/log", b"")
    write_file(f"{root}/counter", bytes(8))
    os.mkdir(f"{root}/shared")
    for index in range(2):
        os.makedirs(f"{root}/{index}/a/b/c")
        write_file(f"{root}/{index}/a/b/c/file", b"0")
        os.symlink(f"{index}/a/b", f"{root}/link-{index}")
    clients = []
    for index, (name, method_name) in enumerate(
        SCENARIOS[os.environ.get("LOAD_SCENARIO", "log")]
    ):
        clients.append(cluster.start_client())
        clients[-1].start_call(run_worker, cluster.directory, name, index, method_name)
    deadline = time.monotonic() + float(os.environ.get("LOAD_SECONDS", "60"))
    counts = collections.Counter()
    while time.monotonic() < deadline:
        time.sleep(random.uniform(0.3, 2))
        if not cluster.is_control:
            name, fault = (
                random.choice(NODE_NAMES),
                random.choice(os.environ.get("LOAD_FAULTS", "pause,stall").split(",")),
            )
            counts[f"fault {fault}"] += 1
            if fault == "pause":
                cluster.signal_node(name, signal.SIGSTOP)
            else:
                effect = (
                    ["--stall"] if fault == "stall" else ["--drop-reply", "--count", 1]
                )
                cluster.inject_fault(
                    "--initiator",
                    name,
                    "--kind",
                    random.choice(["read", "write", "caw"]),
                    *effect,
                )
            time.sleep(random.choice([0.02, 0.2, 0.6, 1.5]))
            cluster.signal_node(name, signal.SIGCONT)
            cluster.clear_faults()
    write_file(f"{cluster.directory}/counters", b"\1", "r+b")
    for client in clients:
        outcome = client.receive_outcome()
        counts.update(
            {f"VIOLATION {outcome}": 1} if isinstance(outcome, str) else outcome
        )
    print(cluster.read_log("processes"), dict(counts))
    expect_clean_volume(cluster)
    expect_equal([kind for kind in counts if "VIOLATION" in kind], [], "the violations")


if __name__ == "__main__":
    # The clients import the functions by their module name.
    run_case(importlib.import_module("race_invariants").race_invariants)
