"""O_TMPFILE and the client library, on real mounts."""

import concurrent.futures
import errno
import fcntl
import mmap
import os
import pathlib
import struct
import subprocess
import tempfile

from client import open_descriptor
from cluster_test_case import ClusterTestCase, get_error_name
from contents import write_all
from publish_workloads import diskbound, link_descriptor, open_publisher

File = diskbound.File
# From src/base/publish_protocol.h.
OPEN_CHANNEL_COMMAND = 0xDB70
COMMIT_COMMAND = 0x8800DB71
UNPRIVILEGED_UID = 65534


def get_error_names(errors):
    return [error and errno.errorcode[error.errno] for error in errors]


def store_through_mapping(descriptor):
    mapping = mmap.mmap(descriptor, 4)
    mapping[:1] = b"D"
    return mapping


class UnnamedFileTest(ClusterTestCase):
    def test_each_call_works_before_the_link(self):
        local, peer = self.start_nodes(lease_period=20)
        calls = {
            "read": (
                lambda file: self.assertEqual(os.pread(file, 9, 0), b"data"),
                b"data",
            ),
            "fstat": (
                lambda file: self.assertEqual(os.fstat(file).st_nlink, 0),
                b"data",
            ),
            "fsync": (os.fsync, b"data"),
            "fchmod": (lambda file: os.fchmod(file, 0o604), b"data"),
            "futimens": (lambda file: os.utime(file, (1, 2)), b"data"),
            "ftruncate": (lambda file: os.ftruncate(file, 2), b"da"),
            "fallocate": (lambda file: os.posix_fallocate(file, 0, 6), b"data\0\0"),
            "seek": (
                lambda file: self.assertEqual(os.lseek(file, 0, os.SEEK_HOLE), 4),
                b"data",
            ),
            "setxattr": (lambda file: os.setxattr(file, "user.a", b"b"), b"data"),
            "flock": (lambda file: fcntl.flock(file, fcntl.LOCK_EX), b"data"),
            "close_copy": (lambda file: os.close(os.dup(file)), b"data"),
            "reopen": (
                lambda file: pathlib.Path(f"/proc/self/fd/{file}").write_bytes(b"x"),
                b"x",
            ),
            "mmap": (store_through_mapping, b"Data"),
            "stream": (
                lambda file: write_all(file, bytes(70 << 20)),
                b"data" + bytes(70 << 20),
            ),
        }
        for name, (call, expected_data) in calls.items():
            with (
                self.subTest(name),
                open_descriptor(local, os.O_TMPFILE | os.O_RDWR) as file,
            ):
                write_all(file, b"data")
                inode_number = os.fstat(file).st_ino
                # A mapping lasts until after the link.
                result = call(file)
                link_descriptor(file, local / name)
                self.assertTrue((peer / name).read_bytes() == expected_data)
                self.assertEqual((peer / name).stat().st_ino, inode_number)
                self.assertEqual(os.fstat(file).st_nlink, 1)
                with open_descriptor(peer / name, os.O_RDONLY) as other:
                    error = get_error_name(
                        fcntl.flock, other, fcntl.LOCK_EX | fcntl.LOCK_NB
                    )
                self.assertEqual(error, "EAGAIN" if name == "flock" else None)
                del result
        self.assertEqual((peer / "fchmod").stat().st_mode & 0o777, 0o604)
        self.assertEqual((peer / "futimens").stat().st_mtime, 2)
        self.assertEqual(os.getxattr(peer / "setxattr", "user.a"), b"b")

    def test_failed_link_leaves_the_file_usable(self):
        local, peer = self.start_nodes(lease_period=20)
        (peer / "taken").write_bytes(b"old")
        with open_descriptor(local, os.O_TMPFILE | os.O_WRONLY | os.O_EXCL) as file:
            self.assertEqual(
                get_error_name(link_descriptor, file, local / "tile"), "ENOENT"
            )
        with open_descriptor(local, os.O_TMPFILE | os.O_WRONLY) as file:
            write_all(file, b"new")
            self.assertEqual(
                get_error_name(link_descriptor, file, local / "taken"), "EEXIST"
            )
            self.assertEqual(os.listdir(peer), ["taken"])
            link_descriptor(file, local / "tile")
            write_all(file, b"er")
        self.assertEqual((peer / "tile").read_bytes(), b"newer")


class ClientLibraryTest(ClusterTestCase):
    def setUp(self):
        self.local, self.peer = self.start_nodes(lease_period=20)

    def test_reports_the_outcome_of_each_file(self):
        (self.peer / "z/x").mkdir(parents=True)
        self.addCleanup(os.umask, os.umask(0o027))
        with open_publisher(self.local) as publisher:
            publisher.publish_file("kept", b"old")
            publisher.publish_file("replaced", bytearray(b"old"))
            self.assertRaises(FileExistsError, publisher.publish_file, "kept", b"new")
            self.assertEqual(publisher.publish_batch([]), [])
            files = [
                File(path, b"new") for path in ("z/x/y", "kept", "missing/y", "../y")
            ]
            errors = publisher.publish_batch(
                [*files, File("replaced", b"a\0b", replace=True)]
            )
        self.assertEqual(
            get_error_names(errors), [None, "EEXIST", "ENOENT", "EINVAL", None]
        )
        for path, data in {
            "z/x/y": b"new",
            "kept": b"old",
            "replaced": b"a\0b",
        }.items():
            self.assertEqual((self.peer / path).read_bytes(), data)
            self.assertEqual((self.peer / path).stat().st_mode & 0o777, 0o640)
        self.assertRaises(ValueError, publisher.publish_file, "closed", b"")

    def test_batches_at_the_limits_wait_for_memory(self):
        data = os.urandom(diskbound.MAX_DATA_SIZE // diskbound.MAX_FILE_COUNT)

        def publish(prefix):
            with open_publisher(self.local) as publisher:
                indexes = range(diskbound.MAX_FILE_COUNT)
                return publisher.publish_batch(
                    File(f"{prefix}{index}", data) for index in indexes
                )

        with concurrent.futures.ThreadPoolExecutor(5) as executor:
            results = list(executor.map(publish, ["tile", *["missing/"] * 4]))
        error_sets = [set(get_error_names(errors)) for errors in results]
        self.assertEqual(error_sets, [{None}, *[{"ENOENT"}] * 4])
        self.assertEqual(len(os.listdir(self.peer)), diskbound.MAX_FILE_COUNT)
        self.assertTrue(all(path.read_bytes() == data for path in self.peer.iterdir()))

    def test_refuses_a_bad_batch_as_a_whole(self):
        batches = [
            (
                "E2BIG",
                [
                    File(str(index), b"")
                    for index in range(diskbound.MAX_FILE_COUNT + 1)
                ],
            ),
            ("E2BIG", [File("a", b"a"), File("b", bytes(diskbound.MAX_DATA_SIZE))]),
            ("EINVAL", [File("a", b""), File("b", b""), File("b", b"")]),
            ("EINVAL", [File("a", b""), File("b/" * 2048, b"")]),
        ]
        with open_publisher(self.local) as publisher:
            for expected_error, files in batches:
                self.assertEqual(
                    get_error_name(publisher.publish_batch, files), expected_error
                )
            publisher.publish_file("valid", b"")
        self.assertEqual(os.listdir(self.peer), ["valid"])

    def test_node_refuses_malformed_requests(self):
        batch = struct.pack("6I", 26, 1, 1, 1, 0o644, 0) + b"ad"
        with open_descriptor(self.local, os.O_TMPFILE | os.O_WRONLY) as channel:

            def commit():
                return get_error_name(
                    fcntl.ioctl, channel, COMMIT_COMMAND, bytearray(2048)
                )

            self.assertEqual(commit(), "EINVAL")
            self.assertEqual(get_error_name(fcntl.ioctl, channel, 0xDB7F), "ENOTTY")
            fcntl.ioctl(channel, OPEN_CHANNEL_COMMAND)
            self.assertEqual(commit(), "EINVAL")
            self.assertEqual(
                get_error_name(os.pwrite, channel, b"\xff" * 8, 0), "E2BIG"
            )
            self.assertEqual(
                get_error_name(os.pwrite, channel, batch + b"x", 0), "EINVAL"
            )
            os.pwrite(channel, batch[:20], 0)
            self.assertEqual(
                get_error_name(os.pwrite, channel, batch[21:], 21), "EINVAL"
            )
            os.pwrite(channel, batch[:-1], 0)
            self.assertEqual(commit(), "EINVAL")
            self.assertEqual(os.listdir(self.peer), [])
            os.pwrite(channel, batch, 0)
            self.assertIsNone(commit())
        self.assertEqual((self.peer / "a").read_bytes(), b"d")

    def test_uses_the_credentials_of_each_call(self):
        if os.geteuid() != 0:
            self.skipTest("acting as another user requires root")
        (self.local / "shared").mkdir()
        (self.local / "shared").chmod(0o777)
        self.local.chmod(0o755)
        with open_publisher(self.local) as publisher:
            os.seteuid(UNPRIVILEGED_UID)
            try:
                errors = publisher.publish_batch(
                    [File("tile", b""), File("shared/tile", b"")]
                )
            finally:
                os.seteuid(0)
        self.assertEqual(get_error_names(errors), ["EACCES", None])
        self.assertEqual((self.peer / "shared/tile").stat().st_uid, UNPRIVILEGED_UID)

    def test_does_not_write_beneath_a_read_only_mount(self):
        if os.geteuid() != 0:
            self.skipTest("a bind mount requires root")
        protected = self.local / "read only"
        protected.mkdir()
        subprocess.run(
            ["mount", "--bind", "--read-only", protected, protected], check=True
        )
        try:
            self.assertEqual(get_error_name(open_publisher, protected), "EROFS")
            with open_publisher(self.local) as publisher:
                errors = publisher.publish_batch(
                    [File("read only/tile", b""), File("tile", b"")]
                )
        finally:
            subprocess.run(["umount", "--internal-only", protected], check=True)
        self.assertEqual(get_error_names(errors), ["EXDEV", None])

    def test_follows_mount_changes_after_the_open(self):
        if os.geteuid() != 0:
            self.skipTest("a bind mount requires root")
        protected = self.local / "late"
        protected.mkdir()
        files = [File("late/tile", b"")]
        with open_publisher(self.local) as publisher:
            subprocess.run(
                ["mount", "--bind", "--read-only", protected, protected], check=True
            )
            try:
                errors = publisher.publish_batch(files)
            finally:
                subprocess.run(["umount", "--internal-only", protected], check=True)
            errors += publisher.publish_batch(files)
        self.assertEqual(get_error_names(errors), ["EXDEV", None])

    def test_refuses_another_filesystem(self):
        with (
            tempfile.TemporaryDirectory() as directory,
            self.assertRaises(OSError) as raised,
        ):
            open_publisher(directory)
        self.assertEqual(raised.exception.errno, errno.EOPNOTSUPP)
