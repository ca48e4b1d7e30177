"""`snapshot diff`, `send` and `receive` on real mounts."""

import base64
import json
import os
import pathlib
import random
import re
import shutil
import socket
import stat
import struct
import subprocess
import tarfile
import tempfile

from backups import (
    END_MARKER,
    TRAILER_SIZE,
    TreeEditor,
    describe_tree,
    encode_archive,
    make_member,
    read_trailer,
    write_at,
)
from cluster import (
    BINARY,
    SOURCE_DIRECTORY,
    get_node_name,
    run_test_program,
    start_cluster,
    start_process,
    wait_until,
)
from cluster_test_case import (
    ClusterTestCase,
    get_inode_sector,
    publish_file,
    write_file,
)
from trees import OTHER_USER_ID, UNUSUAL_NAMES, run_command, unescape_path

MANUAL = SOURCE_DIRECTORY.parents[1] / "docs/manual/backup.md"
FULL_COMPARISON_NOTICE = b"comparing all files"


def run_json_command(*arguments, **options):
    return json.loads(run_command(*arguments, "--json", **options).stdout)


def get_change_path(change, key="path"):
    if f"{key}_base64" in change:
        return base64.b64decode(change[f"{key}_base64"])
    return change[key].encode()


def list_snapshots(directory):
    return {
        item["name"]: item for item in run_json_command("snapshot", "list", directory)
    }


def apply_changes(changes, old_tree, new_tree):
    """Returns `old_tree` after `changes`, which take added and modified entries from `new_tree`."""
    paths_by_kind = {
        kind: {
            get_change_path(change) for change in changes if change["change"] == kind
        }
        for kind in ("added", "modified", "removed")
    }
    renames = {
        get_change_path(change, "old_path"): get_change_path(change)
        for change in changes
        if change["change"] == "renamed"
    }

    def get_new_path(path):
        if path in renames or b"/" not in path:
            return renames.get(path, path)
        return os.path.join(get_new_path(os.path.dirname(path)), os.path.basename(path))

    kept = [
        (get_new_path(path), entry)
        for path, entry in old_tree.items()
        if path not in paths_by_kind["removed"]
    ]
    tree = dict(kept)
    assert len(tree) == len(kept), "two entries have one path"
    assert paths_by_kind["removed"] <= old_tree.keys()
    assert paths_by_kind["modified"] <= tree.keys()
    assert not paths_by_kind["added"] & tree.keys()
    return tree | {
        path: new_tree[path]
        for path in paths_by_kind["added"] | paths_by_kind["modified"]
    }


def remove_field(tree, key):
    return {path: {**entry, key: None} for path, entry in tree.items()}


def encode_acl(user_id):
    undefined = 0xFFFFFFFF
    entries = [
        (1, 7, undefined),
        (2, 5, user_id),
        (4, 5, undefined),
        (16, 5, undefined),
        (32, 0, undefined),
    ]
    return struct.pack("<I", 2) + b"".join(
        struct.pack("<HHI", *entry) for entry in entries
    )


class BackupTestCase(ClusterTestCase):
    maxDiff = 4000

    def setUp(self):
        self.first, self.second = self.start_nodes(
            lease_period=20, options=["--memory", "--size=8G"]
        )
        self.output = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        # Each is changed through one node, and read through the other.
        self.source, self.target = self.first / "source", self.second / "target"
        os.mkdir(self.source)
        run_command("project", "create", self.source)

    def create_snapshot(self, name):
        run_command("snapshot", "create", f"{self.source}@{name}")

    def send(self, name, base=None, *arguments, **options):
        """Returns the paths of the archives."""
        arguments = [*(["-i", f"@{base}"] if base else []), *arguments]
        source = f"{self.second}/source@{name}"
        self.process = run_command(
            "send", source, "--output", self.output / name, *arguments, **options
        )
        return sorted(self.output.glob(f"{name}.*"))

    def back_up(self, name, base=None, *arguments):
        """Sends and receives a new snapshot, and compares the result."""
        self.create_snapshot(name)
        archives = self.send(name, base, *arguments)
        run_command("receive", self.target, *archives)
        self.assertEqual(
            describe_tree(self.first / "target"), describe_tree(self.source)
        )
        return archives

    def assert_refused(self, archives, pattern, target=None):
        """Both forms of `receive` must fail with `pattern`."""
        for options in [], ["--verify-only"]:
            process = run_command(
                "receive", *options, target or self.target, *archives, exit_code=1
            )
            self.assertRegex(process.stderr.decode(), pattern)


class ContentsTest(BackupTestCase):
    def create_all_kinds(self):
        directory = os.fsencode(self.source / "names")
        os.mkdir(directory)
        for name in [
            *UNUSUAL_NAMES,
            b"\xed\xa0\x80\xed\xb0\x80",
            "tag\U000e0041".encode(),
        ]:
            write_file(os.path.join(directory, name), name)
            os.symlink(name, os.path.join(directory, b"s" + name[:254]))
            os.link(
                os.path.join(directory, name),
                os.path.join(directory, b"t" + name[:254]),
            )
        generator = random.Random(1)
        for size in 0, 1, 4096, 700_000, 4 << 20, (9 << 20) + 1:
            write_file(self.source / f"size-{size}", generator.randbytes(size))
        for name, offsets, size in [
            ("hole", [], 1 << 40),
            ("small", [8192], 20_000),
            (os.fsdecode(b"sparse\xff"), [0, 1 << 20, 1 << 35], (1 << 35) + 4096),
        ]:
            write_at(self.source / name, 0, b"")
            for offset in offsets:
                write_at(self.source / name, offset, generator.randbytes(4096))
            os.truncate(self.source / name, size)
        write_at(self.source / "large-sparse", 1 << 30, generator.randbytes(5 << 20))
        os.mkfifo(self.source / "fifo")
        os.mknod(self.source / "character", stat.S_IFCHR | 0o600, os.makedev(1, 3))
        os.mknod(self.source / "block", stat.S_IFBLK | 0o640, os.makedev(259, 300_000))
        os.link(self.source / "fifo", self.source / "names/fifo")
        for index, name in enumerate(
            ["size-0", "size-1", "size-700000", "small", "fifo", "names", "."]
        ):
            os.chown(self.source / name, 4_000_000_000 + index, index)
            os.chmod(self.source / name, 0o7751)
            os.utime(self.source / name, ns=(index, 9_000_000_000_123_456_789 - index))
        for name in "size-4096", "names", ".":
            os.setxattr(self.source / name, "user.binary", b"\0\n\xff=")
            os.setxattr(self.source / name, "trusted.empty", b"")
        for name in "size-700000", "fifo", "names":
            os.setxattr(self.source / name, "system.posix_acl_access", encode_acl(7))
        # The existing entries must not inherit these.
        for name in "names", ".":
            os.setxattr(self.source / name, "system.posix_acl_default", encode_acl(8))

    def test_all_kinds_of_entries_survive_receive_and_tar(self):
        self.create_all_kinds()
        archives = self.back_up("full")
        os.mkdir(extracted := self.first / "extracted")
        subprocess.run(
            [
                "tar",
                "-xf",
                *archives,
                "--xattrs",
                "--xattrs-include=*",
                "--warning=none",
            ],
            cwd=extracted,
            check=True,
        )
        self.assertEqual(describe_tree(extracted), describe_tree(self.source))
        self.assertEqual(os.stat(self.target / "size-1").st_atime_ns, 1)
        self.assertEqual(stat.S_IMODE(archives[0].stat().st_mode), 0o600)
        # GNU tar would not restore these exactly.
        os.setxattr(
            self.source / "size-1", b"user.%41 =\xff".ljust(255, b"x"), b"value"
        )
        os.utime(self.source / "size-0", ns=(-1, -1_250_000_000))
        os.removexattr(self.source / "names", "user.binary")
        os.removexattr(self.source, "trusted.empty")
        write_at(self.source / "names/-option", 0, b"changed")
        os.mkdir(self.source / "names/directory")
        os.removexattr(self.source / "names/directory", "system.posix_acl_access")
        os.removexattr(self.source / "names/directory", "system.posix_acl_default")
        self.back_up("next", "full")

    def test_long_paths_sockets_and_nested_projects(self):
        self.back_up("empty")
        os.makedirs(self.source / "nested/directory")
        with socket.socket(socket.AF_UNIX) as listener:
            listener.bind(f"{self.source}/socket")
        command = f"for i in $(seq 20); do mkdir {'d' * 250} && cd -P d* || exit; done; echo data >file"
        subprocess.run(["bash", "-c", command], cwd=self.source, check=True)
        self.create_snapshot("deep")
        run_command("receive", self.target, *self.send("deep", "empty"))
        find_files = [
            "find",
            "-type",
            "f",
            "-execdir",
            "cat",
            "{}",
            ";",
            "-o",
            "-type",
            "s",
            "-print",
        ]
        self.assertEqual(
            subprocess.check_output(
                find_files, cwd=self.target, env={"PATH": os.defpath}
            ),
            b"data\n",
        )
        run_command("project", "create", self.source / "nested")
        os.unlink(self.source / "socket")
        os.rename(self.source / ("d" * 250), self.source / "moved")
        self.create_snapshot("nested")
        run_command("receive", self.target, *self.send("nested", "deep"))
        self.assertIn(b'nested" is another project', self.process.stderr)
        self.assertEqual(sorted(os.listdir(self.target)), ["moved", "nested"])
        self.assertEqual(os.listdir(self.target / "nested"), [])

    def test_incremental_backup_has_only_what_has_changed(self):
        os.makedirs(self.source / "old/inner")
        os.mkdir(self.source / "unchanged")
        for name in "old/inner/a", "b", "c", "d", "e", "unchanged/f", "unchanged/g":
            write_file(self.source / name, name.encode())
        self.back_up("1")
        os.mkdir(self.source / "new")
        os.rename(self.source / "old/inner", self.source / "new/inner")
        os.rmdir(self.source / "old")
        for source, target in ("b", "swap"), ("c", "b"), ("swap", "c"):
            os.rename(self.source / source, self.source / target)
        publish_file(self.source / "d", b"new")
        write_at(self.source / "e", 0, b"new")
        write_file(self.source / "new/tab\t", b"")
        (archive,) = self.back_up("2", "1")
        self.assertEqual(self.process.stderr, b"")
        with tarfile.open(archive) as contents:
            self.assertEqual(
                contents.getnames(),
                [".", "./d", "./e", "./new", "./new/inner", "./new/tab\t"],
            )
        self.assertEqual(
            run_command("snapshot", "diff", f"{self.source}/@1", "@2")
            .stdout.decode()
            .split("\n"),
            [
                *("M\t./", "R\tc\tb", "R\tb\tc", "M\td", "M\te", "+\tnew/"),
                *("R\told/inner/\tnew/inner/", "+\tnew/tab\\x09", "-\told/", ""),
            ],
        )
        # The data of a new link's file is not sent again, and its other name is found.
        os.link(self.source / "unchanged/f", self.source / "new/link")
        (archive,) = self.back_up("3", "2")
        with tarfile.open(archive) as contents:
            self.assertEqual(contents.getmember("./new/link").linkname, "./unchanged/f")
        write_at(self.source / "new/link", 0, b"changed")
        self.back_up("4", "3")
        self.assertIn(FULL_COMPARISON_NOTICE, self.process.stderr)
        for directory in self.source, self.target:
            snapshots = list_snapshots(directory)
            self.assertEqual([*snapshots], ["1", "2", "3", "4"])
            self.assertEqual(
                [name for name in snapshots if snapshots[name]["is_send_base"]], ["4"]
            )

    def test_tree_that_remove_tree_has_detached_is_removed(self):
        os.makedirs(self.source / "a/tree/inner")
        for name in "a/tree/inner/file", "a/tree/moved", "a/kept":
            write_file(self.source / name, name.encode())
        os.link(self.source / "a/kept", self.source / "a/tree/link")
        self.back_up("1")
        os.rename(self.source / "a/tree/moved", self.source / "moved")
        write_at(self.source / "a/tree/inner/file", 0, b"changed")
        run_command("remove-tree", self.source / "a/tree")
        self.back_up("2", "1")
        self.assertEqual(self.process.stderr, b"")

    def test_change_of_an_unlinked_file_needs_no_full_comparison(self):
        write_file(self.source / "log", b"old")
        self.back_up("1")
        with open(self.source / "log", "ab") as file:
            os.unlink(self.source / "log")
            file.write(b"new")
        self.back_up("2", "1")
        self.assertEqual(self.process.stderr, b"")

    def test_series_can_reuse_the_names_of_snapshots(self):
        archives = []
        for index, (name, base) in enumerate(
            [("a", None), ("b", "a"), ("a", "b"), ("b", "a")]
        ):
            write_file(self.source / str(index), b"data")
            if name in list_snapshots(self.source):
                run_command("snapshot", "delete", f"{self.source}@{name}")
            self.create_snapshot(name)
            (archive,) = self.send(name, base)
            archives.append(archive.rename(self.output / str(index)))
        run_command("receive", self.target, *archives[:3])
        run_command("receive", self.target, *archives)
        for path in ".", ".snapshots/a", ".snapshots/b":
            self.assertEqual(
                describe_tree(self.target / path), describe_tree(self.source / path)
            )

    def damage_sector(self, sector, repairs_offline):
        self.cluster.stop_nodes()
        run_test_program(
            "overwrite_sector", self.cluster.device, get_node_name(0), sector
        )
        if repairs_offline:
            run_command("fsck", self.cluster.device, "--repair", exit_code=1)
        for node_index in 0, 1:
            self.cluster.control_member("restart", node_index)

    def test_directory_whose_file_a_repair_has_dropped_is_removed(self):
        os.mkdir(self.source / "a")
        write_file(self.source / "a/file", b"data")
        self.back_up("1")
        self.damage_sector(
            get_inode_sector(self.source / "a/file"), repairs_offline=True
        )
        os.rmdir(self.source / "a")
        self.back_up("2", "1")

    def test_directory_whose_file_no_operation_names_is_removed(self):
        """A repair of release 0.4.0 dropped the file from the base too."""
        os.mkdir(self.source / "a")
        write_file(self.source / "a/file", b"data")
        (archive,) = self.back_up("1")
        base_id = read_trailer(archive)["snapshot_id"]
        archive.write_bytes(encode_archive([], b"rmdir 0 ./a\0", base_id=base_id))
        run_command("receive", self.target, archive)
        self.assertEqual(os.listdir(self.target), [])

    def test_change_of_a_file_in_a_rebuilt_directory_is_sent(self):
        os.mkdir(self.source / "a")
        write_file(self.source / "a/file", b"old")
        # The state of the directory.
        self.damage_sector(
            get_inode_sector(self.source / "a") + 1, repairs_offline=False
        )
        run_command("repair", self.source / "a")
        self.back_up("1")
        write_at(self.source / "a/file", 0, b"new")
        self.back_up("2", "1")
        # The damaged directory is still in lost+found.
        self.cluster.stop_nodes()
        run_command("fsck", self.cluster.device, "--repair", exit_code=1)

    def test_other_user_needs_the_permissions_of_ordinary_calls(self):
        os.makedirs(self.source / "read-only/moved")
        write_file(self.source / "read-only/file", b"1")
        os.mkdir(self.target)
        run_command("project", "create", self.target)
        subprocess.run(
            [
                "chown",
                "-R",
                f"{OTHER_USER_ID}:{OTHER_USER_ID}",
                self.source,
                self.target,
                self.output,
            ],
            check=True,
        )
        subprocess.run(["chmod", "-R", "a-w", self.source], check=True)
        os.chmod(self.cluster.directory, 0o711)
        for name, base in ("1", None), ("2", "1"):
            self.create_snapshot(name)
            run_command(
                "receive",
                self.target,
                *self.send(name, base, user=OTHER_USER_ID),
                user=OTHER_USER_ID,
            )
            self.assertEqual(describe_tree(self.target), describe_tree(self.source))
            if not base:
                os.rename(self.source / "read-only/moved", self.source / "moved")
                write_at(self.source / "read-only/file", 0, b"2")
        write_file(self.source / "secret", b"secret data")
        os.chmod(self.source / "secret", 0o600)
        self.create_snapshot("3")
        self.send("3", "2", user=OTHER_USER_ID, exit_code=1)
        self.assertIn(
            b'secret": cannot open it: Permission denied', self.process.stderr
        )
        self.assertNotIn(
            b"secret data", (self.output / "3.000001.tar.partial").read_bytes()
        )
        os.mkdir(self.source / "private", 0o700)
        self.create_snapshot("4")
        process = run_command(
            "snapshot",
            "diff",
            f"{self.source}@3",
            "@4",
            user=OTHER_USER_ID,
            exit_code=1,
        )
        self.assertRegex(process.stderr, b"private.*Permission denied")
        # Root's files become the caller's only on request.
        os.chown(*self.send("4", "2"), OTHER_USER_ID, -1)
        arguments = ["receive", self.target, self.output / "4.000001.tar"]
        self.assertIn(
            b"--no-owner",
            run_command(*arguments, user=OTHER_USER_ID, exit_code=1).stderr,
        )
        run_command(*arguments, "--no-owner", user=OTHER_USER_ID)
        self.assertEqual((self.target / "secret").read_bytes(), b"secret data")


class RandomChangesTest(BackupTestCase):
    def test_change_list_turns_each_snapshot_into_the_next(self):
        self.check_random_changes(creates_links=False)

    def test_hard_links_survive(self):
        self.check_random_changes(creates_links=True)

    def check_random_changes(self, creates_links):
        """BACKUP_SEED and BACKUP_ROUNDS select another run."""
        generator = random.Random(int(os.environ.get("BACKUP_SEED", "1")))
        os.mkdir(self.first / "outside")
        editors = [
            TreeEditor(mount / "source", mount / "outside", generator, creates_links)
            for mount in (self.first, self.second)
        ]
        editors[0].make_changes(60)
        self.back_up("0")
        trees = [describe_tree(self.source)]
        for number in range(1, int(os.environ.get("BACKUP_ROUNDS", "4")) + 1):
            editors[0].make_changes(15)
            self.create_snapshot(f"between-{number}")
            editors[1].make_changes(15)
            self.back_up(str(number), str(number - 1))
            if not creates_links:
                self.assertEqual(self.process.stderr, b"")
            trees.append(describe_tree(self.source))
            if generator.random() < 0.5:
                run_command("snapshot", "delete", f"{self.source}@between-{number}")
            other = generator.randrange(number)
            for old, new in (other, number), (number, other):
                changes = run_json_command(
                    "snapshot", "diff", f"{self.source}@{old}", f"@{new}"
                )
                old_tree, new_tree = (
                    remove_field(trees[index], "links") for index in (old, new)
                )
                self.assertEqual(apply_changes(changes, old_tree, new_tree), new_tree)
        lines = run_command(
            "snapshot", "diff", f"{self.source}@{old}", f"@{new}"
        ).stdout.split(b"\n")[:-1]
        paths = [unescape_path(line.split(b"\t")[-1]).rstrip(b"/") for line in lines]
        self.assertEqual(paths, list(map(get_change_path, changes)))


class RefusalTest(BackupTestCase):
    def create_files(self, count):
        os.makedirs(self.source / "a/b")
        for index in range(count):
            write_file(self.source / "a/b" / str(index), bytes([index]) * 20_000)

    def test_damaged_misordered_and_foreign_archives_change_nothing(self):
        self.create_files(6)
        full = self.back_up("full", None, "--split-size=64K")
        self.assertGreater(len(full), 2)
        self.assertLessEqual(max(path.stat().st_size for path in full), 64_000)
        for path in full:
            subprocess.run(["tar", "-tf", path], stdout=subprocess.DEVNULL, check=True)
        shutil.rmtree(self.source / "a")
        self.create_files(4)
        self.create_snapshot("next")
        parts = self.send("next", "full", "--split-size=64K")
        self.create_snapshot("last")
        last = self.send("last", "next")
        state = describe_tree(self.target), list_snapshots(self.target)

        self.assert_refused(parts[::-1], "it is part .* expected part 1")
        self.assert_refused(parts[:-1], "is incomplete: part .* must follow")
        self.assert_refused([parts[0], *parts], "expected part 2")
        self.assert_refused([parts[0], *full[1:]], "belongs to another backup")
        self.assert_refused([*last, *parts], "expected one whose base is")
        self.assert_refused(last, 'has not received its base "next"')
        self.assert_refused(parts, "has not received its base", self.second / "missing")
        self.assert_refused(
            full, "needs a new or empty directory", self.second / "source/a"
        )
        subprocess.run(
            ["tar", "-cf", self.output / "plain", "-C", self.source, "."], check=True
        )
        self.assert_refused([self.output / "plain"], "not from diskbound send")
        self.assert_refused([self.output], "not a regular file")
        intact = parts[-1].read_bytes()
        trailer_offset = len(intact) - TRAILER_SIZE - len(END_MARKER)
        operations_offset = read_trailer(parts[-1])["operations_offset"]
        for offset in (
            0,
            2000,
            9000,
            operations_offset,
            trailer_offset + 60,
            -2000,
            -1030,
            -1,
        ):
            damaged = bytearray(intact)
            damaged[offset] ^= 1
            parts[-1].write_bytes(damaged)
            self.assert_refused([*parts, *last], "damaged|another backup")
        for size in 0, 5000, len(intact) - 512:
            parts[-1].write_bytes(intact[:size])
            self.assert_refused(parts, "truncated")
        parts[-1].write_bytes(intact)
        run_command("receive", "--verify-only", self.target, *parts, *last)
        self.assertEqual(
            (describe_tree(self.target), list_snapshots(self.target)), state
        )
        self.assertFalse(os.path.exists(self.second / "missing"))

        results = run_json_command("receive", f"{self.target}/", *full, *parts, *last)
        self.assertEqual(
            [item["outcome"] for item in results],
            ["already received", "received", "received"],
        )
        self.assertEqual(describe_tree(self.target), describe_tree(self.source))
        write_at(self.target / "a/b/1", 0, b"local")
        self.create_snapshot("refused")
        process = run_command(
            "receive", self.target, *self.send("refused", "last"), exit_code=1
        )
        self.assertIn(b'a/b/1" has changed since the base "last"', process.stderr)
        self.assertEqual([*list_snapshots(self.target)], ["full", "next", "last"])
        process = run_command(
            "send", f"{self.source}@last", "--output", self.output / "full", exit_code=1
        )
        self.assertIn(b"is from another backup", process.stderr)

    def test_unusable_output_and_target_are_refused_at_once(self):
        self.create_snapshot("full")
        os.mkdir(self.output / "directory")
        os.mkfifo(self.output / "fifo")
        for prefix in "directory", "directory/", "fifo", "-":
            process = run_command(
                "send",
                f"{self.source}@full",
                "--output",
                prefix,
                cwd=self.output,
                exit_code=1,
            )
            self.assertIn(b"expected the start of a file's name", process.stderr)
        self.assertEqual(sorted(os.listdir(self.output)), ["directory", "fifo"])
        # Only the verification, which can take days, would find this damage.
        (archive,) = self.send("full")
        write_at(archive, 0, b"damage")
        for target, message in [
            (self.output / "new", b"not in a Diskbound mount"),
            (self.target / "new", b"No such file"),
        ]:
            self.assertIn(
                message, run_command("receive", target, archive, exit_code=1).stderr
            )

    def test_no_archive_writes_outside_its_target(self):
        os.mkdir(outside := self.first / "outside")
        write_file(outside / "file", b"intact")
        state = describe_tree(outside)
        link = make_member("./link", tarfile.SYMTYPE, "../outside")
        archive = self.output / "crafted"
        for members, operations in [
            ([make_member("../outside/new")], b""),
            ([make_member("./../outside/new")], b""),
            ([make_member(f"{outside}/new")], b""),
            ([make_member("./.snapshots", tarfile.DIRTYPE)], b""),
            ([link, make_member("./link/new")], b""),
            ([link, make_member("./link", tarfile.DIRTYPE)], b""),
            ([make_member("./hard", tarfile.LNKTYPE, "../outside/file")], b""),
            ([make_member("./hard", tarfile.LNKTYPE, f"{outside}/file")], b""),
            ([], b"unlink 0 ./../outside/file\0"),
            ([], b"attach 1 /outside\0"),
        ]:
            archive.write_bytes(encode_archive(members, operations))
            self.assert_refused([archive], "invalid|out of order")
            self.assertFalse(os.path.exists(self.target))
        # These are well-formed, and meet a symbolic link that an earlier backup has created.
        archive.write_bytes(encode_archive([link]))
        incremental = self.output / "incremental"
        for index, (members, operations) in enumerate(
            [
                (
                    [make_member("./link", tarfile.DIRTYPE), make_member("./link/new")],
                    b"",
                ),
                ([make_member("./hard", tarfile.LNKTYPE, "./link/file")], b""),
                ([], b"unlink 0 ./link/file\0"),
                ([], b"detach 1 ./link/file\0"),
                ([], b"attach 1 ./link/directory/new\0"),
            ]
        ):
            fields = {"base_id": 1, "snapshot_id": 2, "snapshot_name": "second"}
            incremental.write_bytes(encode_archive(members, operations, **fields))
            process = run_command(
                "receive", f"{self.target}{index}", archive, incremental, exit_code=1
            )
            self.assertRegex(process.stderr, b"symbolic links|Not a directory")
        self.assertEqual(describe_tree(outside), state)
        self.assertEqual(os.stat(outside / "file").st_nlink, 1)


class InterruptionTest(BackupTestCase):
    def test_send_continues_after_its_finished_parts(self):
        os.makedirs(self.source / "a/b")
        for index, size in enumerate([20_000] * 4 + [100_000, 1]):
            write_file(self.source / "a/b" / str(index), b"x" * size)
        os.link(self.source / "a/b/0", self.source / "z")
        os.chmod(self.source / "a", 0o750)
        self.create_snapshot("full")
        self.send("full", None, "--split-size=64K", exit_code=1)
        self.assertIn(b'"./a/b/4" needs an archive of', self.process.stderr)
        archives = self.send("full", None, "--split-size=200K", "--json")
        self.assertEqual(json.loads(self.process.stdout)["resumed_member_count"], 7)
        run_command("receive", self.target, *archives)
        self.assertEqual(describe_tree(self.target), describe_tree(self.source))
        # The operations take several parts.
        for index in range(400):
            os.mknod(self.source / f"{index:0250}")
        self.back_up("many", "full")
        subprocess.run(["find", self.source, "-name", "00*", "-delete"], check=True)
        archives = self.back_up("none", "many", "--split-size=64K")
        contents = [path.read_bytes() for path in archives]
        self.assertEqual(len(archives), 3)
        for path in archives[1:]:
            path.unlink()
        self.assertEqual(
            [
                path.read_bytes()
                for path in self.send("none", "many", "--split-size=64K")
            ],
            contents,
        )

    def test_send_continues_within_a_part(self):
        # A checkpoint follows each 256 MiB.
        with open(self.source / "a", "wb") as file:
            file.write(bytes(256 << 20))
        write_file(self.source / "b", b"data")
        os.chmod(self.source / "b", 0o600)
        self.create_snapshot("full")
        os.chown(self.output, OTHER_USER_ID, -1)
        os.chmod(self.cluster.directory, 0o711)
        self.send("full", user=OTHER_USER_ID, exit_code=1)
        (archive,) = self.send("full", None, "--json")
        self.assertEqual(json.loads(self.process.stdout)["resumed_member_count"], 2)
        with tarfile.open(archive) as contents:
            self.assertEqual(contents.getnames(), [".", "./a", "./b"])
        run_command("receive", "--verify-only", self.target, archive)

    def test_receive_continues_after_a_kill_at_any_step(self):
        os.mkdir(self.first / "outside")
        editor = TreeEditor(self.source, self.first / "outside", random.Random(2))
        editor.make_changes(80)
        self.back_up("0")
        for number, command_count in enumerate([3, 11], 1):
            editor.make_changes(30)
            self.create_snapshot(str(number))
            archives = self.send(str(number), str(number - 1))
            while not self.receive_with_command_limit(archives, command_count):
                command_count += 1 + command_count // 3
            self.assertEqual(
                describe_tree(self.first / "target"), describe_tree(self.source)
            )
        self.assertEqual([*list_snapshots(self.target)], ["0", "1", "2"])

    def test_receive_detects_removals_during_its_interruption(self):
        write_file(self.source / "file", b"data")
        self.create_snapshot("full")
        (archive,) = self.send("full")
        os.mkdir(self.target)
        run_command("project", "create", self.target)
        for path in self.target, self.output, archive:
            os.chown(path, OTHER_USER_ID, -1)
        os.chmod(self.cluster.directory, 0o711)
        # This user cannot set the owner of the file.
        run_command("receive", self.target, archive, user=OTHER_USER_ID, exit_code=1)
        (staging,) = self.target.iterdir()
        staging.rmdir()
        process = run_command("receive", self.target, archive, exit_code=1)
        self.assertIn(b"changed during the unfinished receive", process.stderr)
        self.assertNotIn("full", list_snapshots(self.target))

    def test_backup_survives_killed_nodes(self):
        os.mkdir(self.first / "outside")
        editor = TreeEditor(
            self.source, self.first / "outside", random.Random(4), False
        )
        editor.make_changes(40)
        # A receive deletes its marker snapshot. If node 0 were killed during that deletion, the
        # send would wait for its takeover, so the full backup is received after the restart.
        self.create_snapshot("0")
        full_archives = self.send("0")
        first_expected = describe_tree(self.source)
        editor.make_changes(30)
        expected = describe_tree(self.source)
        # The latest copies are in the allocation log of a node that has not been taken over.
        self.cluster.control_member("kill", 0)
        run_command("snapshot", "create", f"{self.second}/source@1")
        archives = self.send("1", "0")
        self.assertEqual(self.process.stderr, b"")
        self.cluster.control_member("restart", 0)
        run_command("receive", self.target, *full_archives)
        self.assertEqual(describe_tree(self.first / "target"), first_expected)

        def has_started():
            return any(
                name.startswith(".unfinished")
                for name in os.listdir(self.first / "target")
            )

        self.cluster.run_fault_command(1, "--latency", "20ms", "--kind", "caw")
        with start_process(
            BINARY, "receive", self.target, *archives, stderr=subprocess.DEVNULL
        ) as process:
            wait_until(has_started, "the staging directory exists")
            self.cluster.control_member("kill", 1)
            process.wait()
        self.cluster.end_faults()
        self.cluster.control_member("restart", 1)
        run_command("receive", self.first / "target", *archives)
        self.assertEqual(describe_tree(self.target), expected)
        self.assertEqual([*list_snapshots(self.target)], ["0", "1"])

    def receive_with_command_limit(self, archives, command_count):
        """Kills the receive once its node has sent that many CAWs. Returns whether it had ended."""
        self.cluster.run_fault_command(
            1, "--hold", "--kind", "caw", "--skip", command_count, "--count", 1
        )
        with start_process(
            BINARY, "receive", self.target, *archives, stdout=subprocess.DEVNULL
        ) as process:
            wait_until(
                lambda: process.poll() is not None or self.cluster.list_held_commands(),
                "a command is held",
            )
            process.kill()
            self.cluster.end_faults()
            self.assertIn(process.wait(), [0, -9])
            return process.returncode == 0


class ManualTest(BackupTestCase):
    def run_section(self, heading, mount_point, day, split_size="18T"):
        """Runs the first example under `heading` as if on the `day`th of a month."""
        section = MANUAL.read_text().split(f"\n## {heading}\n")[1]
        script = re.search(r"```sh\n(.*?)```", section, re.DOTALL)[1]
        script = script.replace("/mnt/imagery", str(mount_point)).replace(
            "/backup", str(self.output)
        )
        script = script.replace("$(date +%F)", f"2027-03-{day:02}")
        script = script.replace("18T", split_size)
        path = f"{os.path.dirname(BINARY)}:{os.environ['PATH']}"
        subprocess.run(
            ["bash", "-euc", script], env={**os.environ, "PATH": path}, check=True
        )

    def test_series_continues_after_a_failed_night(self):
        os.mkdir(tiles := self.first / "tiles")
        self.run_section("The first backup", self.second, 1)
        write_file(tiles / "large", bytes(100_000))
        with self.assertRaises(subprocess.CalledProcessError):
            self.run_section("Nightly backups", self.second, 2, split_size="64K")
        for path in self.output.glob("tiles-2027-03-02.*"):
            path.unlink()
        for day in 3, 4:
            self.run_section("Nightly backups", self.second, day)
        run_command("receive", self.target, *sorted(self.output.glob("tiles-*.tar")))
        self.assertEqual(describe_tree(self.target), describe_tree(tiles))
        snapshots = list_snapshots(tiles)
        self.assertEqual(
            [name for name in snapshots if snapshots[name]["is_send_base"]],
            ["2027-03-04"],
        )

    def test_week_of_backups_accidental_removal_and_new_volume(self):
        os.mkdir(tiles := self.first / "tiles")
        os.mkdir(self.first / "outside")
        editor = TreeEditor(tiles, self.first / "outside", random.Random(3))
        editor.make_changes(30)
        self.run_section("The first backup", self.second, 1)
        for day in range(2, 9):
            editor.make_changes(12)
            os.makedirs(tiles / f"14/{day}")
            publish_file(tiles / f"14/{day}/0.png", bytes([day]) * 32_000)
            if day == 6:
                expected = describe_tree(tiles / ".snapshots/2027-03-05/14")
                shutil.rmtree(tiles / "14")
                self.run_section("Reversing a removal", self.second, day)
                self.assertEqual(describe_tree(tiles / "14"), expected)
            self.run_section("Nightly backups", self.second, day)
        with start_cluster(1, 20, "--memory", "--size=8G") as cluster:
            self.run_section("Restoring onto a new volume", cluster.mount_points[0], 9)
            restored = cluster.mount_points[0] / "tiles"
            self.assertEqual(describe_tree(restored), describe_tree(tiles))
            self.assertEqual(len(list_snapshots(restored)), 8)
            self.assertEqual(
                describe_tree(restored / ".snapshots/2027-03-05/14"), expected
            )
            # The nightly backups continue from the restored volume.
            write_file(restored / "new", b"data")
            self.run_section("Nightly backups", cluster.mount_points[0], 9)
            cluster.stop_nodes()
            cluster.check_volume()
