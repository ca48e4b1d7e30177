"""Runs the commands of the manual's section "A sector fails" while all nodes are under load."""

import contextlib
import fcntl
import json
import os
import pathlib
import re
import signal
import subprocess
import textwrap

from cluster import BINARY, run_diskbound, start_process, wait_until
from cluster_test_case import (
    ClusterTestCase,
    get_error_name,
    get_inode_sector,
    publish_file,
    select_sector,
    write_file,
)

MANUAL_PATH = pathlib.Path(__file__).parents[2] / "docs/manual/operations.md"
# Tiles, scenes and scratch files, all verified. LOAD_OPTIONS can raise the rates to the lab's.
LOAD_OPTIONS = os.environ.get(
    "LOAD_OPTIONS",
    "--rate 100 --scratch-rate 10 --ingest-rate 8M --scene-size 4M --threads 2",
).split()
TILE_NAMES = [f"{index}.png" for index in range(100)]


def read_runbook_scripts():
    section = MANUAL_PATH.read_text().split("## A sector fails\n")[1].split("\n## ")[0]
    return [
        textwrap.dedent(text)
        for text in re.findall(r"```sh\n(.*?) *```", section, re.DOTALL)
    ]


class RunbookTest(ClusterTestCase):
    def setUp(self):
        self.mounts = self.start_nodes(3, lease_period=20, options=["--memory"])
        self.backup = self.cluster.directory / "backup"

    def fail_sector(self, sector):
        self.cluster.run_fault_command(None, "--fail", *select_sector(sector))

    def run_script(self, script, damaged_path="", exit_code=0):
        for example, actual in [
            ("diskbound ", f"{BINARY} "),
            ("/backup", self.backup),
            ("/dev/mapper/mpatha", self.cluster.device),
            ("/mnt/imagery", self.mounts[1]),
        ]:
            script = script.replace(example, str(actual))
        process = subprocess.run(
            ["sh", "-ec", script],
            env={**os.environ, "DAMAGED": damaged_path},
            capture_output=True,
            text=True,
            check=False,
        )
        self.assertEqual(
            process.returncode, exit_code, script + process.stdout + process.stderr
        )
        return process.stdout

    @contextlib.contextmanager
    def run_load(self):
        """Repeats a verified benchmark on all nodes until the block ends. It must meet no error."""
        stop_path = self.cluster.directory / "stop"
        loop = 'stop=$1; shift; until [ -e "$stop" ]; do "$@" || exit; done'
        command = [
            BINARY,
            "bench",
            "publish",
            "--quiet",
            "--duration",
            "4s",
            *LOAD_OPTIONS,
        ]
        names = set(os.listdir(self.mounts[0]))
        with start_process(
            "sh", "-c", loop, "sh", stop_path, *command, *self.mounts
        ) as process:
            try:
                wait_until(
                    lambda: set(os.listdir(self.mounts[0])) - names,
                    "the load has started",
                )
                yield
            finally:
                stop_path.touch()
                process.wait()
        self.assertEqual(process.returncode, 0)

    def test_steps_restore_every_file_without_an_unmount(self):
        scrub, repair, restore, clean_up, _ = read_runbook_scripts()
        local = self.mounts[0]
        directories = ["bad_tile", "bad_inode", "bad_state", "bad_bucket"]
        for root in (local, self.backup):
            for directory in directories:
                (root / directory).mkdir(parents=True)
                for name in TILE_NAMES:
                    publish_file(
                        root / directory / name, f"{directory}/{name}".encode() * 1000
                    )
        sectors_by_path = {
            "/bad_tile/7.png": get_inode_sector(local / "bad_tile/7.png"),
            "/bad_inode": get_inode_sector(local / "bad_inode"),
            "/bad_state": get_inode_sector(local / "bad_state") + 1,
            "/bad_bucket": get_inode_sector(local / "bad_bucket") + 2,
        }
        with self.run_load():
            for sector in sectors_by_path.values():
                self.fail_sector(sector)
            output = self.run_script(scrub, exit_code=4)
            found = re.findall(
                r'^\w+: "?(/[^":]*).* sector (\d+)', output, re.MULTILINE
            )
            self.assertEqual(
                {path: int(sector) for path, sector in found}, sectors_by_path
            )
            for path in sectors_by_path:
                self.run_script(repair, path)
                self.run_script(restore, path)
            self.assertEqual(
                self.run_script(scrub).count("isolated: "), len(sectors_by_path)
            )
            for directory in directories:
                for mount in self.mounts:
                    paths = [self.backup / directory, mount / directory]
                    subprocess.run(
                        ["diff", "--recursive", "--brief", *paths], check=True
                    )
                    self.assertEqual(*(path.stat().st_mode for path in paths))
            self.cluster.end_faults()
            self.run_script(clean_up)
        self.assertEqual(os.listdir(local / "lost+found"), [])

    def test_restore_keeps_files_that_are_readable_again(self):
        scrub, repair, restore, *_ = read_runbook_scripts()
        self.backup.mkdir()
        for root, version in ((self.backup, "old"), (self.mounts[0], "new")):
            publish_file(root / "file", version.encode())
            (root / "link").symlink_to(version)
        for name in ("file", "link"):
            self.fail_sector((self.mounts[0] / name).lstat().st_ino * 8)
        self.assertEqual(self.run_script(scrub, exit_code=4).count("dangling_entry"), 2)
        self.cluster.end_faults()
        for path in ("/file", "/link"):
            self.run_script(repair, path)
            self.run_script(restore, path)
        self.assertEqual((self.mounts[2] / "file").read_bytes(), b"new")
        self.assertEqual(os.readlink(self.mounts[2] / "link"), "new")

    def test_restore_keeps_a_file_whose_read_fails_without_damage(self):
        _, _, restore, *_ = read_runbook_scripts()
        self.backup.mkdir()
        publish_file(self.backup / "file", b"old")
        path = self.mounts[1] / "file"
        publish_file(path, b"new")
        with path.open("rb") as file:
            # The lease fails a non-blocking open with EAGAIN. SIGURG is ignored by default.
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            self.run_script(restore, "/file")
        self.assertEqual(path.read_bytes(), b"new")

    def test_restore_completes_an_interrupted_copy(self):
        _, _, restore, *_ = read_runbook_scripts()
        data = os.urandom(8192)
        self.backup.mkdir()
        publish_file(self.backup / "file", data)
        self.run_script(f"(ulimit -c 0; ulimit -f 1; {restore}) || true", "/file")
        self.run_script(restore, "/file")
        self.assertEqual((self.mounts[2] / "file").read_bytes(), data)
        self.assertEqual(os.listdir(self.mounts[2]), ["file"])

    def test_restore_completes_an_interrupted_directory_copy(self):
        _, _, restore, *_ = read_runbook_scripts()
        data = os.urandom(8192)
        (self.backup / "tiles/7").mkdir(parents=True)
        publish_file(self.backup / "tiles/7/file", data)
        (self.mounts[0] / "tiles").mkdir()
        self.run_script(f"ulimit -c 0; ulimit -f 1; ! ({restore})", "/tiles")
        self.run_script(restore, "/tiles")
        self.assertEqual((self.mounts[2] / "tiles/7/file").read_bytes(), data)

    def test_restore_of_a_directory_adds_only_missing_entries(self):
        _, _, restore, *_ = read_runbook_scripts()
        source, target = self.backup / "tiles", self.mounts[0] / "tiles"
        for directory, version in ((source, "old"), (target, "new")):
            directory.mkdir(parents=True)
            publish_file(directory / "file", version.encode())
            (directory / "symlink").symlink_to(version)
        for name in ("replaced_link", "missing", "missing_link"):
            os.link(source / "file", source / name)
        os.setxattr(source / "file", "user.version", b"old")
        publish_file(target / "replaced_link", b"newer")
        self.run_script(restore, "/tiles")
        self.assertEqual((target / "file").read_bytes(), b"new")
        self.assertEqual((target / "replaced_link").read_bytes(), b"newer")
        self.assertEqual(os.readlink(target / "symlink"), "new")
        self.assertEqual((target / "missing").read_bytes(), b"old")
        self.assertEqual(os.getxattr(target / "missing", "user.version"), b"old")
        self.assertTrue((target / "missing").samefile(target / "missing_link"))

    def test_restore_replaces_unreadable_data_and_link_targets(self):
        scrub, repair, restore, *_ = read_runbook_scripts()
        self.backup.mkdir()
        for root in (self.backup, self.mounts[0]):
            publish_file(root / "file", b"data")
            (root / "link").symlink_to("absent")
        # A new pool is consumed in order, and a link's target is allocated before its inode.
        self.fail_sector(get_inode_sector(self.mounts[0] / "file") + 8)
        self.fail_sector((self.mounts[0] / "link").lstat().st_ino * 8 - 8)
        self.assertEqual(self.run_script(scrub, exit_code=4).count("bad_checksum"), 2)
        for path in ("/file", "/link"):
            self.run_script(repair, path)
            self.run_script(restore, path)
        self.run_script(scrub)
        self.assertEqual((self.mounts[2] / "file").read_bytes(), b"data")
        self.assertEqual(os.readlink(self.mounts[2] / "link"), "absent")

    def test_root_replaces_and_removes_files_with_an_unreadable_inode(self):
        local, peer, _ = self.mounts
        sectors = []
        for name in ("replaced", "removed"):
            write_file(local / name, name.encode())
            sectors.append(get_inode_sector(local / name))
            self.fail_sector(sectors[-1])
        self.assert_fails_with_eio(os.stat, peer / "removed")
        self.assert_fails_with_eio(os.rename, peer / "removed", peer / "moved")
        log = (self.cluster.directory / "log/node-1.log").read_text()
        self.assertIn(f'"/": entry "removed": damage at sector {sectors[1]} ', log)
        publish_file(peer / "replaced", b"new")
        os.unlink(peer / "removed")
        self.assertEqual((local / "replaced").read_bytes(), b"new")
        self.assertEqual(sorted(os.listdir(local)), ["lost+found", "replaced"])
        isolated = [local / f"lost+found/damaged-{sector // 8}" for sector in sectors]
        self.assert_fails_with_eio(os.unlink, isolated[0])
        self.cluster.end_faults()
        self.assertEqual(
            [path.read_bytes() for path in isolated], [b"replaced", b"removed"]
        )

    def test_log_and_scrub_name_the_sector_and_the_path_of_unreadable_data(self):
        local, peer, _ = self.mounts
        write_file(local / "tile", bytes(range(256)) * 256)
        # The data of a node's first file follows its inode.
        sector = get_inode_sector(local / "tile") + 77
        self.fail_sector(sector)
        self.assert_fails_with_eio((peer / "tile").read_bytes)
        log = (self.cluster.directory / "log/node-1.log").read_text()
        self.assertIn(f'/tile": damage at sector {sector} ', log)
        report = json.loads(
            run_diskbound("scrub", self.cluster.device, "--json", exit_code=4)
        )
        self.assertEqual(report["problems"][0]["path"], "/tile")
        self.assertIn(f"sector {sector}", report["problems"][0]["description"])

    def test_repair_refuses_paths_outside_a_volume(self):
        for path in (
            self.mounts[0],
            self.mounts[0] / "absent",
            f"{self.mounts[0]}/..",
            "",
        ):
            run_diskbound("repair", path, exit_code=1)


class NestedMountTest(ClusterTestCase):
    def test_lookup_that_times_out_detaches_no_mount(self):
        (local,) = self.start_nodes(1, lease_period=20, options=["-o", "io_timeout=1s"])
        nested = local / "parent/nested"
        nested.mkdir(parents=True)
        (local / "other").mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", nested], check=True)
        try:
            write_file(nested / "file", b"nested")
            self.cluster.run_fault_command(None, "--stall")
            wait_until(
                lambda: get_error_name(os.stat, nested / "file"), "the lookup fails"
            )
            self.assertEqual(get_error_name(os.stat, local / "other"), "ETIMEDOUT")
            self.cluster.end_faults()
            self.assertEqual((nested / "file").read_bytes(), b"nested")
        finally:
            self.cluster.end_faults()
            subprocess.run(["umount", nested], check=False)
