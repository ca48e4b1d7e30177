"""One process that makes random calls on a few files that all nodes use. See run_contention.py.

Usage: contention_client.py SETTINGS_FILE NODE SLOT. Each file starts with one 8-byte value for each
slot, several to a page. Only the slot's process changes it, always to a later time.
"""

import contextlib
import errno
import fcntl
import itertools
import json
import mmap
import os
import pathlib
import random
import struct
import sys
import time

from load_client import call_libc

SLOT_SIZE = 1024
SLOT_COUNT = 64
VALUES_SIZE = SLOT_SIZE * SLOT_COUNT
# This slot has a counter that each process increments under a lock of the file.
COUNTER_SLOT = SLOT_COUNT - 1
PUNCH_HOLE = 3


def decode_values(data):
    if len(data) != VALUES_SIZE:
        return f"{len(data)} bytes"
    return memoryview(data).cast("Q")[:: SLOT_SIZE // 8].tolist()


class ContentionClient:
    def __init__(self, settings, node, slot):
        self.settings = settings
        self.slot = slot
        self.root = f"{settings['directory']}/{node}/p"
        self.record = os.open(
            f"{settings['output_directory']}/{node}.calls", os.O_WRONLY | os.O_CREAT | os.O_APPEND
        )
        self.buffer = os.memfd_create("buffer")
        self.file_index = None
        self.path = None
        self.cleanup = None
        self.step_start = None

    def write_entry(self, function, value, start, error=None):
        entry = [function, self.file_index, self.slot, value, self.step_start, start]
        os.write(self.record, json.dumps([*entry, time.monotonic(), error]).encode() + b"\n")

    def run_call(self, name, function, *arguments, value=None):
        """Records `value`, or the result of a read."""
        start = time.monotonic()
        try:
            result = function(*arguments)
        except OSError as error:
            self.write_entry(name, value, start, errno.errorcode[error.errno])
            raise
        self.write_entry(name, decode_values(result) if name.startswith("read") else value, start)
        return result

    def open_file(self, flags):
        descriptor = self.run_call("open", os.open, self.path, flags)
        self.cleanup.callback(self.run_call, "close", os.close, descriptor)
        return descriptor

    def map_file(self, descriptor, protection):
        mapping = self.run_call(
            "mmap", mmap.mmap, descriptor, VALUES_SIZE, mmap.MAP_SHARED, protection
        )
        self.cleanup.callback(self.run_call, "munmap", mapping.close)
        return mapping

    def repeat_briefly(self):
        for index in range(random.choice([1, 1, 3, 20])):
            time.sleep(random.choice([0, 0.01]) if index else 0)
            yield

    def create_value(self):
        value = time.monotonic_ns()
        self.write_entry("intent", value, time.monotonic())
        return value

    def write_values(self):
        flags = random.choice([os.O_WRONLY, os.O_RDWR, os.O_WRONLY | os.O_SYNC])
        descriptor = self.open_file(flags)
        for _ in self.repeat_briefly():
            value = self.create_value()
            arguments = descriptor, struct.pack("Q", value), self.slot * SLOT_SIZE
            self.run_call("write", os.pwrite, *arguments, value=value)
        self.run_call("fsync", os.fsync, descriptor, value=value)

    def store_values(self):
        mapping = self.map_file(self.open_file(os.O_RDWR), mmap.PROT_READ | mmap.PROT_WRITE)
        with memoryview(mapping) as view, view.cast("Q") as values:
            for _ in self.repeat_briefly():
                value = self.create_value()
                arguments = self.slot * SLOT_SIZE // 8, value
                self.run_call("store", values.__setitem__, *arguments, value=value)
        self.run_call("msync", mapping.flush, value=value)

    def read_values(self):
        descriptor = self.open_file(random.choice([os.O_RDONLY, os.O_RDONLY, os.O_RDWR]))
        for _ in self.repeat_briefly():
            self.run_call("read", os.pread, descriptor, VALUES_SIZE, 0)

    def load_values(self):
        mapping = self.map_file(self.open_file(os.O_RDONLY), mmap.PROT_READ)
        for _ in self.repeat_briefly():
            self.run_call("read_mapping", bytes, mapping)

    def send_values(self):
        def send_file():
            os.lseek(self.buffer, 0, os.SEEK_SET)
            offset = 0
            while count := os.sendfile(self.buffer, descriptor, offset, VALUES_SIZE - offset):
                offset += count
            return os.pread(self.buffer, offset, 0)

        descriptor = self.open_file(os.O_RDONLY)
        self.run_call("read_sendfile", send_file)

    def increment_counter(self):
        descriptor, offset = self.open_file(os.O_RDWR), COUNTER_SLOT * SLOT_SIZE
        lock_file = fcntl.flock if self.file_index % 2 else fcntl.lockf
        self.run_call("lock", lock_file, descriptor, fcntl.LOCK_EX)
        value = self.run_call("read", os.pread, descriptor, VALUES_SIZE, 0)[offset : offset + 8]
        value = struct.unpack("Q", value)[0] + 1
        self.run_call("pwrite", os.pwrite, descriptor, struct.pack("Q", value), offset)
        self.run_call("increment", os.fsync, descriptor, value=value)

    def append_data(self):
        descriptor = self.open_file(os.O_WRONLY | os.O_APPEND)
        for _ in self.repeat_briefly():
            self.run_call("append", os.write, descriptor, bytes(random.randrange(1, 9000)))

    def change_size(self):
        descriptor = self.open_file(random.choice([os.O_WRONLY, os.O_RDWR]))
        size = VALUES_SIZE + random.choice([0, random.randrange(99999)])
        self.run_call(
            *random.choice(
                [
                    ("ftruncate", os.ftruncate, descriptor, size),
                    ("truncate", os.truncate, self.path, size),
                    ("fallocate", os.posix_fallocate, descriptor, 0, size),
                    ("punch", call_libc, "fallocate", descriptor, PUNCH_HOLE, size, 9000),
                ]
            )
        )

    def use_attributes(self):
        path = random.choice([self.path, self.path, os.path.dirname(self.path)])
        self.run_call(
            *random.choice(
                [
                    ("stat", os.stat, path),
                    ("list", os.listdir, os.path.dirname(self.path)),
                    ("chmod", os.chmod, path, random.choice([0o755, 0o775])),
                    ("chown", os.chown, path, random.randrange(3), 0),
                    ("utime", os.utime, path),
                    ("setxattr", os.setxattr, path, "user.value", random.randbytes(9)),
                ]
            )
        )

    def move_link(self):
        """Clears any mark first, which would fail every later link."""
        name = f"{self.slot}-{time.monotonic_ns()}"
        source, target = (f"{os.path.dirname(self.path)}/{name}", f"{self.root}/links/{name}")
        with contextlib.suppress(OSError):
            os.removexattr(self.path, "user.diskbound.lost_writes")
        self.run_call("link", os.link, self.path, source)
        self.run_call("rename", os.rename, source, target)
        self.run_call("unlink", os.unlink, target)

    def run_load(self):
        weights = {
            "write_values": 4,
            "store_values": 2,
            "read_values": 4,
            "load_values": 2,
            "send_values": 1,
            "increment_counter": 2,
            "append_data": 1,
            "change_size": 2,
            "use_attributes": 3,
            "move_link": 1,
        } | self.settings["weights"]
        stop_path = pathlib.Path(self.settings["directory"], "stop")
        while not stop_path.exists():
            self.file_index = random.randrange(self.settings["files"])
            self.path = f"{self.root}/{self.file_index}/file"
            self.step_start = time.monotonic()
            step = getattr(self, random.choices(list(weights), weights.values())[0])
            try:
                with contextlib.ExitStack() as self.cleanup:
                    step()
            except OSError:
                time.sleep(0.2)
            time.sleep(self.settings["pause"])

    def supervise_load(self):
        """Repeats the load in a new process after a SIGBUS."""
        for _ in itertools.count():
            self.step_start = time.monotonic()
            if (process_id := os.fork()) == 0:
                random.seed()
                self.run_load()
                return 0
            exit_code = os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
            if exit_code >= 0:
                return exit_code
            self.step_start = time.monotonic()
            self.write_entry("exit", None, self.step_start, f"signal {-exit_code}")


if __name__ == "__main__":
    settings = json.loads(pathlib.Path(sys.argv[1]).read_text())
    sys.exit(ContentionClient(settings, sys.argv[2], int(sys.argv[3])).supervise_load())
