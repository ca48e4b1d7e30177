"""Applies random changes with few names, so that renames, links and replacements collide."""

import contextlib
import ctypes
import os
import shutil
import stat
import struct

from random_tree import hash_contents, list_paths, write_ranges

PLAIN_NAMES = ["a", "b", "c", "a.tmp", "a b", "a-"]
UNUSUAL_NAMES = [
    *["\udcff" * 120, "._a", "e\u0301", "\\", "a\n", "%41", "x=y", "\udce9.\udc80", "\U0001f600"],
    *["y" * 255, "\u00e9" * 60, ".diskbound-restore-0123456789abcdef", "GNUSparseFile.0", " "],
]
ATTRIBUTE_NAMES = ["user.a", "user.x=y", "user.%41 \n", "user.\udcff", "trusted.b", "security.c"]
IDS = [0, 1, 1000, 2097151, 2097152, 2**31 - 1, 2**31, 2**32 - 2]
TIMES = [0, 1, -1, -1_500_000_000, 10**18, 2**63 - 10**10, -(2**63) + 10**10, 2**33 * 10**9]
RENAME_EXCHANGE = 2
AT_FDCWD = -100


def describe_entry(path):
    status = os.lstat(path)
    names = os.listxattr(path, follow_symlinks=False)
    fields = {
        "mode": oct(status.st_mode),
        "owner": (status.st_uid, status.st_gid),
        "device": status.st_rdev,
        "time": status.st_mtime_ns,
        "attributes": {name: os.getxattr(path, name, follow_symlinks=False) for name in names},
    }
    if stat.S_ISREG(status.st_mode):
        fields["contents"] = hash_contents(path)
    elif stat.S_ISLNK(status.st_mode):
        fields["contents"] = os.readlink(path)
    return fields


def describe_readable_tree(root, includes_sockets=False):
    """Returns the fields by relative path, and the error numbers of the unreadable paths."""
    tree, errors, first_links = {}, {}, {}

    def visit_entry(path):
        try:
            status = os.lstat(root + path)
            if stat.S_ISSOCK(status.st_mode) and not includes_sockets:
                return
            first_link = first_links.setdefault(status.st_ino, path)
            tree[path] = describe_entry(root + path) | {"first_link": first_link}
            names = os.listdir(root + path) if stat.S_ISDIR(status.st_mode) else []
        except OSError as error:
            errors[path] = error.errno
            return
        for name in sorted(names):
            visit_entry(f"{path}/{name}")

    visit_entry("")
    return tree, errors


def exchange_entries(first, second):
    first, second = os.fsencode(first), os.fsencode(second)
    ctypes.CDLL(None).renameat2(AT_FDCWD, first, AT_FDCWD, second, RENAME_EXCHANGE)


class DenseTree:
    def __init__(self, random, has_unusual_values):
        self.random = random
        self.has_unusual_values = has_unusual_values
        self.names = PLAIN_NAMES + (random.sample(UNUSUAL_NAMES, 3) if has_unusual_values else [])
        self.link_weight = random.choice([0, 0, 2, 8])
        self.has_sockets = has_unusual_values and random.random() < 0.5

    def choose_id(self):
        return self.random.choice(IDS if self.has_unusual_values else IDS[:3])

    def generate_text(self, size):
        """No byte of it is the type of a record."""
        return self.random.randbytes(size).hex().encode()[:size]

    def generate_value(self, size):
        return (self.random.randbytes if self.has_unusual_values else self.generate_text)(size)

    def generate_acl(self):
        entries = [(1, -1), *[(2, self.choose_id())] * self.random.randrange(2), (4, -1)]
        entries += [*[(8, self.choose_id())] * self.random.randrange(2), (0x10, -1), (0x20, -1)]
        return struct.pack("<I", 2) + b"".join(
            struct.pack("<HHI", tag, self.random.randrange(8), id_ % 2**32) for tag, id_ in entries
        )

    def write_contents(self, path):
        count = self.random.choice([0, 1, 1, 1, 3, 30])
        ranges = [
            (self.random.randrange(count) * 16384, self.generate_text(size))
            for size in self.random.choices([5, 5000], k=count)
        ]
        write_ranges(path, ranges)

    def create_entry(self, path):
        kind = self.random.choice(["file"] * 5 + ["directory"] * 4 + ["link", "node", "batch"])
        if kind == "file":
            self.write_contents(path)
        elif kind == "link":
            os.symlink(self.random.choice(self.names) + self.random.choice(["", "/", "//."]), path)
        elif kind == "node":
            types = [stat.S_IFIFO, stat.S_IFCHR] + [stat.S_IFSOCK] * 3 * self.has_sockets
            device = self.random.choice([0, os.makedev(4095, 2**20 - 1)])
            os.mknod(path, self.random.choice(types) | 0o644, device)
        else:
            os.mkdir(path)
            for index in range(0 if kind == "directory" or self.has_unusual_values else 14):
                write_ranges(f"{path}/file-{index}-{'n' * 40}", [(0, self.generate_text(9))])

    def modify_entry(self, path):
        mode, choose = os.lstat(path).st_mode, self.random.choice
        kind = choose(["owner", "time", "attribute", "acl", "mode", "size"] + ["write"] * 4)
        if kind == "owner":
            os.lchown(path, self.choose_id(), self.choose_id())
        elif kind == "time":
            os.utime(path, ns=(choose(TIMES), choose(TIMES)), follow_symlinks=False)
        elif kind == "attribute":
            value = self.generate_value(choose([0, 5, 900]))
            os.setxattr(path, choose(ATTRIBUTE_NAMES), value, follow_symlinks=False)
        elif kind == "acl" and not stat.S_ISLNK(mode):
            name = choose(["system.posix_acl_access", "system.posix_acl_default"])
            os.setxattr(path, name, self.generate_acl())
        elif kind == "mode" and not stat.S_ISLNK(mode):
            os.chmod(path, self.random.randrange(0o10000))
        elif kind == "size" and stat.S_ISREG(mode):
            os.truncate(path, choose([0, 3, 100_000, 1 << 36]))
        elif stat.S_ISREG(mode):
            self.write_contents(path)

    def apply_change(self, root):
        choose = self.random.choice
        entries = [entry for entry in list_paths(root) if len(os.fsencode(entry[0])) < 2500]
        directory = choose(["."] + [path for path, is_directory in entries if is_directory])
        new_path = f"{root}/{directory}/{choose(self.names)}"
        path, other = (f"{root}/{choose(entries or [('a',)])[0]}" for _ in range(2))
        kinds = ["create"] * 6 + ["rename"] * 4 + ["modify"] * 7 + ["exchange", "remove", "root"]
        kind = choose(kinds + ["link"] * self.link_weight)
        with contextlib.suppress(OSError):
            if kind == "create" and not os.path.lexists(new_path):
                self.create_entry(new_path)
            elif kind == "rename":
                os.rename(path, choose([new_path, new_path, other]))
            elif kind in ("modify", "root"):
                self.modify_entry(path if kind == "modify" else root)
            elif kind == "exchange":
                exchange_entries(path, other)
            elif kind == "link":
                os.link(path, new_path, follow_symlinks=False)
            elif kind == "remove":
                (shutil.rmtree if stat.S_ISDIR(os.lstat(path).st_mode) else os.unlink)(path)

    def apply_changes(self, root, count):
        for _ in range(count):
            self.apply_change(root)
