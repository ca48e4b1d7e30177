"""`diskbound scan` on real mounts."""

import base64
import fcntl
import json
import os
import stat
import struct
import subprocess
import time

from client import open_descriptor
from cluster_test_case import (
    ClusterTestCase,
    get_inode_sector,
    publish_file,
    select_sector,
    write_file,
)
from trees import OTHER_USER_ID, UNUSUAL_NAMES, list_paths, run_command, unescape_path

# src/base/bulk_protocol.h
BUFFER_SIZE = 16376
LIST_COMMAND = 3 << 30 | BUFFER_SIZE << 16 | 0xDB60
ENTRY_STATUS = struct.Struct("=4Q3q5I2H")


def scan_paths(*arguments, **options):
    output = run_command("scan", "--print0", *arguments, **options).stdout
    return sorted(output.split(b"\0")[:-1])


def get_json_path(item):
    if "path_base64" in item:
        return base64.b64decode(item["path_base64"])
    return item["path"].encode()


def request_entries(descriptor, first_index):
    """Returns the size and the errno value of each entry, by name."""
    buffer = bytearray(struct.pack("=QQ", first_index, 100).ljust(BUFFER_SIZE, b"\0"))
    reply = buffer[8 : fcntl.ioctl(descriptor, LIST_COMMAND, buffer)]
    entries = {}
    while reply:
        _, _, size, *_, error, name_size = ENTRY_STATUS.unpack_from(reply)
        reply = reply[ENTRY_STATUS.size :]
        entries[reply[:name_size].decode()] = (size, error)
        reply = reply[name_size:]
    return entries


class ScanTest(ClusterTestCase):
    def start_nodes(self):
        return super().start_nodes(lease_period=20)

    def test_every_format_has_each_file_and_its_attributes(self):
        writer, reader = self.start_nodes()
        directory = os.fsencode(writer / "a/b")
        os.makedirs(directory)
        for index, name in enumerate(UNUSUAL_NAMES):
            write_file(os.path.join(directory, name), b"x" * index)
        # Long names take several replies per batch.
        for index in range(300):
            os.mknod(writer / "a" / f"{index:0{1 + index // 2}}")
        os.symlink("/etc", writer / "link")
        os.mkfifo(writer / "fifo")
        os.chown(writer / "fifo", 7, 8)
        with open_descriptor(
            writer / "unsynced", os.O_WRONLY | os.O_CREAT
        ) as descriptor:
            os.write(descriptor, b"data")
            items = json.loads(run_command("scan", "--json", f"{reader}//").stdout)
        statuses = {path: os.lstat(path) for path in list_paths(reader)}
        expected = sorted(
            path for path in statuses if not stat.S_ISDIR(statuses[path].st_mode)
        )
        self.assertEqual(sorted(map(get_json_path, items)), expected)
        for item in items:
            status = statuses[get_json_path(item)]
            self.assertEqual(item["mode"], stat.S_IMODE(status.st_mode))
            self.assertEqual(
                item["type"], stat.filemode(status.st_mode)[0].replace("-", "f")
            )
            self.assertEqual(item["allocated_bytes"], status.st_blocks * 512)
            self.assertEqual(item["size_bytes"], status.st_size)
            self.assertEqual(
                (item["inode"], item["link_count"]), (status.st_ino, status.st_nlink)
            )
            for key in "uid", "gid", "atime_ns", "mtime_ns", "ctime_ns":
                self.assertEqual(item[key], getattr(status, f"st_{key}"))
        self.assertEqual(scan_paths(reader), expected)
        lines = run_command("scan", reader).stdout.decode().split("\n")[:-1]
        paths = [unescape_path(line.split("\t")[6].encode()) for line in lines]
        self.assertEqual(sorted(paths), expected)

    def test_age_and_summary(self):
        writer, reader = self.start_nodes()
        os.makedirs(writer / "a/b/c")
        os.mkdir(writer / "empty")
        for path, size in ("top", 1), ("a/old", 20), ("a/b/c/new", 300):
            write_file(writer / path, b"x" * size)
        os.link(writer / "a/old", writer / "a/b/old")
        os.utime(writer / "a/old", (0, time.time() - 3 * 86400))
        self.assertEqual(
            scan_paths(".", "--older-than=2d", cwd=reader), [b"./a/b/old", b"./a/old"]
        )
        self.assertEqual(
            run_command("scan", reader, "--older-than=4d", "--json").stdout, b"[]\n"
        )
        self.assertEqual(
            run_command("scan", ".", "--summarize", 2, cwd=reader).stdout,
            b"3\t321\t12288\t.\n2\t320\t8192\t./a\n2\t320\t8192\t./a/b\n0\t0\t0\t./empty\n",
        )
        output = run_command(
            "scan", "a", "--summarize=0", "--older-than=2d", "--json", cwd=reader
        )
        self.assertEqual(
            json.loads(output.stdout),
            [{"path": "a", "file_count": 1, "size_bytes": 20, "allocated_bytes": 4096}],
        )

    def test_permissions_and_other_mounts(self):
        writer, reader = self.start_nodes()
        for mode in 0o755, 0o711, 0o744:
            os.mkdir(writer / f"{mode:o}")
            write_file(writer / f"{mode:o}/file", b"")
            os.chmod(writer / f"{mode:o}", mode)
        os.mkdir(writer / "mount")
        write_file(writer / "mount/hidden", b"")
        subprocess.run(
            ["mount", "--bind", reader / "755", reader / "mount"], check=True
        )
        try:
            process = run_command(
                "scan", "--print0", ".", exit_code=1, user=OTHER_USER_ID, cwd=reader
            )
        finally:
            subprocess.run(["umount", reader / "mount"], check=True)
        self.assertEqual(process.stdout, b"./755/file\0")
        self.assertIn(b"./711: cannot open it: Permission denied", process.stderr)
        self.assertIn(b"./744: cannot list it: Permission denied", process.stderr)
        self.assertIn(
            b"not on a Diskbound mount", run_command("scan", "/", exit_code=1).stderr
        )
        with open("/dev/full", "wb") as output:
            run_command("scan", reader, exit_code=1, stdout=output)

    def test_name_that_is_replaced_after_the_listing_is_not_omitted(self):
        writer, reader = self.start_nodes()
        for name in "replaced", "removed":
            write_file(writer / name, b"1")
        with open_descriptor(reader, os.O_RDONLY) as descriptor:
            self.assertEqual(request_entries(descriptor, 2), {})
            publish_file(writer / "replaced", b"22")
            os.unlink(writer / "removed")
            self.assertEqual(
                request_entries(descriptor, 0), {"replaced": (2, 0), "removed": (0, 2)}
            )
            self.assertRaises(OSError, request_entries, descriptor, 2**64 - 1)

    def test_unreadable_inode_is_reported(self):
        writer, reader = self.start_nodes()
        for name in "damaged", "intact":
            write_file(writer / name, b"")
        sector = get_inode_sector(writer / "damaged")
        self.cluster.run_fault_command(
            1, "--fail", "--kind", "read", *select_sector(sector)
        )
        process = run_command("scan", "--print0", ".", exit_code=1, cwd=reader)
        self.assertEqual(process.stdout, b"./intact\0")
        self.assertIn(
            b"./damaged: cannot read its attributes: Input/output", process.stderr
        )
