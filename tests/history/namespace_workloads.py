"""Workloads on names and directories.

A workload has one method per recorded function, `run_step` to issue some of them, `read_final` to
read a key after the run, and `find_violations` to check one key's operations.
"""

import contextlib
import ctypes
import errno
import os
import random
import stat
import time

import linearizability
from client import open_descriptor
from contents import generate_value

RENAME_NOREPLACE = 1
RENAME_EXCHANGE = 2
LIBC = ctypes.CDLL(None, use_errno=True)


def rename_with_flags(root, source, target, flags):
    if LIBC.renameat2(root, source.encode(), root, target.encode(), flags) != 0:
        raise OSError(ctypes.get_errno(), "renameat2")


def list_directory(root, path):
    with open_descriptor(path, os.O_DIRECTORY, root) as descriptor:
        return os.listdir(descriptor)


def replace_elements(state, changes):
    return tuple(changes.get(index, value) for index, value in enumerate(state))


class LinearizableWorkload:
    def find_violations(self, operations):
        return linearizability.find_violations(self, operations)


class NameWorkload(LinearizableWorkload):
    """Creates, renames, unlinks and lists four names, of which the last is in a second directory.

    All keys share the two directories, so a key's names lie in different buckets.
    """

    name = "names"
    directories = ("names", "names/other")
    read_functions = ("read_name", "list_names", "read_final")
    initial_state = (0, 0, 0, 0)
    REGULAR_FILE = 1

    def get_path(self, key, index):
        return f"{self.directories[index // 3]}/{key}.{index}"

    def create_symlink(self, root, key, index, value):
        os.symlink(str(value), self.get_path(key, index), dir_fd=root)

    def create_exclusive(self, root, key, index):
        with open_descriptor(self.get_path(key, index), os.O_CREAT | os.O_EXCL, root):
            pass

    def unlink_name(self, root, key, index):
        os.unlink(self.get_path(key, index), dir_fd=root)

    def rename_name(self, root, key, source, target, flags):
        rename_with_flags(
            root, self.get_path(key, source), self.get_path(key, target), flags
        )

    def read_name(self, root, key, index):
        try:
            return int(os.readlink(self.get_path(key, index), dir_fd=root))
        except OSError as error:
            if error.errno not in (errno.ENOENT, errno.EINVAL):
                raise
            return 0 if error.errno == errno.ENOENT else self.REGULAR_FILE

    def list_names(self, root, key):
        names = list_directory(root, self.directories[0])
        return [names.count(f"{key}.{index}") for index in range(3)]

    def read_final(self, root, key):
        return [self.read_name(root, key, index) for index in range(4)]

    def run_step(self, client):
        index, target = random.sample(range(4), 2)
        call = random.choice(
            [
                ("create_symlink", index, generate_value()),
                ("create_exclusive", index),
                ("unlink_name", index),
                ("rename_name", index, target, 0),
                ("rename_name", index, target, RENAME_NOREPLACE),
                ("rename_name", index, target, RENAME_EXCHANGE),
                ("read_name", index),
                ("read_name", index),
                ("list_names",),
            ]
        )
        client.record_call(self, client.choose_key(), *call)

    def apply(self, state, operation):
        match operation.function, *operation.arguments:
            case "read_name", index:
                return state, [state[index]]
            case ("list_names",):
                return state, [tuple(int(value != 0) for value in state[:3])]
            case ("read_final",):
                return state, [state]
            case "unlink_name", index:
                return replace_elements(state, {index: 0}), [
                    None if state[index] else "ENOENT"
                ]
            case "rename_name", source, target, flags:
                errors = []
                if not state[source] or (
                    flags == RENAME_EXCHANGE and not state[target]
                ):
                    errors.append("ENOENT")
                if flags == RENAME_NOREPLACE and state[target]:
                    errors.append("EEXIST")
                if errors:
                    return state, errors
                remainder = state[target] if flags == RENAME_EXCHANGE else 0
                return replace_elements(
                    state, {source: remainder, target: state[source]}
                ), [None]
            case _, index, *values:
                if state[index]:
                    return state, ["EEXIST"]
                value = values[0] if values else self.REGULAR_FILE
                return replace_elements(state, {index: value}), [None]


class NameListingWorkload(NameWorkload):
    """Only lists. Concurrent listings of one directory on one node share their reads."""

    MAX_DELAY_SECONDS = 0.1

    def run_step(self, client):
        time.sleep(random.uniform(0, self.MAX_DELAY_SECONDS))
        client.record_call(self, client.choose_key(), "list_names")


class AttributeWorkload(LinearizableWorkload):
    """Changes and reads one file's mode, link count and extended attribute, which are the state."""

    name = "attributes"
    directories = ("attributes",)
    read_functions = ("read_status", "read_attribute", "read_final")
    # The file does not exist.
    initial_state = None
    INITIAL_MODE = 0o600
    ATTRIBUTE_NAME = "user.value"

    def get_path(self, root, key):
        # The calls on extended attributes take no directory descriptor.
        return f"/proc/self/fd/{root}/{self.name}/{key}"

    def create_file(self, root, key):
        os.mknod(self.get_path(root, key), self.INITIAL_MODE)

    def change_mode(self, root, key, mode):
        os.chmod(self.get_path(root, key), mode)

    def add_link(self, root, key):
        os.link(self.get_path(root, key), self.get_path(root, f"{key}.link"))

    def remove_link(self, root, key):
        os.unlink(self.get_path(root, f"{key}.link"))

    def set_attribute(self, root, key, value, flags):
        os.setxattr(self.get_path(root, key), self.ATTRIBUTE_NAME, b"%d" % value, flags)

    def remove_attribute(self, root, key):
        os.removexattr(self.get_path(root, key), self.ATTRIBUTE_NAME)

    def read_status(self, root, key):
        status = os.stat(self.get_path(root, key))
        return [stat.S_IMODE(status.st_mode), status.st_nlink]

    def read_attribute(self, root, key):
        try:
            return int(os.getxattr(self.get_path(root, key), self.ATTRIBUTE_NAME))
        except OSError as error:
            if error.errno != errno.ENODATA:
                raise
            return 0

    def read_final(self, root, key):
        return [*self.read_status(root, key), self.read_attribute(root, key)]

    def run_step(self, client):
        call = random.choice(
            [
                ("create_file",),
                ("change_mode", self.INITIAL_MODE | random.randrange(0o100)),
                ("add_link",),
                ("remove_link",),
                (
                    "set_attribute",
                    generate_value(),
                    random.choice([0, os.XATTR_CREATE]),
                ),
                ("remove_attribute",),
                *[("read_status",), ("read_attribute",)] * 2,
            ]
        )
        client.record_call(self, client.choose_key(), *call)

    def apply(self, state, operation):
        if state is None:
            if operation.function == "create_file":
                return (self.INITIAL_MODE, 1, 0), [None]
            return state, ["ENOENT"]
        mode, link_count, value = state
        match operation.function, *operation.arguments:
            case ("create_file",):
                return state, ["EEXIST"]
            case "change_mode", new_mode:
                return (new_mode, link_count, value), [None]
            case ("add_link",):
                return (mode, 2, value), [None if link_count == 1 else "EEXIST"]
            case ("remove_link",):
                return (mode, 1, value), [None if link_count == 2 else "ENOENT"]
            case "set_attribute", new_value, flags:
                if value and flags == os.XATTR_CREATE:
                    return state, ["EEXIST"]
                return (mode, link_count, new_value), [None]
            case ("remove_attribute",):
                return (mode, link_count, 0), [None if value else "ENODATA"]
            case ("read_status",):
                return state, [(mode, link_count)]
            case ("read_attribute",):
                return state, [value]
            case _:
                return state, [state]


class SubtreeWorkload(LinearizableWorkload):
    """The system calls of `mkdir -p` against those of `rm -rf`."""

    name = "subtree"
    directories = ("subtree",)
    read_functions = ("read_final",)
    initial_state = frozenset()
    PATHS = ("", "/a", "/b", "/a/c")

    def make_directory(self, root, key, path):
        os.mkdir(f"subtree/{key}{path}", dir_fd=root)

    def remove_directory(self, root, key, path):
        os.rmdir(f"subtree/{key}{path}", dir_fd=root)

    def read_final(self, root, key):
        paths = []
        for path in self.PATHS:
            with contextlib.suppress(FileNotFoundError):
                os.stat(f"subtree/{key}{path}", dir_fd=root)
                paths.append(path)
        return sorted(paths)

    def run_step(self, client):
        key = client.choose_key()
        function, paths = random.choice(
            [("make_directory", self.PATHS), ("remove_directory", self.PATHS[::-1])]
        )
        for path in paths:
            if not client.is_disconnected:
                client.record_call(self, key, function, path)

    def apply(self, state, operation):
        if operation.function == "read_final":
            return state, [tuple(sorted(state))]
        (path,) = operation.arguments
        if operation.function == "make_directory":
            if path and path.rpartition("/")[0] not in state:
                return state, ["ENOENT"]
            return state | {path}, ["EEXIST" if path in state else None]
        if any(other.startswith(path + "/") for other in state):
            return state, ["ENOTEMPTY"]
        return state - {path}, [None if path in state else "ENOENT"]


class MoveWorkload(LinearizableWorkload):
    """Moves three directories into each other. The state is each directory's parent."""

    name = "moves"
    directories = ("moves",)
    read_functions = ("read_final",)
    TOP = 3
    initial_state = (TOP, TOP, TOP)
    # A path names directories of different instants, and the kernel tests for cycles in its own
    # cache of the tree. So the errors are no statement about one instant; they must have no effect.
    PATH_ERRORS = ("ENOENT", "EINVAL", "ENOTEMPTY", "ELOOP", "EBUSY", "ESTALE")

    def __init__(self):
        self.created_keys = set()

    def create_tree(self, root, key):
        temporary_path = f"moves/temporary-{generate_value()}"
        for suffix in ("", "/0", "/1", "/2"):
            os.mkdir(temporary_path + suffix, dir_fd=root)
        with contextlib.suppress(FileExistsError):
            rename_with_flags(root, temporary_path, f"moves/{key}", RENAME_NOREPLACE)

    def find_paths(self, root, key, path=()):
        """Returns the path of each directory found, as a tuple of indexes."""
        paths = [path]
        for name in list_directory(root, "/".join(["moves", key, *map(str, path)])):
            if int(name) not in path:
                paths += self.find_paths(root, key, (*path, int(name)))
        return paths

    def move_directory(self, root, key, source, target):
        paths = ["/".join(["moves", key, *map(str, path)]) for path in (source, target)]
        try:
            os.rename(*paths, src_dir_fd=root, dst_dir_fd=root)
        except OSError as error:
            if errno.errorcode[error.errno] not in self.PATH_ERRORS:
                raise
            return False
        return True

    def read_final(self, root, key):
        paths = self.find_paths(root, key)[1:]
        return [
            (self.TOP, *path)[-2] for path in sorted(paths, key=lambda path: path[-1])
        ]

    def run_step(self, client):
        key = client.choose_key()
        if key not in self.created_keys:
            if client.record_call(self, key, "create_tree") is not None:
                return
            self.created_keys.add(key)
        try:
            paths = self.find_paths(client.root, key)
        except OSError as error:
            client.is_disconnected |= error.errno == errno.ENOTCONN
            return
        if len(paths) > 1:
            source, parent = random.choice(paths[1:]), random.choice(paths)
            if source[-1] not in parent and source[:-1][-1:] != parent[-1:]:
                client.record_call(
                    self, key, "move_directory", source, (*parent, source[-1])
                )

    def apply(self, state, operation):
        if operation.function == "read_final":
            return state, [state]
        source, target = operation.arguments
        directory = source[-1]
        old_parent, new_parent = (self.TOP, *source)[-2], (self.TOP, *target)[-2]
        ancestor = new_parent
        while ancestor not in (self.TOP, directory):
            ancestor = state[ancestor]
        if state[directory] != old_parent or ancestor == directory:
            return state, []
        return replace_elements(state, {directory: new_parent}), [True]

    def find_violations(self, operations):
        if not any(
            call.function == "create_tree" and call.is_success for call in operations
        ):
            return []
        return super().find_violations(
            call
            for call in operations
            if call.function != "create_tree" and call.result is not False
        )
