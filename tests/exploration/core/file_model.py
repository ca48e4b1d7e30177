"""A sequential model of one client's files, in which a fault can roll back unsynced writes."""

import os
from dataclasses import dataclass, field, replace
from typing import NamedTuple

from load_client import MAPPING_SIZE, SHARED_DIRECTORIES, generate_data, get_digest

DIRECTORY = "directory"
RENAME_NOREPLACE, RENAME_EXCHANGE = 1, 2


class Mismatch(Exception):
    """The state does not explain the call's result."""


class Version(NamedTuple):
    data: bytes = b""
    mode: int = 0o644
    attribute: str | None = None
    is_marked: bool = False
    lost_handles: frozenset = frozenset()


@dataclass(frozen=True)
class Inode:
    """`versions` are the possible current values, and `rollbacks` those after a loss of writes."""

    versions: frozenset = frozenset([Version()])
    rollbacks: frozenset = frozenset()
    writer: str | None = None
    write_interval: tuple = (0, 0)
    is_in_removed_tree: bool = False


def write_bytes(data, offset, part):
    return data[:offset].ljust(offset, b"\0") + part + data[offset + len(part) :]


def is_below(path, directory):
    return path.startswith(directory + "/")


def require_result(call, expected):
    if call["error"] != expected:
        raise Mismatch(f"expected {expected or 'success'}")


@dataclass
class State:
    """Each apply_FUNCTION method gets a call that has succeeded, or may have taken effect."""

    names: dict = field(default_factory=lambda: dict.fromkeys(SHARED_DIRECTORIES, DIRECTORY))
    handles: dict = field(default_factory=dict)
    inodes: dict = field(default_factory=dict)

    def copy(self):
        return State(dict(self.names), dict(self.handles), dict(self.inodes))

    def drop_unused_inodes(self):
        used = {*self.names.values(), *(handle[0] for handle in self.handles.values())}
        self.inodes = {key: inode for key, inode in self.inodes.items() if key in used}

    def update_inode(self, key, **fields):
        self.inodes[key] = replace(self.inodes[key], **fields)

    def change_versions(self, key, function, is_commit=False):
        inode = self.inodes[key]
        self.update_inode(
            key,
            versions=frozenset(map(function, inode.versions)),
            rollbacks=frozenset(map(function, () if is_commit else inode.rollbacks)),
        )

    def filter_versions(self, key, predicate, is_commit=False):
        inode = self.inodes[key]
        if not (versions := frozenset(filter(predicate, inode.versions))):
            expected = [(get_digest(version.data), *version[1:]) for version in inode.versions]
            raise Mismatch(f"inode {key} has {self.count_links(key)} links and {expected!r:.900}")
        rollbacks = frozenset() if is_commit else inode.rollbacks
        self.update_inode(key, versions=versions, rollbacks=rollbacks)

    def count_links(self, key):
        return list(self.names.values()).count(key)

    def has_parent(self, path):
        return os.path.dirname(path) in self.names

    def has_entries(self, path):
        return any(is_below(name, path) for name in self.names)

    def find_inode(self, call, path):
        """Returns None if the call has rightly failed with ENOENT."""
        require_result(call, None if path in self.names else "ENOENT")
        return self.names.get(path)

    def get_open_inode(self, call, handle):
        require_result(call, None)
        return self.handles[handle][0]

    def resize_file(self, key, size):
        def resize_version(version):
            data = version.data[:size].ljust(size, b"\0")
            return version._replace(data=data, is_marked=version.is_marked and size > 0)

        self.change_versions(key, resize_version, is_commit=True)

    def commit_for_name(self, key):
        if key != DIRECTORY:
            self.filter_versions(key, lambda version: not version.is_marked, is_commit=True)

    def clear_mark(self, key):
        self.change_versions(key, lambda version: version._replace(is_marked=False))

    def apply_open(self, call, handle, path, flags):
        is_unnamed = flags & os.O_TMPFILE == os.O_TMPFILE
        is_new = flags & os.O_CREAT and path not in self.names and self.has_parent(path)
        if is_new or (is_unnamed and path in self.names):
            require_result(call, None)
            key = handle
            self.inodes[key] = Inode()
            if is_new:
                self.names[path] = key
        elif not (key := self.find_inode(call, path)):
            return
        elif flags & os.O_TRUNC:
            self.resize_file(key, 0)
        self.handles[handle] = (key, flags)

    def apply_write(self, call, handle, offset, seed, size):
        key, flags = self.get_open_inode(call, handle), self.handles[handle][1]
        part = generate_data(seed, size)[: call.get("result", size)]
        if flags & os.O_APPEND:
            self.clear_mark(key)
        inode = self.inodes[key]
        is_continued = inode.rollbacks and inode.writer == call["node"]
        # After a loss, the descriptor's later writes are lost too.
        versions = frozenset(
            version
            if handle in version.lost_handles
            else version._replace(
                data=write_bytes(
                    version.data, len(version.data) if flags & os.O_APPEND else offset, part
                )
            )
            for version in inode.versions
        )
        rollbacks = frozenset(
            version._replace(is_marked=True, lost_handles=version.lost_handles | {handle})
            for version in inode.versions | (inode.rollbacks if is_continued else frozenset())
        )
        self.update_inode(
            key,
            versions=versions,
            rollbacks=frozenset() if flags & os.O_SYNC else rollbacks,
            writer=call["node"],
            write_interval=(
                inode.write_interval[0] if is_continued else call["start"],
                call["end"],
            ),
        )

    def apply_fsync(self, call, handle):
        key = self.get_open_inode(call, handle)
        self.filter_versions(key, lambda version: handle not in version.lost_handles, True)

    def apply_close(self, call, handle):
        key = self.get_open_inode(call, handle)
        inode = self.inodes[key]
        if any(handle in version.lost_handles for version in inode.rollbacks | inode.versions):
            self.filter_versions(key, lambda version: handle not in version.lost_handles)
            rollbacks = [
                version for version in inode.rollbacks if handle not in version.lost_handles
            ]
            self.update_inode(key, rollbacks=frozenset(rollbacks))

    def apply_truncate(self, call, handle, size):
        self.resize_file(self.get_open_inode(call, handle), size)

    def apply_punch(self, call, handle, offset, size):
        def punch_version(version):
            data = write_bytes(version.data, offset, bytes(size))[: len(version.data)]
            return version._replace(data=data)

        self.change_versions(self.get_open_inode(call, handle), punch_version)

    def apply_read(self, call, handle):
        key = self.get_open_inode(call, handle)
        is_peer = self.inodes[key].writer != call["node"]
        self.filter_versions(
            key, lambda version: get_digest(version.data) == call["result"], is_peer
        )

    def apply_load(self, call, handle):
        def matches_version(version):
            pages = (version.data + bytes(-len(version.data) % 4096))[:MAPPING_SIZE]
            size = call["result"][0] if call["has_fault"] else MAPPING_SIZE
            return get_digest(pages[:size]) == call["result"]

        self.filter_versions(self.get_open_inode(call, handle), matches_version)

    def matches_status(self, key, version, status):
        has_links = self.inodes[key].is_in_removed_tree or self.count_links(key) == status[2]
        return [len(version.data), version.mode] == status[:2] and has_links

    def check_status(self, key, status):
        if DIRECTORY not in (key, status):
            self.filter_versions(key, lambda version: self.matches_status(key, version, status))
        elif key != status:
            raise Mismatch(f"expected {key}")

    def apply_fstat(self, call, handle):
        self.check_status(self.get_open_inode(call, handle), call["result"])

    def apply_stat(self, call, path):
        if key := self.find_inode(call, path):
            self.check_status(key, call["result"])

    def add_link(self, call, key, path):
        if not key or not self.has_parent(path):
            require_result(call, "ENOENT")
        elif path in self.names:
            require_result(call, "EEXIST")
        else:
            require_result(call, None)
            self.commit_for_name(key)
            self.names[path] = key

    def apply_link(self, call, source, target):
        self.add_link(call, self.names.get(source), target)

    def apply_link_handle(self, call, handle, path):
        self.add_link(call, self.handles[handle][0], path)

    def apply_mkdir(self, call, path):
        self.add_link(call, DIRECTORY, path)

    def get_rename_error(self, source, target, flags):
        if source not in self.names or not self.has_parent(target):
            return "ENOENT"
        if flags == RENAME_NOREPLACE and target in self.names:
            return "EEXIST"
        if flags == RENAME_EXCHANGE and target not in self.names:
            return "ENOENT"
        if is_below(target, source) or (flags == RENAME_EXCHANGE and is_below(source, target)):
            return "EINVAL"
        if flags != RENAME_EXCHANGE and source != target and self.has_entries(target):
            return "ENOTEMPTY"
        return None

    def pop_tree(self, path):
        paths = [name for name in self.names if name == path or is_below(name, path)]
        return {name.removeprefix(path): self.names.pop(name) for name in paths}

    def apply_rename(self, call, source, target, flags):
        require_result(call, self.get_rename_error(source, target, flags))
        key = self.names.get(source)
        if call["error"] or source == target or key == self.names.get(target) != DIRECTORY:
            return
        self.commit_for_name(key)
        source_tree, target_tree = self.pop_tree(source), self.pop_tree(target)
        self.names |= {target + suffix: key for suffix, key in source_tree.items()}
        if flags == RENAME_EXCHANGE:
            self.commit_for_name(target_tree[""])
            self.names |= {source + suffix: key for suffix, key in target_tree.items()}

    def apply_unlink(self, call, path):
        if self.find_inode(call, path):
            del self.names[path]

    def apply_rmdir(self, call, path):
        if self.has_entries(path):
            require_result(call, "ENOTEMPTY")
        else:
            self.apply_unlink(call, path)

    def apply_remove_tree(self, call, path):
        if self.find_inode(call, path):
            for key in set(self.pop_tree(path).values()) - {DIRECTORY}:
                self.update_inode(key, is_in_removed_tree=True)

    def apply_chmod(self, call, path, mode):
        if key := self.find_inode(call, path):
            self.change_versions(key, lambda version: version._replace(mode=mode))

    def apply_setxattr(self, call, path, value):
        if key := self.find_inode(call, path):
            self.change_versions(key, lambda version: version._replace(attribute=value))

    def apply_getxattr(self, call, path):
        if key := self.find_inode(call, path):
            self.filter_versions(key, lambda version: version.attribute == call["result"])

    def apply_clear_mark(self, call, path):
        if call["error"] == "ENODATA" and path in self.names:
            self.filter_versions(self.names[path], lambda version: not version.is_marked)
        elif key := self.find_inode(call, path):
            self.clear_mark(key)

    def apply_list(self, call, path):
        if self.find_inode(call, path):
            names = [os.path.basename(name) for name in self.names if os.path.dirname(name) == path]
            if sorted(names) != call["result"]:
                raise Mismatch(f"expected {sorted(names)}")

    def list_differences(self, tree):
        """Returns the paths at which a snapshot of the project p cannot show this state."""
        paths = {path for path in self.names if is_below(path, "p")} - set(SHARED_DIRECTORIES)

        def matches_entry(key, entry):
            if DIRECTORY in (key, entry):
                return key == entry
            return any(
                self.matches_status(key, version, entry)
                and [get_digest(version.data)[1], version.attribute] == entry[3:]
                for version in self.inodes[key].versions | self.inodes[key].rollbacks
            )

        changed = [
            path for path in paths & set(tree) if not matches_entry(self.names[path], tree[path])
        ]
        return [*changed, *paths ^ set(tree)]
