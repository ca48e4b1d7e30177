"""Random changes of a tree, its description, and crafted archives, for test_backup.py."""

import errno
import hashlib
import io
import json
import os
import stat
import tarfile

from client import open_descriptor
from cluster_test_case import get_error_name
from trees import UNUSUAL_NAMES, list_paths

# docs/internals/backup.md
TRAILER_SIZE = 4096
END_MARKER = bytes(1024)
UNHASHED_SIZE = 65 + len(END_MARKER)


def describe_data(path):
    """Returns the hash of each data range of a regular file, by offset."""
    ranges = {}
    with open_descriptor(path, os.O_RDONLY) as descriptor:
        end = 0
        while get_error_name(os.lseek, descriptor, end, os.SEEK_DATA) != "ENXIO":
            start = os.lseek(descriptor, end, os.SEEK_DATA)
            end = os.lseek(descriptor, start, os.SEEK_HOLE)
            ranges[start] = hashlib.sha256(
                os.pread(descriptor, end - start, start)
            ).hexdigest()
    return ranges


def describe_entry(path):
    status = os.lstat(path)
    fields = {
        key: getattr(status, f"st_{key}")
        for key in ("mode", "uid", "gid", "mtime_ns", "rdev")
    }
    names = os.listxattr(path, follow_symlinks=False)
    fields["xattrs"] = {
        name: os.getxattr(path, name, follow_symlinks=False) for name in names
    }
    if stat.S_ISLNK(status.st_mode):
        fields["target"] = os.readlink(path)
    elif stat.S_ISREG(status.st_mode):
        fields |= {"size": status.st_size, "data": describe_data(path)}
    return fields, status.st_ino


def describe_tree(root):
    """Returns what a backup preserves of each entry, by relative path. b"." is the root."""
    root = os.fsencode(root)
    tree = {}
    links_by_inode = {}
    for path in [root, *sorted(list_paths(root))]:
        relative_path = os.path.relpath(path, root)
        tree[relative_path], inode_number = describe_entry(path)
        tree[relative_path]["links"] = links_by_inode.setdefault(inode_number, [])
        tree[relative_path]["links"].append(relative_path)
    return tree


def write_at(path, offset, data):
    with open_descriptor(path, os.O_WRONLY | os.O_CREAT) as descriptor:
        os.pwrite(descriptor, data, offset)


class TreeEditor:
    """Makes random changes below `root`, and moves entries to and from `outside`."""

    NAMES = (*(b"%d" % number for number in range(12)), *UNUSUAL_NAMES[:8])
    EXPECTED_ERRORS = (
        errno.EEXIST,
        errno.EINVAL,
        errno.EISDIR,
        errno.ENOTDIR,
        errno.ENOTEMPTY,
        errno.EPERM,
    )

    def __init__(self, root, outside, random, creates_links=True):
        self.root = os.fsencode(root)
        self.outside = os.fsencode(outside)
        self.random = random
        self.creates_links = creates_links

    def choose_entry(self, predicate=lambda entry: True, root=None):
        """Descends at random. Returns a directory if it meets no entry that satisfies `predicate`."""
        path = root or self.root
        while entries := sorted(
            (
                entry
                for entry in os.scandir(path)
                if predicate(entry) or is_directory(entry)
            ),
            key=lambda entry: entry.name,
        ):
            entry = self.random.choice(entries)
            path = entry.path
            if not is_directory(entry) or (
                predicate(entry) and self.random.random() < 0.5
            ):
                break
        return path

    def choose_file(self):
        return self.choose_entry(lambda entry: entry.is_file(follow_symlinks=False))

    def choose_name(self):
        directory = (
            self.root if self.random.random() < 0.2 else self.choose_entry(is_directory)
        )
        return os.path.join(directory, self.random.choice(self.NAMES))

    def create_file(self):
        path = self.choose_name()
        write_at(path + b".tmp", 0, self.random.randbytes(50))
        os.rename(path + b".tmp", path)

    def create_directory(self):
        os.mkdir(self.choose_name())

    def create_symlink(self):
        os.symlink(self.random.choice(self.NAMES), self.choose_name())

    def create_link(self):
        os.link(self.choose_file(), self.choose_name())

    def overwrite_with_same_time(self):
        status = os.stat(path := self.choose_file())
        write_at(path, self.random.choice([0, 0, 20_000]), self.random.randbytes(9))
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))

    def change_attributes(self):
        path = (
            self.choose_file()
            if self.random.random() < 0.5
            else self.choose_entry(is_directory)
        )
        if names := os.listxattr(path):
            os.removexattr(path, names[0])
        elif self.random.random() < 0.5:
            os.setxattr(path, "user.key", self.random.randbytes(3))
        else:
            os.chmod(path, 0o700 | self.random.randrange(0o100))

    def rename_entry(self):
        if (source := self.choose_entry()) != self.root:
            os.rename(source, self.choose_name())

    def move_across_border(self):
        moved = os.path.join(self.outside, self.random.choice([b"a", b"b"]))
        if os.path.lexists(moved):
            os.rename(moved, self.choose_name())
        elif (source := self.choose_entry()) != self.root:
            os.rename(source, moved)

    def remove_entry(self):
        if (path := self.choose_entry()) != self.root:
            is_tree = stat.S_ISDIR(os.lstat(path).st_mode)
            for removed in [*reversed(list_paths(path) if is_tree else []), path]:
                (os.rmdir if stat.S_ISDIR(os.lstat(removed).st_mode) else os.unlink)(
                    removed
                )

    def make_changes(self, count):
        weights = {
            self.create_file: 6,
            self.create_directory: 4,
            self.create_symlink: 1,
            self.create_link: 2 if self.creates_links else 0,
            self.overwrite_with_same_time: 2,
            self.change_attributes: 2,
            self.rename_entry: 6,
            self.move_across_border: 1,
            self.remove_entry: 1,
        }
        for change in self.random.choices(
            list(weights), list(weights.values()), k=count
        ):
            try:
                change()
            except OSError as error:
                if error.errno not in self.EXPECTED_ERRORS:
                    raise


def is_directory(entry):
    return entry.is_dir(follow_symlinks=False)


def read_trailer(path):
    return json.loads(
        path.read_bytes()[-TRAILER_SIZE - len(END_MARKER) : -UNHASHED_SIZE]
    )


def make_member(name, member_type=tarfile.REGTYPE, link_name=""):
    member = tarfile.TarInfo(name)
    member.type, member.linkname, member.mode = member_type, link_name, 0o755
    return member


def encode_archive(members, operations=b"", **trailer_fields):
    """Returns an archive of one part with a valid checksum. The root precedes `members`."""
    output = io.BytesIO()
    with tarfile.open(fileobj=output, mode="w", format=tarfile.PAX_FORMAT) as archive:
        for member in [make_member("./", tarfile.DIRTYPE), *members]:
            archive.addfile(member)
    trailer = {
        "diskbound_backup_version": 1,
        **dict.fromkeys(
            ["base_id", "plan_hash", "end_member_count", "end_operation_bytes"], 0
        ),
        **dict.fromkeys(["base_name", "previous_checksum"], ""),
        **dict.fromkeys(["members_size", "operations_offset"], output.tell()),
        "tree_hash_difference": 0,
        "snapshot_id": 1,
        "snapshot_name": "crafted",
        "part_number": 1,
        "is_last_part": True,
        "operations_size": len(operations),
        **trailer_fields,
    }
    text = json.dumps(trailer, indent=2).ljust(TRAILER_SIZE - 66) + "\n"
    hashed = output.getvalue() + operations + text.encode()
    return (
        hashed
        + hashlib.blake2b(hashed, digest_size=32).hexdigest().encode()
        + b"\n"
        + END_MARKER
    )
