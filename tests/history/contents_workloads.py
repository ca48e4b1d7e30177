"""Workloads on directories that change so rarely that nodes hold their contents keys."""

import contextlib
import errno
import os
import random
import time

from cache_workloads import (
    DelegatedLockWorkload,
    clear_refused_rename,
    report_unknown_outcome,
    switch_user,
)
from client import close_quietly, open_descriptor
from contents import CORRUPT, decode_cell, encode_value, generate_value, read_all
from namespace_workloads import (
    RENAME_NOREPLACE,
    LinearizableWorkload,
    rename_with_flags,
)
from publish_workloads import diskbound, link_descriptor, open_publisher

USER_ID = 23456
# A value is also a file size and a time in seconds.
MIN_VALUE = 8
MAX_VALUE = 60_000


def is_present(function, path):
    try:
        function(path)
    except FileNotFoundError:
        return False
    return True


def is_permitted(function, path):
    try:
        with switch_user(USER_ID):
            function(path)
    except PermissionError:
        return False
    return True


def probe_directory(path):
    """A listing and the lookup of an absent name make a node acquire the directory's key."""
    os.listdir(path)
    assert not is_present(os.stat, f"{path}/absent")


def read_file(path):
    with open_descriptor(path, os.O_RDONLY) as descriptor:
        return read_all(descriptor)


def write_file(path, data):
    with open_descriptor(path, os.O_CREAT | os.O_WRONLY) as descriptor:
        os.write(descriptor, data)
        os.fsync(descriptor)


def get_spool_path(path, name):
    """The spool directory changes too often to be cached."""
    return f"{os.path.dirname(os.path.dirname(path))}/spool/{name}"


def publish_with_library(path, data, replaces):
    with open_publisher(os.path.dirname(path)) as publisher:
        file = diskbound.File(os.path.basename(path), data, replace=replaces)
        [error] = publisher.publish_batch([file])
    if error is not None:
        raise error


class Register:
    """One property of one path. `method` is an element of `write_methods` or `read_methods`."""

    initial_value = MIN_VALUE
    write_function = "change_value"
    write_methods = ("default",)
    read_methods = ("default",)

    def __init__(self):
        self.descriptors = {}

    def create(self, path):
        os.mknod(path, 0o644)
        self.write_value(path, self.initial_value, self.write_methods[0])

    def choose_value(self):
        if isinstance(self.initial_value, bool):
            return random.random() < 0.5
        return random.randint(MIN_VALUE, MAX_VALUE)

    def open_file(self, path):
        return os.open(path, os.O_RDONLY)

    def use_descriptor(self, path, function):
        """Calls `function` with a descriptor that stays open."""
        if path not in self.descriptors:
            self.descriptors[path] = self.open_file(path)
        try:
            return function(self.descriptors[path])
        except OSError:
            close_quietly(self.descriptors.pop(path))
            raise

    def read_status(self, path, method):
        return (
            self.use_descriptor(path, os.fstat) if method == "fstat" else os.stat(path)
        )


class NameRegister(Register):
    initial_value = False
    write_function = "change_presence"
    write_methods = ("open", "symlink", "tmpfile", "library", "rename", "link")
    read_methods = ("stat", "list")

    def create(self, path):
        pass

    def write_value(self, path, value, method):
        spool_path = get_spool_path(path, generate_value())
        if not value:
            os.rename(path, spool_path) if method == "rename" else os.unlink(path)
        elif method == "open":
            close_quietly(os.open(path, os.O_CREAT | os.O_EXCL | os.O_WRONLY))
        elif method == "symlink":
            os.symlink("absent", path)
        elif method == "tmpfile":
            with open_descriptor(
                os.path.dirname(path), os.O_TMPFILE | os.O_WRONLY
            ) as descriptor:
                link_descriptor(descriptor, path)
        elif method == "library":
            publish_with_library(path, b"tile", replaces=False)
        else:
            os.mknod(spool_path)
            if method == "link":
                os.link(spool_path, path)
            else:
                rename_with_flags(0, spool_path, path, RENAME_NOREPLACE)

    def read_value(self, path, method):
        if method == "list":
            return os.path.basename(path) in os.listdir(os.path.dirname(path))
        return is_present(probe_directory if method == "probe" else os.lstat, path)


class SubdirectoryRegister(NameRegister):
    write_methods = ("default",)
    read_methods = ("stat", "list", "probe")

    def write_value(self, path, value, _method):
        (os.mkdir if value else os.rmdir)(path)


class LinkRegister(NameRegister):
    """The second link is in another directory, so only the file's mark causes a recall."""

    write_methods = ("default",)
    read_methods = ("stat", "fstat")

    def create(self, path):
        os.mknod(path)

    def write_value(self, path, value, _method):
        link_path = get_spool_path(
            path, "link-" + os.path.basename(os.path.dirname(path))
        )
        os.link(path, link_path) if value else os.unlink(link_path)

    def read_value(self, path, method):
        return self.read_status(path, method).st_nlink == 2


class ReplacedFileRegister(Register):
    write_function = "publish_file"
    write_methods = ("rename", "move", "library")
    read_methods = ("read", "stat")

    def write_value(self, path, value, method):
        if method == "library":
            publish_with_library(path, encode_value(value, value), replaces=True)
            return
        name = generate_value()
        temporary_path = (
            get_spool_path(path, name) if method == "move" else f"{path}.{name}"
        )
        write_file(temporary_path, encode_value(value, value))
        os.rename(temporary_path, path)

    def read_value(self, path, method):
        if method == "stat":
            return os.stat(path).st_size
        data = read_file(path)
        is_intact = len(data) >= MIN_VALUE and data == encode_value(
            len(data), len(data)
        )
        return len(data) if is_intact else CORRUPT


class DataRegister(Register):
    write_function = "sync_file"
    read_methods = ("read", "pread")
    CELL_SIZE = 9000

    def write_value(self, path, value, _method):
        with report_unknown_outcome():
            write_file(path, encode_value(value, self.CELL_SIZE))

    def read_value(self, path, method):
        def read_cell(descriptor):
            return decode_cell(os.pread(descriptor, self.CELL_SIZE, 0), self.CELL_SIZE)

        if method == "pread":
            return self.use_descriptor(path, read_cell)
        with open_descriptor(path, os.O_RDONLY) as descriptor:
            return read_cell(descriptor)


class SizeRegister(Register):
    read_methods = ("stat", "fstat", "seek")

    def write_value(self, path, value, _method):
        os.truncate(path, value)

    def read_value(self, path, method):
        if method == "seek":
            return self.use_descriptor(
                path, lambda file: os.lseek(file, 0, os.SEEK_END)
            )
        return self.read_status(path, method).st_size


class ModeRegister(Register):
    """The value is whether another user may read the file."""

    initial_value = True

    def write_value(self, path, value, _method):
        os.chmod(path, 0o755 if value else 0o700)

    def read_value(self, path, _method):
        return is_permitted(read_file, path)


class DirectoryModeRegister(ModeRegister):
    read_methods = ("list", "stat")

    def create(self, path):
        os.mkdir(path)

    def read_value(self, path, method):
        probe_directory(path)
        if method == "list":
            return is_permitted(os.listdir, path)
        return is_permitted(lambda name: is_present(os.stat, name), f"{path}/absent")


class DirectoryTimeRegister(Register):
    def create(self, path):
        os.mkdir(path)
        os.utime(path, (0, self.initial_value))

    def write_value(self, path, value, _method):
        os.utime(path, (0, value))

    def read_value(self, path, _method):
        probe_directory(path)
        return int(os.stat(path).st_mtime)


class ExtendedAttributeRegister(NameRegister):
    write_methods = read_methods = ("default",)
    ATTRIBUTE_NAME = "user.value"

    def create(self, path):
        os.mknod(path)

    def write_value(self, path, value, _method):
        if value:
            os.setxattr(path, self.ATTRIBUTE_NAME, b"", os.XATTR_CREATE)
            return
        try:
            os.removexattr(path, self.ATTRIBUTE_NAME)
        except OSError as error:
            if error.errno == errno.ENODATA:
                raise OSError(errno.ENOENT, "the attribute is absent") from error
            raise

    def read_value(self, path, _method):
        return self.ATTRIBUTE_NAME in os.listxattr(path)


class MovedFileTimeRegister(Register):
    """The time of a file that moves between two cached directories, and so has an outdated mark."""

    write_methods = ("utime", "move")
    read_methods = ("open", "fstat")
    SUBDIRECTORIES = ("first", "second")

    def create(self, path):
        for name in self.SUBDIRECTORIES:
            os.makedirs(f"{path}/{name}")
        os.mknod(f"{path}/first/file")
        os.mknod(f"{path}/unrelated")
        self.write_value(path, self.initial_value, "utime")

    def open_file(self, path):
        while True:
            with contextlib.suppress(FileNotFoundError):
                return os.open(
                    f"{path}/{random.choice(self.SUBDIRECTORIES)}/file", os.O_RDONLY
                )

    def write_value(self, path, value, method):
        if method == "move":
            source, target = random.sample(self.SUBDIRECTORIES, 2)
            with (
                contextlib.suppress(FileNotFoundError),
                clear_refused_rename(f"{path}/unrelated"),
            ):
                os.rename(f"{path}/{source}/file", f"{path}/{target}/file")
        with contextlib.ExitStack() as stack:
            stack.callback(close_quietly, descriptor := self.open_file(path))
            os.utime(descriptor, (0, value))

    def read_value(self, path, method):
        if method == "fstat":
            return int(self.read_status(path, method).st_mtime)
        probe_directory(f"{path}/{random.choice(self.SUBDIRECTORIES)}")
        with contextlib.ExitStack() as stack:
            stack.callback(close_quietly, descriptor := self.open_file(path))
            return int(os.fstat(descriptor).st_mtime)


class SettledDirectoryWorkload(LinearizableWorkload):
    """Changes the registers of a directory in rare bursts. A key is DIRECTORY/REGISTER.

    Each recall doubles the delay before the next key, so the set of active directories moves on.
    """

    name = "settled"
    DIRECTORY_COUNT = 40
    ACTIVE_DIRECTORY_COUNT = 10
    # For one directory. It must exceed half of the lease period.
    MEAN_BURST_INTERVAL_SECONDS = 4
    directories = (
        "settled/spool",
        *(f"settled/{index}" for index in range(DIRECTORY_COUNT)),
    )
    read_functions = ("read_value", "read_final")
    # Stands for the register's `initial_value`.
    initial_state = None

    def __init__(self):
        self.registers = {
            "name": NameRegister(),
            "subdirectory": SubdirectoryRegister(),
            "link": LinkRegister(),
            "replaced": ReplacedFileRegister(),
            "data": DataRegister(),
            "size": SizeRegister(),
            "mode": ModeRegister(),
            "directory_mode": DirectoryModeRegister(),
            "directory_time": DirectoryTimeRegister(),
            "attribute": ExtendedAttributeRegister(),
            "moved": MovedFileTimeRegister(),
        }

    def create_files(self, root_path):
        for index in range(self.DIRECTORY_COUNT):
            directory = f"{root_path}/{self.name}/{index}"
            # Every fourth directory has several leaves.
            for file_index in range(40 if index % 4 == 0 else 0):
                os.mknod(f"{directory}/unchanged-{file_index}")
            for name, register in self.registers.items():
                register.create(f"{directory}/{name}")

    def get_register(self, key):
        return self.registers[os.path.basename(key)]

    def get_path(self, root, key):
        return f"/proc/self/fd/{root}/{self.name}/{key}"

    def change_value(self, root, key, value, method):
        self.get_register(key).write_value(self.get_path(root, key), value, method)

    # The model and the checker of errors distinguish these by name.
    change_presence = publish_file = sync_file = change_value

    def read_value(self, root, key, method):
        return self.get_register(key).read_value(self.get_path(root, key), method)

    def read_final(self, root, key):
        return self.read_value(root, key, self.get_register(key).read_methods[0])

    def choose_directory(self, client):
        return (
            client.epoch + random.randrange(self.ACTIVE_DIRECTORY_COUNT)
        ) % self.DIRECTORY_COUNT

    def choose_key(self, directory):
        return f"{directory}/{random.choice(list(self.registers))}"

    def record_read(self, client, key):
        method = random.choice(self.get_register(key).read_methods)
        return client.record_call(self, key, "read_value", method)

    def run_step(self, client):
        burst_rate = self.ACTIVE_DIRECTORY_COUNT / self.MEAN_BURST_INTERVAL_SECONDS
        time.sleep(random.uniform(0, 2 * client.node_count / burst_rate))
        directory = self.choose_directory(client)
        for _ in range(random.randint(1, 3)):
            key = self.choose_key(directory)
            register, current = self.get_register(key), self.record_read(client, key)
            value = (
                not current if isinstance(current, bool) else register.choose_value()
            )
            method = random.choice(register.write_methods)
            client.record_call(self, key, register.write_function, value, method)
            self.record_read(client, key)

    def apply(self, state, operation):
        current = (
            self.get_register(operation.key).initial_value if state is None else state
        )
        if operation.function in self.read_functions:
            return state, [current]
        value = operation.arguments[0]
        if operation.function == "change_presence" and value == current:
            return state, ["EEXIST" if value else "ENOENT"]
        return value, [None]


class SettledDirectoryReadWorkload(SettledDirectoryWorkload):
    """Only reads."""

    def run_step(self, client):
        self.record_read(client, self.choose_key(self.choose_directory(client)))
        time.sleep(random.uniform(0, 0.004))


class QueuedLockWorkload(DelegatedLockWorkload):
    """All nodes lock the same files repeatedly, so queues pass delegations on in time slices."""

    name = "queued_locks"
    directories = ("queued_locks",)
    # They select flock and lockf.
    KEYS = ("4", "0")

    def run_step(self, client):
        key = self.KEYS[client.epoch // 4 % len(self.KEYS)]
        if client.record_call(self, key, "open_file") is not None:
            return
        for _ in range(random.randint(1, 30)):
            if isinstance(
                client.record_call(self, key, "swap_cell", generate_value()), str
            ):
                break
        close_quietly(self.descriptor)
