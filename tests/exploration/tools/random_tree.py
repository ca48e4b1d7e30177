"""Applies random changes to a tree on the volume and to a reference tree on a local filesystem."""

import errno
import hashlib
import os
import shutil
import stat
import struct

from harness import expect_equal, expect_true, get_outcome

TOP_DIRECTORIES = ("first", "second", "plain")
MAX_PATH_SIZE = 2500


def hash_contents(path):
    """Returns a hash of the size and of the blocks that are not zero."""
    digest = hashlib.sha256()
    with open(path, "rb", buffering=0) as file:
        offset = 0
        while (offset := get_outcome(os.lseek, file.fileno(), offset, os.SEEK_DATA)) != "ENXIO":
            if isinstance(offset, str):
                raise OSError(getattr(errno, offset), f"cannot seek in {path}")
            end = os.lseek(file.fileno(), offset, os.SEEK_HOLE)
            while offset < end:
                data = os.pread(file.fileno(), min(end - offset, 1 << 20), offset)
                expect_true(data, f"{path} ends at {offset}, before its hole at {end}")
                for start in range(0, len(data), 4096):
                    if block := data[start : start + 4096].rstrip(b"\0"):
                        digest.update(str(offset + start).encode() + block)
                offset += len(data)
        return os.fstat(file.fileno()).st_size, digest.hexdigest()[:16]


def list_paths(root, prefix=""):
    """Returns (relative path, is_directory) in sorted order."""
    paths = []
    for entry in sorted(os.scandir(f"{root}/{prefix}"), key=lambda entry: entry.name):
        is_directory = entry.is_dir(follow_symlinks=False)
        paths.append((prefix + entry.name, is_directory))
        if is_directory:
            paths += list_paths(root, f"{prefix}{entry.name}/")
    return paths


def describe_tree(root, includes_times=True):
    """Returns each entry's attributes, contents and first hard link, by relative path."""
    tree, first_links = {}, {}
    for path, _ in list_paths(root):
        full_path = f"{root}/{path}"
        status = os.lstat(full_path)
        names = os.listxattr(full_path, follow_symlinks=False)
        tree[path] = {
            "mode": oct(status.st_mode),
            "owner": (status.st_uid, status.st_gid),
            "first_link": first_links.setdefault(status.st_ino, path),
            "attributes": {name: os.getxattr(full_path, name) for name in names},
            "time": status.st_mtime_ns if includes_times else None,
        }
        if stat.S_ISREG(status.st_mode):
            tree[path]["contents"] = hash_contents(full_path)
        elif stat.S_ISLNK(status.st_mode):
            tree[path]["contents"] = os.readlink(full_path)
    return tree


def expect_equal_trees(actual, expected, description):
    expect_equal(sorted(actual.keys() - expected.keys()), [], f"extra paths in {description}")
    expect_equal(sorted(expected.keys() - actual.keys()), [], f"missing paths in {description}")
    for path, fields in expected.items():
        for name, value in fields.items():
            expect_equal(actual[path].get(name), value, f"{name} of {path!r} in {description}")


def write_ranges(path, ranges):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o644)
    try:
        for offset, data in ranges:
            os.pwrite(descriptor, data, offset)
    finally:
        os.close(descriptor)


def encode_acl(user_id):
    entries = [(1, 7, -1), (2, 5, user_id), (4, 5, -1), (0x10, 5, -1), (0x20, 4, -1)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)


class RandomTree:
    def __init__(self, random, reference, remove_tree):
        self.random = random
        self.reference = reference
        # A change of a file with several links makes send compare all files.
        self.link_scope = random.choice(["none", "none", "project", "volume"])
        self.change_count = 0
        self.remove_tree = remove_tree
        self.has_acls = bool(remove_tree)
        self.mounts = []

    def generate_name(self):
        stem = f"n{self.random.randrange(60)}"
        suffixes = ["", "", "", ".tmp", "é \n", "x" * self.random.randrange(250)]
        return stem + self.random.choice(suffixes)

    def generate_ranges(self):
        count = self.random.choice([1, 1, 1, 2, self.random.randrange(30)])
        stride = self.random.choice([100, 8192, 8192, 1 << 20, 1 << 34])
        sizes = [1, 3000, 4096, 9000] + [300_000] * (count == 1)
        return [
            (self.random.randrange(count * 2) * stride, self.random.randbytes(size))
            for size in self.random.choices(sizes, k=count)
        ]

    def apply_call(self, function, *paths, arguments=()):
        mount = self.random.choice(self.mounts)
        actual, expected = (
            get_outcome(function, *[f"{root}/{path}" for path in paths], *arguments)
            for root in (mount, self.reference)
        )
        expect_equal(actual, expected, f"{function.__name__} of {paths}")
        self.change_count += 1

    def apply_changes(self, count):
        for _ in range(count):
            self.apply_change()

    def apply_change(self):
        choose = self.random.choice
        paths = [entry for entry in list_paths(self.reference) if len(entry[0]) < MAX_PATH_SIZE]
        directories = [path for path, is_directory in paths if is_directory]
        new_path = f"{choose(directories)}/{self.generate_name()}"
        path, is_directory = choose([entry for entry in paths if "/" in entry[0]] or [("", True)])
        kind = choose(["create"] * 4 + ["rename"] * 3 + ["modify"] * 5 + ["link", "remove"] * 2)
        if kind == "create" or not path:
            self.create_entry(new_path)
        elif kind == "modify":
            self.modify_entry(path)
        elif kind == "remove":
            self.remove_entry(path, is_directory)
        else:
            target = choose([new_path, new_path, choose(paths)[0]])
            if "/" in target and self.may_move(kind, path, target):
                function = os.rename if kind == "rename" else create_hard_link
                self.apply_call(function, path, target)

    def may_move(self, kind, path, target):
        """Hard links between projects make a usage inexact."""
        if kind == "link" and self.link_scope == "none":
            return False
        if self.link_scope == "volume" or path.split("/")[0] == target.split("/")[0]:
            return True
        source = f"{self.reference}/{path}"
        is_directory = stat.S_ISDIR(os.lstat(source).st_mode)
        below = list_paths(source) if is_directory else []
        files = [f"{source}/{name}" for name, is_subdirectory in below if not is_subdirectory]
        files += [] if is_directory else [source]
        return kind == "rename" and all(os.lstat(file).st_nlink == 1 for file in files)

    def create_entry(self, path):
        if os.path.lexists(f"{self.reference}/{path}"):
            return
        kind = self.random.choice(["file"] * 8 + ["directory"] * 3 + ["link", "fifo", "batch"])
        if kind == "file":
            self.apply_call(write_ranges, path, arguments=[self.generate_ranges()])
        elif kind == "link":
            target = "t" * self.random.choice([1, 100, 1000])
            self.apply_call(create_symbolic_link, path, arguments=[target])
        elif kind == "fifo":
            self.apply_call(os.mkfifo, path)
        else:
            self.apply_call(os.mkdir, path)
            for _ in range(self.random.randrange(25) if kind == "batch" else 0):
                name = f"{path}/{self.generate_name()}"
                self.apply_call(write_ranges, name, arguments=[[(0, self.random.randbytes(9))]])

    def modify_entry(self, path):
        mode = os.lstat(f"{self.reference}/{path}").st_mode
        number = self.random.randrange(1, 60_000)
        calls = [(os.lchown, number, number)]
        if stat.S_ISREG(mode) or stat.S_ISDIR(mode):
            calls += [
                (os.chmod, number & 0o1777),
                (os.utime, (number, number)),
                (os.setxattr, f"user.a{number % 3}", self.random.randbytes(number % 300)),
            ]
            if self.has_acls:
                calls.append((os.setxattr, "system.posix_acl_access", encode_acl(number)))
        if stat.S_ISREG(mode):
            calls += [(write_ranges, self.generate_ranges())] * 4 + [(os.truncate, number)]
        function, *arguments = self.random.choice(calls)
        self.apply_call(function, path, arguments=arguments)

    def remove_entry(self, path, is_directory):
        if not is_directory:
            self.apply_call(os.unlink, path)
        elif self.random.random() < 0.6:
            self.remove_tree(f"{self.random.choice(self.mounts)}/{path}")
            shutil.rmtree(f"{self.reference}/{path}")
        else:
            self.apply_call(self.random.choice([shutil.rmtree, os.rmdir]), path)


def create_hard_link(source, target):
    os.link(source, target, follow_symlinks=False)


def create_symbolic_link(path, target):
    os.symlink(target, path)
