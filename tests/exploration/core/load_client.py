"""One sequential client that makes random calls through all mounts, and records each result.

Usage: load_client.py SETTINGS_FILE CLIENT_NAME. The client uses only names that start with
CLIENT_NAME, but shares the directories of SHARED_DIRECTORIES with the other clients.
"""

import ctypes
import errno
import json
import mmap
import os
import pathlib
import random
import stat
import subprocess
import sys
import time
import zlib

SHARED_DIRECTORIES = ("p/a", "p/b", "q/a")
ATTRIBUTE_NAME = "user.value"
MAPPING_SIZE = 64 * 4096
AT_FDCWD = -100
libc = ctypes.CDLL(None, use_errno=True)


def generate_data(seed, size):
    pattern = random.Random(seed).randbytes(509)
    return (pattern * (size // 509 + 1))[:size]


def get_digest(data):
    return [len(data), zlib.crc32(data)]


def call_libc(name, *arguments):
    if getattr(libc, name)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), name)


def read_attribute(path):
    try:
        return os.getxattr(path, ATTRIBUTE_NAME).decode()
    except OSError as error:
        if error.errno != errno.ENODATA:
            raise
        return None


def read_digest(descriptor):
    """Reads until the end of the file, so that a short read does not count as the end."""
    data = b""
    while part := os.pread(descriptor, 4 << 20, len(data)):
        data += part
    return get_digest(data)


def describe_status(status):
    if stat.S_ISDIR(status.st_mode):
        return "directory"
    return [status.st_size, stat.S_IMODE(status.st_mode), status.st_nlink]


class Calls:
    """The recorded calls. Paths are relative to `mount_point`."""

    def __init__(self, name, binary):
        self.name = name
        self.binary = binary
        self.mount_point = None
        self.descriptors = {}
        self.mappings = {}
        self.buffer = os.memfd_create("buffer")

    def get_path(self, path):
        return f"{self.mount_point}/{path}"

    def open(self, handle, path, flags):
        self.descriptors[handle] = os.open(self.get_path(path), flags, 0o644)

    def close(self, handle):
        if mapping := self.mappings.pop(handle, None):
            libc.munmap(ctypes.c_void_p(mapping), MAPPING_SIZE)
        os.close(self.descriptors.pop(handle))

    def write(self, handle, offset, seed, size):
        return os.pwrite(self.descriptors[handle], generate_data(seed, size), offset)

    def fsync(self, handle):
        os.fsync(self.descriptors[handle])

    def truncate(self, handle, size):
        os.ftruncate(self.descriptors[handle], size)

    def punch(self, handle, offset, size):
        arguments = ctypes.c_long(offset), ctypes.c_long(size)
        call_libc("fallocate", self.descriptors[handle], 3, *arguments)

    def read(self, handle):
        return read_digest(self.descriptors[handle])

    def load(self, handle):
        """Copies the mapping in the kernel, which gives EFAULT instead of SIGBUS."""
        if handle not in self.mappings:
            libc.mmap.restype = ctypes.c_long
            arguments = mmap.PROT_READ, mmap.MAP_SHARED, self.descriptors[handle]
            address = libc.mmap(None, MAPPING_SIZE, *arguments, ctypes.c_long(0))
            if address == -1:
                raise OSError(ctypes.get_errno(), "mmap")
            self.mappings[handle] = address
        address = ctypes.c_void_p(self.mappings[handle])
        size = libc.pwrite(self.buffer, address, MAPPING_SIZE, ctypes.c_long(0))
        return get_digest(os.pread(self.buffer, max(size, 0), 0))

    def fstat(self, handle):
        return describe_status(os.fstat(self.descriptors[handle]))

    def link_handle(self, handle, path):
        source = f"/proc/self/fd/{self.descriptors[handle]}".encode()
        call_libc("linkat", AT_FDCWD, source, AT_FDCWD, self.get_path(path).encode(), 0x400)

    def stat(self, path):
        return describe_status(os.stat(self.get_path(path)))

    def rename(self, source, target, flags):
        paths = self.get_path(source).encode(), self.get_path(target).encode()
        call_libc("renameat2", AT_FDCWD, paths[0], AT_FDCWD, paths[1], flags)

    def link(self, source, target):
        os.link(self.get_path(source), self.get_path(target))

    def unlink(self, path):
        os.unlink(self.get_path(path))

    def mkdir(self, path):
        os.mkdir(self.get_path(path))

    def rmdir(self, path):
        os.rmdir(self.get_path(path))

    def remove_tree(self, path):
        command = [self.binary, "remove-tree", self.get_path(path)]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        return result.stderr if result.returncode else None

    def chmod(self, path, mode):
        os.chmod(self.get_path(path), mode)

    def setxattr(self, path, value):
        os.setxattr(self.get_path(path), ATTRIBUTE_NAME, value.encode())

    def getxattr(self, path):
        return read_attribute(self.get_path(path))

    def clear_mark(self, path):
        os.removexattr(self.get_path(path), "user.diskbound.lost_writes")

    def list(self, path):
        names = os.listdir(self.get_path(path))
        return sorted(name for name in names if name.startswith(f"{self.name}-"))


class Client:
    def __init__(self, settings, name):
        self.settings = settings
        self.name = name
        self.directory = pathlib.Path(settings["directory"])
        self.random = random.Random(f"{settings['seed']}{name}")
        self.calls = Calls(name, settings["binary"])
        self.record = os.open(
            f"{settings['output_directory']}/{name}.jsonl", os.O_WRONLY | os.O_CREAT
        )
        self.all_nodes = settings["nodes"]
        if settings["isolate"]:
            self.all_nodes = self.all_nodes[1:] if int(name[1:]) % 2 else self.all_nodes[:1]
        self.nodes = self.random.sample(self.all_nodes, min(len(self.all_nodes), 3))
        self.node = self.nodes[0]
        self.handles = {}
        self.handle_count = 0
        self.has_batch = False
        self.last_error = None

    def run_call(self, function, *arguments, node=None):
        """Returns the call's record."""
        node = node or self.node
        self.calls.mount_point = self.directory / node
        entry = {"function": function, "arguments": arguments, "node": node, "error": None}
        entry["start"] = time.monotonic()
        try:
            entry["result"] = getattr(self.calls, function)(*arguments)
        except OSError as error:
            entry["error"] = errno.errorcode[error.errno]
        entry["end"] = time.monotonic()
        self.last_error = entry["error"]
        os.write(self.record, json.dumps(entry).encode() + b"\n")
        return entry

    def run_handle_call(self, function, handle, *arguments):
        if handle not in self.handles:
            return
        entry = self.run_call(function, handle, *arguments, node=self.handles[handle][0])
        if function == "close":
            del self.handles[handle]
        elif entry["error"] in ("EIO", "ENOTCONN", "ESTALE"):
            # Each further change with an unknown outcome would double the checker's states.
            if function != "fsync" and self.random.random() < 0.5:
                self.run_call("fsync", handle, node=self.handles[handle][0])
            self.run_handle_call("close", handle)

    def open_file(self, path, flags):
        self.handle_count += 1
        if not self.run_call("open", self.handle_count, path, flags)["error"]:
            self.handles[self.handle_count] = (self.node, flags)
        return self.handle_count

    def choose_directory(self):
        path = self.random.choice(SHARED_DIRECTORIES) + f"/{self.name}-d"
        return path + self.random.choice(["0", "0", "1", f"0/{self.name}-d0"])

    def choose_file(self):
        is_shared = self.random.random() < 0.65
        parent = self.random.choice(SHARED_DIRECTORIES) if is_shared else self.choose_directory()
        return f"{parent}/{self.name}-f" + self.random.choice(["0", "0", "1", "0.tmp"])

    def choose_size(self):
        size = self.random.randrange(self.random.choice([100, 5000, 20000, 150000, 700000]))
        return size & ~4095 if self.random.random() < 0.3 else size

    def write_data(self, handle):
        offset = self.random.choice([0, self.choose_size()])
        size = self.choose_size() or 4096
        self.run_handle_call("write", handle, offset, self.random.getrandbits(32), size)

    def verify_file(self, path):
        handle = self.open_file(path, os.O_RDONLY)
        self.run_handle_call("read", handle)
        self.run_handle_call("close", handle)

    def interrupt_publish(self, handle, path):
        """Makes a call on any node while the publish has deferred intents."""
        if self.random.random() < 0.6:
            return
        name = self.random.choice([path, f"{path}.tmp", f"{path}.tmp"])
        node = self.random.choice([self.node, *self.nodes])
        call = self.random.choice(
            [
                *(["stat", name], ["unlink", name], ["chmod", name, 0o660]),
                *(["setxattr", name, "value"], ["rename", name, self.choose_file(), 0]),
                *(["list", os.path.dirname(path)], None, None),
            ]
        )
        if call is None:
            self.write_data(handle)
        elif not self.is_avoided(node):
            self.run_call(*call, node=node)

    def publish_file(self):
        path = self.choose_file().removesuffix(".tmp")
        is_unnamed = self.random.random() < 0.25
        if is_unnamed:
            handle = self.open_file(os.path.dirname(path), os.O_TMPFILE | os.O_RDWR)
        else:
            handle = self.open_file(f"{path}.tmp", os.O_CREAT | os.O_TRUNC | os.O_WRONLY)
        self.write_data(handle)
        for function in ("fsync", "close"):
            self.interrupt_publish(handle, path)
            if self.random.random() < 0.75 and not (is_unnamed and function == "close"):
                self.run_handle_call(function, handle)
        self.interrupt_publish(handle, path)
        if is_unnamed:
            self.run_handle_call("link_handle", handle, path)
        else:
            self.run_call("rename", f"{path}.tmp", path, 0)

    def use_handle(self):
        if len(self.handles) < 2 or self.random.random() < 0.15:
            flags = self.random.choice(
                [os.O_RDONLY] * 3
                + [os.O_RDWR | os.O_CREAT, os.O_WRONLY | os.O_CREAT, os.O_RDWR | os.O_TRUNC]
                + [os.O_RDWR | os.O_APPEND, os.O_WRONLY | os.O_APPEND, os.O_RDWR | os.O_SYNC]
            )
            self.open_file(self.choose_file(), flags)
            return
        handle = self.random.choice(list(self.handles))
        node, flags = self.handles[handle]
        if self.is_avoided(node):
            return
        functions = ["fstat"]
        if flags & os.O_ACCMODE == os.O_RDONLY:
            functions += ["load"]
        else:
            functions += ["write"] * 5 + ["fsync", "truncate", "punch"]
        if flags & os.O_ACCMODE != os.O_WRONLY:
            functions += ["read"] * 2
        match function := self.random.choice(functions):
            case "write":
                self.write_data(handle)
            case "truncate":
                self.run_handle_call(function, handle, self.choose_size())
            case "punch":
                self.run_handle_call(function, handle, self.choose_size(), self.choose_size() + 1)
            case _:
                self.run_handle_call(function, handle)

    def change_batch(self):
        """Creates or removes enough long names to split or merge a directory's buckets."""
        for index in range(25):
            path = f"p/a/{self.name}-{index}-" + "x" * 100
            if self.last_error in ("EIO", "ENOTCONN") or self.is_avoided(self.node):
                return
            if self.has_batch:
                self.run_call("unlink", path)
            else:
                self.run_handle_call("close", self.open_file(path, os.O_CREAT | os.O_WRONLY))
        self.has_batch = not self.has_batch

    def is_avoided(self, node):
        """Keeps most clients from blocking on a node that has a fault."""
        return (self.directory / f"{node}.faulty").exists() and self.random.random() < 0.995

    def run_step(self):
        if self.random.random() < 0.3:
            self.node = self.random.choice(self.nodes)
        if self.is_avoided(self.node):
            self.node = self.random.choice(self.all_nodes)
            time.sleep(0.002)
            return
        if len(self.handles) > 6:
            handle = self.random.choice(list(self.handles))
            if not self.is_avoided(self.handles[handle][0]):
                self.run_handle_call("close", handle)
        path, other_path = self.choose_file(), self.choose_file()
        directory = self.choose_directory()
        flags = self.random.choice([0, 0, 0, 1, 2])
        steps = {
            "handle": (40, self.use_handle),
            "publish": (8, self.publish_file),
            "verify": (12, self.verify_file, path),
            "batch": (0.2, self.change_batch),
            "move": (1.5, self.run_call, "rename", directory, self.choose_directory(), flags),
        }
        for weight, *call in [
            (5, "rename", path, other_path, flags),
            (2, "link", path, other_path),
            (3, "unlink", path),
            (4, "mkdir", directory),
            (1, "rmdir", directory),
            (0.3, "remove_tree", directory),
            (2, "chmod", path, 0o600 | self.random.randrange(64)),
            (2, "setxattr", path, str(self.random.random()) * self.random.choice([1, 30])),
            (2, "getxattr", path),
            (2, "clear_mark", path),
            (5, "stat", path),
            (3, "list", os.path.dirname(path)),
        ]:
            steps[call[0]] = (weight, self.run_call, *call)
        weights = [self.settings["weights"].get(name, step[0]) for name, step in steps.items()]
        _, function, *arguments = self.random.choices(list(steps.values()), weights)[0]
        function(*arguments)

    def verify_tree(self, directory):
        for name in self.run_call("list", directory).get("result", []):
            path = f"{directory}/{name}"
            if self.run_call("stat", path).get("result") == "directory":
                self.verify_tree(path)
            else:
                self.run_call("getxattr", path)
                self.verify_file(path)

    def run_load(self):
        while not (self.directory / "stop").exists():
            self.run_step()
            time.sleep(self.settings["pause"])
        for handle in list(self.handles):
            self.run_handle_call("close", handle)
        for directory in SHARED_DIRECTORIES:
            self.verify_tree(directory)


if __name__ == "__main__":
    Client(json.loads(pathlib.Path(sys.argv[1]).read_text()), sys.argv[2]).run_load()
