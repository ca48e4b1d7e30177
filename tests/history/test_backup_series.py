"""Random series of backups with unusual names, interruptions, damage and two receiving nodes.

After each exit code 0, the result must be right. BACKUP_SEED and BACKUP_ROUNDS select another run.
"""

import contextlib
import os
import random
import stat
import subprocess
import tarfile

from backups import TreeEditor, describe_tree, is_directory, write_at
from cluster import BINARY, SOURCE_DIRECTORY, start_process, wait_until
from cluster_test_case import write_file
from test_backup import BackupTestCase, encode_acl, list_snapshots
from trees import UNUSUAL_NAMES, run_command

# Release 0.4.0 has sent these with --split-size=64K. See create_release_tree.
RELEASE_ARCHIVES = SOURCE_DIRECTORY.parent / "format/backups-0.4.0.tar.xz"
LONG_NAMES = (
    b"Z\xfcrich" + b"n" * 120,
    b"Z\xfcrich" + b"n" * 121,
    "tag\U000e0041".encode() + b"t" * 100,
    b".diskbound-restore-0123456789abcdef",
)


class UnusualTreeEditor(TreeEditor):
    """Also creates holes, ACLs, FIFOs and other owners."""

    NAMES = (b"0", b"1", *LONG_NAMES, *(name[:200] for name in UNUSUAL_NAMES))

    def create_file(self):
        path = self.choose_name()
        kind = self.random.choice(["small", "large", "sparse", "sparse", "fifo"])
        if kind == "fifo":
            os.mknod(path, stat.S_IFIFO | 0o640)
            return
        data = self.random.randbytes(20_000 if kind == "large" else 50)
        write_at(path + b".tmp", 1 << 20 if kind == "sparse" else 0, data)
        os.rename(path + b".tmp", path)

    def change_attributes(self):
        path = self.random.choice([self.choose_file(), self.choose_entry(is_directory)])
        kind = self.random.choice(["acl", "mask", "owner", "other"])
        if kind == "acl":
            name = (
                self.random.choice(["access", "default"])
                if os.path.isdir(path)
                else "access"
            )
            os.setxattr(
                path, f"system.posix_acl_{name}", encode_acl(self.random.randrange(9))
            )
        elif kind == "mask":
            os.chmod(path, self.random.randrange(0o10000))
        elif kind == "owner":
            os.chown(path, self.random.randrange(3), self.random.randrange(3))
        else:
            super().change_attributes()


class RandomSeriesTest(BackupTestCase):
    def test_first_series(self):
        self.check_series(seed=1)

    def test_second_series(self):
        self.check_series(seed=2)

    def check_series(self, seed):
        self.random = random.Random(int(os.environ.get("BACKUP_SEED", "0")) * 2 + seed)
        os.mkdir(self.first / "outside")
        editor = UnusualTreeEditor(self.source, self.first / "outside", self.random)
        names = [
            str(number) for number in range(int(os.environ.get("BACKUP_ROUNDS", "3")))
        ]
        for name, base in zip(names, [None, *names], strict=False):
            editor.make_changes(30 if base else 60)
            self.create_snapshot(name)
            self.receive_with_faults(self.send_with_faults(name, base))
            expected = describe_tree(self.source)
            for path in "target", f"target/.snapshots/{name}":
                self.assertEqual(describe_tree(self.first / path), expected)
        self.assertEqual([*list_snapshots(self.target)], names)

    def send_with_faults(self, name, base):
        """Returns two complete sets of parts, which have different splits."""
        parts = self.send(name, base, "--split-size=64K")
        for part in self.random.sample(parts, min(2, len(parts))):
            if self.random.random() < 0.5:
                part.unlink()
            else:
                write_at(part, self.random.randrange(1000), b"damage")
        parts = self.send(
            name, base, f"--split-size={self.random.choice([64, 100, 5000])}K"
        )
        other_prefix = self.output / f"other-{name}"
        arguments = ["-i", f"@{base}"] if base else []
        run_command(
            "send", f"{self.source}@{name}", "--output", other_prefix, *arguments
        )
        return parts, sorted(self.output.glob(f"{other_prefix.name}.*"))

    def receive_with_faults(self, splits):
        """Repeats the receive until one exits with 0. Each is paused later than the previous one."""
        command_count = self.random.randrange(1, 20)
        while not self.run_paused_receive(splits, command_count):
            command_count += self.random.randrange(1, 2 * command_count + 10)

    def run_paused_receive(self, splits, command_count):
        """Holds a CAW of the receive's node. Returns whether a receive has exited with 0."""
        node_index = self.random.randrange(2)
        has_competitor, is_killed = (
            self.random.random() < limit for limit in (0.5, 0.8)
        )
        archives = [self.random.choice(splits) for _ in range(2)]
        self.cluster.run_fault_command(
            node_index, "--hold", "--kind", "caw", "--skip", command_count, "--count", 1
        )
        with contextlib.ExitStack() as stack:
            processes = [
                stack.enter_context(self.start_receive(node_index, archives[0]))
            ]
            wait_until(
                lambda: (
                    processes[0].poll() is not None or self.cluster.list_held_commands()
                ),
                "a command is held",
            )
            if has_competitor:
                processes.append(
                    stack.enter_context(self.start_receive(1 - node_index, archives[1]))
                )
            if is_killed:
                processes[0].kill()
            self.cluster.end_faults()
            results = [
                (process.communicate()[1], process.returncode) for process in processes
            ]
        for errors, exit_code in results:
            # Only a competitor may fail a receive.
            self.assertIn(exit_code, [0, -9, *([1] if has_competitor else [])], errors)
        return any(exit_code == 0 for _, exit_code in results) and not has_competitor

    def start_receive(self, node_index, archives):
        target = (self.first, self.second)[node_index] / "target"
        options = {
            "stdout": subprocess.DEVNULL,
            "stderr": subprocess.PIPE,
            "errors": "replace",
        }
        return start_process(BINARY, "receive", target, *archives, **options)


class ResultCheckTest(BackupTestCase):
    def test_each_change_during_the_interruption_is_detected(self):
        for name in "kept", "renamed", "rewritten":
            write_file(self.source / name, b"old")
        full = self.back_up("full")
        os.rename(self.source / "renamed", self.source / "new-name")
        write_file(self.source / "rewritten", b"new")
        os.link(self.source / "rewritten", self.source / "second-link")
        self.create_snapshot("next")
        archives = self.send("next", "full")
        changes = {
            "mode": lambda target: os.chmod(target / "kept", 0o600),
            "attribute": lambda target: os.setxattr(target / "new-name", "user.a", b""),
            "removal": lambda target: os.unlink(target / "kept"),
            "removal of a renamed file": lambda target: os.unlink(target / "new-name"),
            "addition": lambda target: write_file(target / "extra", b""),
            "rename": lambda target: os.rename(target / "kept", target / "moved"),
            "none": lambda target: None,
        }
        for index, (description, change) in enumerate(changes.items()):
            with self.subTest(description):
                target = self.first / f"target-{index}"
                run_command("receive", target, *full)
                self.interrupt_extraction(target, archives)
                change(target)
                run_command(
                    "receive", target, *archives, exit_code=int(description != "none")
                )
                self.assertEqual(
                    "next" in list_snapshots(target), description == "none"
                )

    def interrupt_extraction(self, target, archives):
        """Makes the receive fail at a member, after its operations."""
        subprocess.run(["chattr", "+i", target / "rewritten"], check=True)
        run_command("receive", target, *archives, exit_code=1)
        subprocess.run(["chattr", "-i", target / "rewritten"], check=True)
        self.assertTrue(os.path.exists(target / "new-name"))

    def test_received_snapshot_is_compared_with_its_backup(self):
        write_file(self.source / "file", b"data")
        archives = self.back_up("full")
        run_command("receive", self.target, *archives)
        os.chmod(self.target, 0o700)
        process = run_command("receive", self.target, *archives, exit_code=1)
        self.assertIn(b"has changed since", process.stderr)
        os.chown(self.source / "file", 1, 1)
        self.create_snapshot("owned")
        archives = self.send("owned")
        run_command("receive", "--no-owner", self.second / "other", *archives)
        process = run_command("receive", self.second / "other", *archives, exit_code=1)
        self.assertIn(b"differs from its backup", process.stderr)

    def test_nested_project_is_moved_but_never_changed(self):
        os.makedirs(self.source / "a/nested")
        run_command("project", "create", self.source / "a/nested")
        self.back_up("1")
        run_command("project", "create", self.target / "a/nested")
        write_file(self.target / "a/nested/file", b"data")
        expected = describe_tree(self.target / "a/nested")
        os.rename(self.source / "a", self.source / "b")
        os.chmod(self.source / "b/nested", 0o700)
        self.create_snapshot("2")
        run_command("receive", self.target, *self.send("2", "1"))
        self.assertEqual(describe_tree(self.target / "b/nested"), expected)

        state = describe_tree(self.target)
        run_command("project", "delete", self.source / "b/nested")
        write_file(self.source / "b/nested/other", b"data")
        os.rename(self.source / "b", self.source / "c")
        self.create_snapshot("filled")
        os.unlink(self.source / "c/nested/other")
        os.rmdir(self.source / "c/nested")
        self.create_snapshot("removed")
        for name in "filled", "removed":
            process = run_command(
                "receive", self.target, *self.send(name, "2"), exit_code=1
            )
            self.assertIn(b'b/nested" is another project', process.stderr)
            self.assertEqual(describe_tree(self.target), state)


def create_release_tree(root, number):
    """Makes the changes that precede the backup `number` of RELEASE_ARCHIVES."""
    directory = os.path.join(os.fsencode(root), *[b"d" * 90] * 3)
    os.makedirs(directory, exist_ok=True)
    for parent in os.fsencode(root), directory:
        for name in LONG_NAMES:
            write_at(os.path.join(parent, name), (number + 1) << 20, name * 60)
    for parent, directories, names in os.walk(root):
        for name in [".", *directories, *names]:
            os.chmod(os.path.join(parent, name), 0o750)
            os.utime(os.path.join(parent, name), ns=(number, number))


class ReleaseTest(BackupTestCase):
    def test_archives_with_shortened_sparse_names_are_received_whole(self):
        with tarfile.open(RELEASE_ARCHIVES) as archives:
            for member in archives:
                write_file(
                    self.output / member.name, archives.extractfile(member).read()
                )
        run_command("receive", self.target, *sorted(self.output.iterdir()))
        for number in range(2):
            create_release_tree(self.source, number)
            self.assertEqual(
                describe_tree(self.target / f".snapshots/{number}"),
                describe_tree(self.source),
            )
