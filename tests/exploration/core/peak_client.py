"""The threads of one node: publishers, readers, deleters, appenders and followers.

Usage: peak_client.py SETTINGS_FILE NODE [final]. All nodes use the same names, from a window that
moves with the clock. Each line of the record is [function, path, value, start, end, error].
"""

import contextlib
import errno
import fcntl
import json
import os
import pathlib
import random
import resource
import struct
import sys
import termios
import threading
import time
import zlib
from concurrent.futures import ThreadPoolExecutor

from load_client import AT_FDCWD, call_libc

sys.path.append(str(pathlib.Path(__file__).resolve().parents[3] / "client/python"))

import diskbound

HEADER_SIZE = 32
KEYS_PER_GENERATION = 4096
AT_SYMLINK_FOLLOW = 0x400


def encode_value(value):
    """`value` is `WRITER.NUMBER.SIZE`."""
    size = int(value.rpartition(".")[2])
    header = value.encode().ljust(HEADER_SIZE)
    return (header * (size // HEADER_SIZE + 1))[:size]


def decode_value(data):
    if not data:
        return "empty"
    with contextlib.suppress(ValueError):
        value = data[:HEADER_SIZE].decode().strip()
        if encode_value(value) == data:
            return value
    return f"corrupt {len(data)} {data[:40]} {data[-40:]}"


def read_contents(path):
    descriptor = os.open(path, os.O_RDONLY)
    try:
        data = b""
        while part := os.read(descriptor, 1 << 19):
            data += part
        return data
    finally:
        os.close(descriptor)


def has_mark(path):
    try:
        os.getxattr(path, "user.diskbound.lost_writes")
    except OSError as error:
        if error.errno != errno.ENODATA:
            raise
        return False
    return True


class PeakClient:
    def __init__(self, settings, node):
        self.settings = settings
        self.node = node
        self.directory = pathlib.Path(settings["directory"])
        self.root = f"{self.directory}/{node}/p"
        self.numbers = iter(range(10**9))
        self.is_stopped = False
        self.open_files = []
        self.record = os.open(
            f"{settings['output_directory']}/{node}.calls", os.O_WRONLY | os.O_CREAT | os.O_APPEND
        )

    def write_entry(self, *entry):
        os.write(self.record, json.dumps(entry).encode() + b"\n")

    def run_call(self, function, path, value, operation):
        """Records `value`, or the result of `operation` if it is None. Raises its OSError."""
        start = time.monotonic()
        try:
            result = operation()
        except OSError as error:
            name = errno.errorcode[error.errno]
            self.write_entry(function, path, value, start, time.monotonic(), name)
            raise
        value = result if value is None else value
        self.write_entry(function, path, value, start, time.monotonic(), None)
        return result

    def choose_path(self, windows_behind=0):
        window = self.settings["window"]
        first = (time.monotonic() - self.settings["start_time"]) * self.settings["key_rate"]
        key = max(int(first) + random.randrange(-windows_behind * window, window), 0)
        name = f"{key}{self.node}" if self.settings["isolate"] else key
        return f"t/{key // KEYS_PER_GENERATION}/{key % self.settings['directories']}/{name}.png"

    def create_value(self, max_sizes=(100, 4000, 9000, 9000, 40000)):
        is_large = random.random() < 0.003
        max_size = 900000 if is_large else random.choice(max_sizes)
        return f"{self.node}.{next(self.numbers)}.{random.randrange(HEADER_SIZE, max_size)}"

    def create_parent(self, path):
        os.makedirs(os.path.dirname(f"{self.root}/{path}"), exist_ok=True)

    def write_value(self, descriptor, path, value):
        data = encode_value(value)
        self.run_call("write", path, value, lambda: os.write(descriptor, data))
        if random.random() < 0.8:
            self.run_call("fsync", path, value, lambda: os.fsync(descriptor))

    def publish_by_rename(self, path, value):
        temporary = random.choice(
            [f"{path}.tmp"] * 8 + [f"{path}.{value}.part", f"scratch/{value}.tmp"]
        )
        source, flags = f"{self.root}/{temporary}", os.O_WRONLY | os.O_CREAT | os.O_EXCL
        descriptor = self.run_call("create", temporary, value, lambda: os.open(source, flags))
        try:
            self.write_value(descriptor, temporary, value)
        except OSError:
            os.close(descriptor)
            raise
        self.run_call("close", temporary, value, lambda: os.close(descriptor))
        self.run_call("rename", path, value, lambda: os.rename(source, f"{self.root}/{path}"))

    def publish_by_link(self, path, value):
        target = f"{self.root}/{path}"
        descriptor = os.open(os.path.dirname(target), os.O_TMPFILE | os.O_WRONLY)
        try:
            os.write(descriptor, encode_value(value))
            source = f"/proc/self/fd/{descriptor}".encode()
            arguments = AT_FDCWD, source, AT_FDCWD, target.encode(), AT_SYMLINK_FOLLOW
            self.run_call("link", path, value, lambda: call_libc("linkat", *arguments))
        finally:
            os.close(descriptor)

    def publish_file(self):
        path = self.choose_path()
        publish = self.publish_by_link if random.random() < 0.1 else self.publish_by_rename
        try:
            publish(path, self.create_value())
        except FileNotFoundError:
            self.create_parent(path)

    def publish_batch(self):
        count = random.choice([1, 4, 16, 100])
        values = {self.choose_path(): self.create_value() for _ in range(count)}
        replaces = random.random() < 0.7
        files = [
            diskbound.File(path, encode_value(value), replace=replaces)
            for path, value in values.items()
        ]
        with diskbound.Publisher(self.root) as publisher:
            start = time.monotonic()
            try:
                errors = publisher.publish_batch(files)
            except OSError as error:
                errors = [error] * len(files)
            end = time.monotonic()
        for (path, value), error in zip(values.items(), errors, strict=True):
            function = "batch_replace" if replaces else "batch_add"
            name = error and errno.errorcode[error.errno]
            self.write_entry(function, path, value, start, end, name)

    def read_file(self, path):
        self.run_call(
            "read", path, None, lambda: decode_value(read_contents(f"{self.root}/{path}"))
        )

    def query_file(self):
        path = self.choose_path(1) + random.choice(["", "", "", ".tmp"])
        choice = random.random()
        if choice < 0.02:
            path = os.path.dirname(path)
            self.run_call("list", path, None, lambda: os.listdir(f"{self.root}/{path}"))
        elif choice < 0.3:
            self.run_call("stat", path, None, lambda: os.stat(f"{self.root}/{path}").st_size)
        else:
            self.read_file(path)

    def delete_file(self):
        path = self.choose_path(2)
        self.run_call("unlink", path, None, lambda: os.unlink(f"{self.root}/{path}"))

    def hold_file(self):
        """Keeps --open-files files open while peers replace and delete them."""
        if len(self.open_files) >= self.settings["open_files"]:
            self.reread_file(*self.open_files.pop(random.randrange(len(self.open_files) - 64)))
        path, start = self.choose_path(1), time.monotonic()
        descriptor = os.open(f"{self.root}/{path}", os.O_RDONLY)
        try:
            # A size identifies most values, and leaves the data out of the node's cache.
            self.open_files.append((descriptor, path, os.fstat(descriptor).st_size, start))
        except OSError:
            os.close(descriptor)
            raise

    def reread_file(self, descriptor, path, size, start):
        sizes, error_name = None, None
        try:
            value = decode_value(os.pread(descriptor, 1 << 20, 0))
            sizes = [str(size), value.rpartition(".")[2]]
        except OSError as error:
            error_name = errno.errorcode[error.errno]
        self.write_entry("reread", path, sizes, start, time.monotonic(), error_name)
        with contextlib.suppress(OSError):
            os.close(descriptor)

    def choose_log(self):
        generation = int(time.monotonic() - self.settings["start_time"]) // 20
        return f"logs/{generation}-{random.randrange(self.settings['logs'])}"

    def append_records(self):
        path = self.choose_log()
        flags = random.choice([os.O_WRONLY, os.O_RDWR, os.O_WRONLY | os.O_SYNC])
        flags |= os.O_APPEND | os.O_CREAT
        descriptor = os.open(f"{self.root}/{path}", flags)
        unsynced = []
        try:
            for _ in range(random.choice([1, 10, 300])):
                value = self.create_value((100, 100, 5000))
                data = encode_value(value)
                self.run_call("append", path, value, lambda: os.write(descriptor, data))  # noqa: B023
                unsynced.append(value)
                if flags & os.O_SYNC:
                    self.run_call("sync_log", path, unsynced, lambda: None)
                    unsynced = []
                elif random.random() < 0.2:
                    self.run_call("sync_log", path, unsynced, lambda: os.fsync(descriptor))
                    unsynced = []
                if self.is_stopped:
                    break
                time.sleep(random.choice([0, 0, 0.002, 0.02]))
        except OSError:
            os.close(descriptor)
            raise
        self.run_call("sync_log", path, unsynced, lambda: os.close(descriptor))

    def follow_log(self):
        path = self.choose_log()
        descriptor = os.open(f"{self.root}/{path}", os.O_RDONLY)

        def read_cached_size():
            return struct.unpack("i", fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4)))[0]

        def read_tail():
            nonlocal offset
            data = os.pread(descriptor, 1 << 19, offset)
            offset += len(data)
            return [offset - len(data), len(data), zlib.crc32(data)]

        try:
            offset = max(os.fstat(descriptor).st_size - 9000, 0)
            queries = [
                ("fstat", lambda: os.fstat(descriptor).st_size),
                ("tail", read_tail),
                ("fionread", read_cached_size),
            ]
            queries = random.choice([queries, queries[2:]])
            for _ in range(random.choice([10, 1000])):
                function, operation = random.choice(queries)
                self.run_call(function, path, None, operation)
                if self.is_stopped:
                    break
                time.sleep(0.004)
        finally:
            os.close(descriptor)

    def repeat_step(self, step):
        while not self.is_stopped:
            try:
                step()
            except (FileNotFoundError, FileExistsError):
                time.sleep(0.002)
            except OSError:
                time.sleep(0.1)
            time.sleep(self.settings["pause"])

    def run_load(self):
        index = int(self.node[1:])
        steps = [self.publish_file] * self.settings["publishers"]
        steps += [self.publish_batch] * self.settings["batchers"]
        steps += [self.query_file] * self.settings["readers"]
        steps += [self.delete_file] * self.settings["deleters"]
        steps += [self.append_records] * (index < self.settings["appenders"])
        steps += [self.follow_log] * (index < self.settings["followers"])
        steps += [self.hold_file] * (8 if index < self.settings["holders"] else 0)
        threads = [threading.Thread(target=self.repeat_step, args=[step]) for step in steps]
        for thread in threads:
            thread.start()
        while not (self.directory / "stop").exists():
            time.sleep(0.2)
        self.is_stopped = True
        for thread in threads:
            thread.join()
        with ThreadPoolExecutor(16) as executor:
            list(executor.map(lambda entry: self.reread_file(*entry), self.open_files))

    def verify_file(self, path):
        self.read_file(path)
        if not path.endswith(".png"):
            self.run_call("mark", path, None, lambda: has_mark(f"{self.root}/{path}"))

    def verify_tree(self):
        paths = []
        for directory, _, names in os.walk(self.root):
            path = os.path.relpath(directory, self.root)
            if path == "logs":
                for name in names:
                    copy = pathlib.Path(self.settings["output_directory"], f"{name}.contents")
                    copy.write_bytes(read_contents(f"{directory}/{name}"))
                    log = f"{directory}/{name}"
                    self.run_call("mark", f"logs/{name}", None, lambda: has_mark(log))  # noqa: B023
            else:
                self.run_call("final_list", path, names, lambda: None)
                paths += [f"{path}/{name}" for name in names]
        with ThreadPoolExecutor(16) as executor:
            list(executor.map(self.verify_file, paths))


if __name__ == "__main__":
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    client = PeakClient(json.loads(pathlib.Path(sys.argv[1]).read_text()), sys.argv[2])
    if sys.argv[3:] == ["final"]:
        client.verify_tree()
    else:
        client.run_load()
