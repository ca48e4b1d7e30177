"""Workloads on state that a node keeps between calls: prepared renames, pages and directories."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import random
import time

from client import close_quietly, convert_to_eio, open_descriptor
from contents import (
    HOLE,
    decode_cell,
    decode_file,
    encode_file,
    encode_value,
    generate_value,
)
from file_workloads import LockWorkload, ReplaceWorkload
from history import UNKNOWN_ERRORS
from namespace_workloads import (
    LIBC,
    LinearizableWorkload,
    list_directory,
    replace_elements,
)
from publish_workloads import link_descriptor, open_publisher


def report_unknown_outcome():
    """For a block of several calls, of which the first may have taken effect before an error."""
    return convert_to_eio({"ETIMEDOUT", "ESTALE", "ENOSPC"})


@contextlib.contextmanager
def clear_refused_rename(unrelated_path, root=None):
    """Opens `unrelated_path` after a failed rename, so that no recorded open is refused for it."""
    try:
        yield
    except OSError as error:
        is_pending = error.errno in (errno.EIO, errno.ETIMEDOUT)
        while is_pending:
            try:
                close_quietly(os.open(unrelated_path, os.O_RDONLY, dir_fd=root))
                is_pending = False
            except OSError as open_error:
                # The node gets no OPEN after a failed lookup.
                is_pending = open_error.errno in (errno.EIO, errno.ETIMEDOUT)
        raise


class TemporaryNameWorkload(LinearizableWorkload):
    """Records each call of a publish, while peers list, read, rename and unlink temporary names.

    The state is the set of (name, value) entries, the set of values that have been written, and
    the set of (client, value) descriptors. A value identifies a file. open(2) and read(2) are
    separate operations, because a file can be unlinked or renamed, and written, between them.
    """

    name = "temporaries"
    directories = ("temporaries",)
    read_functions = ("list_names", "read_final")
    initial_state = (frozenset(), frozenset(), frozenset())
    # Each fits one request, so a file is empty or complete.
    SIZES = (8, 4096, 9000, 32_768, 140_000)
    TARGET_NAME = "png"
    descriptor = None

    def create_files(self, root_path):
        os.mknod(f"{root_path}/{self.name}/unrelated")

    def get_path(self, key, name):
        return f"{self.name}/{key}.{name}"

    def create_file(self, root, key, name, value):
        flags = os.O_CREAT | os.O_EXCL | (os.O_RDWR, os.O_WRONLY)[value % 2]
        self.descriptor = os.open(self.get_path(key, name), flags, dir_fd=root)

    def sync_file(self, _root, _key, value):
        with report_unknown_outcome():
            os.write(self.descriptor, encode_file(value, self.SIZES))
            os.fsync(self.descriptor)

    def rename_link(self, root, key, name):
        target = self.get_path(key, self.TARGET_NAME)
        with clear_refused_rename(f"{self.name}/unrelated", root):
            os.rename(
                self.get_path(key, name), target, src_dir_fd=root, dst_dir_fd=root
            )

    def unlink_file(self, root, key, name):
        os.unlink(self.get_path(key, name), dir_fd=root)

    def open_read_only(self, root, key, name):
        self.descriptor = os.open(self.get_path(key, name), os.O_RDONLY, dir_fd=root)

    def read_and_close_file(self, _root, _key):
        try:
            data = os.read(self.descriptor, max(self.SIZES) + 1)
        finally:
            close_quietly(self.descriptor)
        return decode_file(data, self.SIZES) if data else HOLE

    def read_file(self, root, key, name):
        self.open_read_only(root, key, name)
        return self.read_and_close_file(root, key)

    def list_names(self, root, key):
        parts = (name.partition(".") for name in list_directory(root, self.name))
        return sorted(name for prefix, _, name in parts if prefix == key)

    def read_final(self, root, key):
        return [
            (name, self.read_file(root, key, name))
            for name in self.list_names(root, key)
        ]

    def record_publish(self, client, key):
        value = generate_value()
        name = random.choice([f"{self.TARGET_NAME}.tmp", f"{value:x}"])
        if client.record_call(self, key, "create_file", name, value) is not None:
            return
        with contextlib.ExitStack() as stack:
            stack.callback(close_quietly, self.descriptor)
            if client.record_call(self, key, "sync_file", value) is None:
                if random.random() < 0.5:
                    stack.close()
                client.record_call(self, key, "rename_link", name)

    def run_step(self, client):
        key = client.choose_key()
        if random.random() < 0.7:
            self.record_publish(client, key)
            return
        names = client.record_call(self, key, "list_names")
        for name in names if isinstance(names, list) else []:
            function = random.choice(
                ["open_read_only"] * 2 + ["unlink_file", "rename_link"]
            )
            result = client.record_call(self, key, function, name)
            if function == "open_read_only" and result is None:
                client.record_call(self, key, "read_and_close_file")

    def apply(self, state, operation):
        entries, written, descriptors = dict(state[0]), state[1], dict(state[2])
        contents = {
            name: value if value in written else HOLE for name, value in entries.items()
        }
        match operation.function, *operation.arguments:
            case ("list_names",):
                return state, [tuple(sorted(entries))]
            case ("read_final",):
                return state, [tuple(sorted(contents.items()))]
            case ("read_and_close_file",):
                value = descriptors.pop(operation.client)
                next_state = (state[0], written, frozenset(descriptors.items()))
                return next_state, [value if value in written else HOLE]
            case "sync_file", value:
                written |= {value}
            case "create_file", name, value:
                if name in entries:
                    return state, ["EEXIST"]
                entries[name] = value
            case _, name if name not in entries:
                return state, ["ENOENT"]
            case "open_read_only", name:
                descriptors[operation.client] = entries[name]
            case "unlink_file", name:
                del entries[name]
            case "rename_link", name:
                entries[self.TARGET_NAME] = entries.pop(name)
        return (frozenset(entries.items()), written, frozenset(descriptors.items())), [
            None
        ]


class TemporaryNameListingWorkload(TemporaryNameWorkload):
    """Only lists, so that a listing can come between the calls of its own node's publish."""

    def run_step(self, client):
        time.sleep(random.uniform(0, 0.3))
        client.record_call(self, client.choose_key(), "list_names")


class MappingWorkload(LinearizableWorkload):
    """Loads and stores words of a shared mapping, beside `read` and `write` of the same words."""

    name = "mappings"
    directories = ("mappings",)
    read_functions = ("open_file", "read_mapped_word", "read_word", "read_final")
    OFFSETS = (0, 2048, 4096, 8184)
    FILE_SIZE = 8192
    WORD_SIZE = 8
    MS_SYNC = 4
    initial_state = (HOLE,) * len(OFFSETS)

    def __init__(self):
        self.descriptor = self.mapping = None
        self.resources = contextlib.ExitStack()

    def open_file(self, root, key, is_writable):
        path = f"{self.name}/{key}"
        flags = os.O_CREAT | (os.O_RDWR if is_writable else os.O_RDONLY)
        self.descriptor = self.resources.enter_context(
            open_descriptor(path, flags, root)
        )
        if os.fstat(self.descriptor).st_size == 0:
            os.truncate(f"/proc/self/fd/{self.descriptor}", self.FILE_SIZE)
        access = mmap.ACCESS_WRITE if is_writable else mmap.ACCESS_READ
        self.mapping = mmap.mmap(self.descriptor, self.FILE_SIZE, access=access)
        self.resources.enter_context(self.mapping)

    def get_word_view(self, index):
        return memoryview(self.mapping)[self.OFFSETS[index] :][: self.WORD_SIZE]

    def copy_word(self, source, destination):
        """Copies in the kernel, where a failed page fault gives EFAULT instead of SIGBUS."""
        read_end, write_end = os.pipe()
        try:
            os.write(write_end, source)
            os.readv(read_end, [destination])
        finally:
            os.close(read_end)
            os.close(write_end)

    def read_mapped_word(self, _root, _key, index):
        data = bytearray(self.WORD_SIZE)
        try:
            with self.get_word_view(index) as view:
                self.copy_word(view, data)
        finally:
            # The pages of a dead node may be stale. This call then fails with ENOTCONN.
            os.fstatvfs(self.descriptor)
        return int.from_bytes(data, "little")

    def sync_file(self, _root, _key, index, value, is_mapped):
        data = value.to_bytes(self.WORD_SIZE, "little")
        with report_unknown_outcome():
            if not is_mapped:
                os.pwrite(self.descriptor, data, self.OFFSETS[index])
                os.fsync(self.descriptor)
                return
            with self.get_word_view(index) as view:
                self.copy_word(data, view)
            address = ctypes.c_void_p(
                ctypes.addressof(ctypes.c_char.from_buffer(self.mapping))
            )
            if LIBC.msync(address, ctypes.c_size_t(self.FILE_SIZE), self.MS_SYNC) != 0:
                raise OSError(ctypes.get_errno(), "msync")

    def read_word(self, _root, _key, index):
        data = os.pread(self.descriptor, self.WORD_SIZE, self.OFFSETS[index])
        return int.from_bytes(data, "little")

    def read_final(self, root, key):
        with self.resources:
            self.open_file(root, key, is_writable=False)
            return [
                self.read_word(root, key, index) for index in range(len(self.OFFSETS))
            ]

    def run_step(self, client):
        key, is_writable = client.choose_key(), random.random() < 0.5
        with self.resources:
            result = client.record_call(self, key, "open_file", is_writable)
            for _ in range(20):
                if isinstance(result, str):
                    break
                index = random.randrange(len(self.OFFSETS))
                call = (random.choice(["read_mapped_word"] * 4 + ["read_word"]), index)
                if is_writable and random.random() < 0.4:
                    call = ("sync_file", index, generate_value(), random.random() < 0.7)
                result = client.record_call(self, key, *call)
                time.sleep(random.uniform(0, 0.02))

    def apply(self, state, operation):
        match operation.function, *operation.arguments:
            case "open_file", _:
                return state, [None]
            case "sync_file", index, value, _:
                return replace_elements(state, {index: value}), [None]
            case _, index:
                return state, [state[index]]
        return state, [state]


@contextlib.contextmanager
def switch_user(user_id):
    """Changes the filesystem ids of the calling thread only. Needs root."""
    LIBC.setfsgid(user_id)
    LIBC.setfsuid(user_id)
    try:
        yield
    finally:
        LIBC.setfsuid(0)
        LIBC.setfsgid(0)


class PermissionWorkload(LinearizableWorkload):
    """A user works in KEY/outer/inner, while root changes one directory of that path.

    The key selects the change: the permissions of `outer`, those of `inner`, or the name of `outer`.
    The state is the mode and owner of that directory, and whether it has been renamed.
    """

    name = "permissions"
    KEYS = ("outer", "inner", "renamed")
    directories = tuple(f"permissions/{key}/outer/inner/leaf" for key in KEYS)
    read_functions = ("read_status", "publish_file", "read_final")
    initial_state = (0o777, 0, False)
    USER_ID = 23456

    def get_changed_path(self, key):
        return f"{self.name}/{key}/outer" + ("/inner" if key == "inner" else "")

    def change_mode(self, root, key, mode):
        os.chmod(self.get_changed_path(key), mode, dir_fd=root)

    def change_owner(self, root, key, owner):
        os.chown(self.get_changed_path(key), owner, -1, dir_fd=root)

    def rename_directory(self, root, key, is_renamed):
        paths = [self.get_changed_path(key), f"{self.name}/{key}/moved"]
        os.rename(
            *(paths if is_renamed else reversed(paths)),
            src_dir_fd=root,
            dst_dir_fd=root,
        )

    def read_status(self, root, key):
        with switch_user(self.USER_ID):
            os.stat(f"{self.name}/{key}/outer/inner/leaf", dir_fd=root)

    def publish_file(self, root, key, value, interface):
        directory = f"{key}/outer/inner"
        path = f"{self.name}/{directory}/{value}"
        # Root's walk caches entries that the user must not be able to pass.
        with contextlib.suppress(FileNotFoundError):
            os.stat(f"{self.name}/{directory}/leaf", dir_fd=root)
        with switch_user(self.USER_ID):
            if interface == "library":
                with open_publisher(f"/proc/self/fd/{root}/{self.name}") as publisher:
                    publisher.publish_file(f"{directory}/{value}", b"tile")
            elif interface == "tmpfile":
                flags = os.O_TMPFILE | os.O_WRONLY
                with open_descriptor(self.name, flags, root) as descriptor:
                    link_descriptor(descriptor, path, root)
            else:
                with open_descriptor(path, os.O_CREAT | os.O_WRONLY, root):
                    pass

    def read_final(self, root, key):
        [outer_name] = list_directory(root, f"{self.name}/{key}")
        return list_directory(root, f"{self.name}/{key}/{outer_name}/inner")

    def run_step(self, client):
        key = random.choice(self.KEYS)
        # Changes are rare, so that nodes cache the directories between them.
        if random.random() > 0.1 / client.node_count:
            interface = random.choice(["library", "tmpfile", "create"])
            call = random.choice(
                [
                    ("read_status",),
                    ("read_status",),
                    ("publish_file", generate_value(), interface),
                ]
            )
        elif key == "renamed":
            call = ("rename_directory", random.random() < 0.4)
        elif random.random() < 0.3:
            call = ("change_owner", random.choice([0, 0, self.USER_ID]))
        else:
            call = ("change_mode", random.choice([0o777, 0o755, 0o700]))
        client.record_call(self, key, *call)
        time.sleep(random.uniform(0, 0.02))

    def apply(self, state, operation):
        mode, owner, is_renamed = state
        match operation.function, *operation.arguments:
            case "change_mode", new_mode:
                return (new_mode, owner, is_renamed), [None]
            case "change_owner", new_owner:
                return (mode, new_owner, is_renamed), [None]
            case "rename_directory", target:
                return (mode, owner, target), [
                    "ENOENT" if target == is_renamed else None
                ]
            case ("read_final",):
                # find_violations checks the listing.
                return state, [operation.result]
        is_write = (operation.function, operation.key) == ("publish_file", "inner")
        required_bits = os.X_OK | (os.W_OK if is_write else 0)
        is_permitted = owner == self.USER_ID or mode & required_bits == required_bits
        return state, ["ENOENT" if is_renamed else None if is_permitted else "EACCES"]

    def find_violations(self, operations):
        names = set(operations[-1].result)
        return super().find_violations(operations) + [
            f"the final listing contradicts {call}"
            for call in operations
            if call.function == "publish_file"
            and call.result not in UNKNOWN_ERRORS
            and call.is_success != (str(call.arguments[0]) in names)
        ]


class RareReplaceWorkload(ReplaceWorkload):
    """Replaces a file so rarely that nodes cache it between the changes."""

    name = "rare_replace"
    directories = ("rare_replace",)

    def run_step(self, client):
        key = str(random.randrange(4))
        if random.random() < 0.05 / client.node_count:
            self.record_publish(client, key)
        else:
            client.record_call(self, key, "read_file")
        time.sleep(random.uniform(0, 0.005))


class RareOverwriteWorkload(LinearizableWorkload):
    """Reads through descriptors that stay open, while a node occasionally overwrites the file."""

    name = "rare_overwrite"
    directories = ("rare_overwrite",)
    read_functions = ("open_file", "read_open_file", "read_final")
    initial_state = HOLE
    CELL_SIZE = 9000

    def __init__(self):
        self.descriptors = {}

    def sync_file(self, root, key, value):
        flags = os.O_CREAT | os.O_WRONLY
        with (
            open_descriptor(f"{self.name}/{key}", flags, root) as descriptor,
            report_unknown_outcome(),
        ):
            os.pwrite(descriptor, encode_value(value, self.CELL_SIZE), 0)
            os.fsync(descriptor)

    def open_file(self, root, key):
        self.descriptors[key] = os.open(f"{self.name}/{key}", os.O_CREAT, dir_fd=root)

    def read_open_file(self, _root, key):
        try:
            data = os.pread(self.descriptors[key], self.CELL_SIZE, 0)
        except OSError:
            close_quietly(self.descriptors.pop(key))
            raise
        return decode_cell(data, self.CELL_SIZE) if data else HOLE

    def read_final(self, root, key):
        self.open_file(root, key)
        value = self.read_open_file(root, key)
        os.close(self.descriptors.pop(key))
        return value

    def run_step(self, client):
        key = str(random.randrange(4))
        if random.random() < 0.05 / client.node_count:
            client.record_call(self, key, "sync_file", generate_value())
        elif key in self.descriptors:
            client.record_call(self, key, "read_open_file")
        else:
            client.record_call(self, key, "open_file")
        time.sleep(random.uniform(0, 0.005))

    def apply(self, state, operation):
        if operation.function == "open_file":
            return state, [None]
        if operation.function == "sync_file":
            return operation.arguments[0], [None]
        return state, [state]


class DelegatedLockWorkload(LockWorkload):
    """Each node locks its own file repeatedly, and occasionally that of a peer."""

    name = "delegated_locks"
    directories = ("delegated_locks",)
    read_functions = ("open_file", "read_final")
    descriptor = None

    @contextlib.contextmanager
    def open_locked_file(self, _root, key):
        lock_file = self.get_lock_function(key)
        lock_file(self.descriptor, fcntl.LOCK_EX)
        # After an error, run_step closes the descriptor.
        yield self.descriptor
        with report_unknown_outcome():
            lock_file(self.descriptor, fcntl.LOCK_UN)

    def run_step(self, client):
        # Delegations take 6 and then 24 grants through one descriptor.
        for index, count in (
            (client.node_index, 80),
            (random.randrange(client.node_count), 1),
        ):
            key = str(index)
            if client.record_call(self, key, "open_file") is not None:
                return
            for _ in range(count):
                if isinstance(
                    client.record_call(self, key, "swap_cell", generate_value()), str
                ):
                    break
            close_quietly(self.descriptor)

    def open_file(self, root, key):
        self.descriptor = os.open(
            f"{self.name}/{key}", os.O_CREAT | os.O_RDWR, dir_fd=root
        )

    def apply(self, state, operation):
        if operation.function == "open_file":
            return state, [None]
        return super().apply(state, operation)
