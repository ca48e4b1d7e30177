"""Makes random calls on few names until it is killed.

Arguments: MOUNT_POINT BINARY FEATURES. It prints each error that no race of the workers explains.
"""

import contextlib
import ctypes
import errno
import mmap
import os
import random
import subprocess
import sys
import time

TOP_DIRECTORIES = ("first", "second", "third", "plain")
RACE_ERRORS = {"ENOENT", "EEXIST", "ENOTEMPTY", "EINVAL", "ESTALE", "EBUSY", "ENODATA"}
AT_FDCWD = -100
RENAME_EXCHANGE = 2
PUNCH_HOLE = 3
libc = ctypes.CDLL(None, use_errno=True)


def choose_directory(min_depth=0):
    names = [f"d{random.randrange(3)}" for _ in range(random.randint(min_depth, 2))]
    return "/".join([random.choice(TOP_DIRECTORIES), *names])


def choose_file():
    return f"{choose_directory()}/f{random.randrange(5)}{random.choice(['', '', '.tmp', 'x' * 90])}"


def generate_data():
    return random.randbytes(random.choice([1, 300, 4096, 9000, 140_000]))


def exchange_names(first, second):
    if libc.renameat2(AT_FDCWD, first.encode(), AT_FDCWD, second.encode(), RENAME_EXCHANGE) < 0:
        raise OSError(ctypes.get_errno(), "renameat2")


@contextlib.contextmanager
def open_descriptor(path, flags):
    descriptor = os.open(path, flags, 0o644)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def change_contents(descriptor):
    kind = random.choice(["write", "write", "write", "truncate", "punch", "sync", "attribute"])
    offset = random.choice([0, 4096 * random.randrange(60), random.randrange(200_000)])
    if kind == "write":
        os.pwrite(descriptor, generate_data(), offset)
    elif kind == "truncate":
        os.ftruncate(descriptor, offset)
    elif kind == "punch":
        libc.fallocate(descriptor, PUNCH_HOLE, ctypes.c_long(offset), ctypes.c_long(8192))
    elif kind == "sync":
        os.fsync(descriptor)
    else:
        os.setxattr(descriptor, "user.a", random.randbytes(random.choice([1, 900])))


class ChurnWorker:
    def __init__(self, mount_point, binary, features):
        self.binary = binary
        self.features = features.split(",")
        self.files = []
        self.directories = []
        os.chdir(mount_point)

    def make_directory(self):
        os.makedirs(choose_directory(1))

    def publish_file(self):
        path = choose_file()
        with open(f"{path}.tmp", "wb") as file:
            file.write(generate_data())
        os.rename(f"{path}.tmp", path)

    def publish_unnamed_file(self):
        with open_descriptor(choose_directory(), os.O_TMPFILE | os.O_RDWR) as descriptor:
            os.write(descriptor, generate_data())
            source = f"/proc/self/fd/{descriptor}".encode()
            libc.linkat(AT_FDCWD, source, AT_FDCWD, choose_file().encode(), 0x400)
            change_contents(descriptor)

    def change_file(self):
        with open_descriptor(
            choose_file(), os.O_RDWR | random.choice([0, os.O_CREAT])
        ) as descriptor:
            status = os.fstat(descriptor)
            change_contents(descriptor)
            if random.random() < 0.3:
                os.utime(descriptor, ns=(status.st_atime_ns, status.st_mtime_ns))

    def change_renamed_file(self):
        path, other_path = choose_file(), choose_file()
        os.rename(path, other_path)
        with open_descriptor(other_path, os.O_WRONLY) as descriptor:
            change_contents(descriptor)
        os.rename(other_path, path)

    def open_file(self):
        self.files.append(os.open(choose_file(), os.O_RDWR | random.choice([0, os.O_APPEND])))
        if len(self.files) > 4:
            os.close(self.files.pop(0))

    def change_open_file(self):
        if self.files:
            change_contents(random.choice(self.files))

    def open_directory(self):
        self.directories.append(os.open(choose_directory(1), os.O_DIRECTORY))
        if len(self.directories) > 4:
            os.close(self.directories.pop(0))

    def rename_from_open_directory(self):
        if self.directories:
            descriptor = random.choice(self.directories)
            for name in os.listdir(descriptor)[:1]:
                target = choose_directory(1) if name.startswith("d") else choose_file()
                os.rename(name, target, src_dir_fd=descriptor)

    def rename_file(self):
        random.choice([os.rename, os.rename, exchange_names])(choose_file(), choose_file())

    def rename_directory(self):
        random.choice([os.rename, exchange_names])(choose_directory(1), choose_directory(1))

    def change_attributes(self):
        path = random.choice([choose_file(), choose_directory()])
        function, *arguments = random.choice(
            [
                (os.chmod, random.choice([0o755, 0o700, 0o775])),
                (os.chown, random.randrange(3), 0),
                (os.setxattr, "user.b", random.randbytes(10)),
                (os.removexattr, "user.b"),
            ]
        )
        function(path, *arguments)

    def remove_file(self):
        os.unlink(choose_file())

    def remove_directory(self):
        os.rmdir(choose_directory(1))

    def link_file(self):
        os.link(choose_file(), choose_file())

    def store_to_mapping(self):
        """In a child, which a peer's truncation can end with SIGBUS."""
        with open_descriptor(choose_file(), os.O_RDWR) as descriptor:
            if (child_id := os.fork()) == 0:
                try:
                    mapping = mmap.mmap(descriptor, 0)
                    mapping[random.randrange(len(mapping))] = random.randrange(256)
                finally:
                    os._exit(0)
            os.waitpid(child_id, 0)

    def run_tool(self, *arguments):
        subprocess.run([self.binary, *arguments], capture_output=True, check=False)

    def remove_tree(self):
        self.run_tool("remove-tree", choose_directory(1))

    def change_project(self):
        self.run_tool("project", random.choice(["create", "delete", "delete"]), choose_directory(1))

    def run_load(self):
        calls = [self.publish_file, self.change_file, self.change_open_file, self.rename_file] * 12
        calls += [self.make_directory, self.remove_file, self.change_renamed_file] * 6
        calls += [self.publish_unnamed_file, self.open_file, self.change_attributes] * 4
        calls += [self.remove_directory, self.open_directory]
        optional_calls = {
            "moves": [self.rename_directory, self.rename_from_open_directory],
            "links": [self.link_file] * 4,
            "mappings": [self.store_to_mapping],
            "trees": [self.remove_tree],
            "projects": [self.change_project],
        }
        for feature in self.features:
            calls += optional_calls.get(feature, [])
        while True:
            call, start_time = random.choice(calls), time.monotonic()
            try:
                call()
            except OSError as error:
                if errno.errorcode[error.errno] not in RACE_ERRORS:
                    os.write(1, f"{call.__name__} {errno.errorcode[error.errno]}\n".encode())
            if time.monotonic() - start_time > 9:
                os.write(1, f"{call.__name__} slow\n".encode())
            time.sleep(random.choice([0.002, 0.02]))


if __name__ == "__main__":
    ChurnWorker(*sys.argv[1:]).run_load()
