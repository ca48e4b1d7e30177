"""Damages and repairs records between the snapshots of a series of backups. See README.md."""

import copy as copy_module
import errno
import glob
import os
import shutil
import stat
import time

from backup_scenario import BackupScenario
from dense_tree import DenseTree, describe_readable_tree
from harness import PromiseViolation, expect_equal, expect_true
from lun_file import SECTOR_SIZE, SECTORS_PER_BLOCK, LunFile
from random_tree import list_paths

# RecordType of src/format/record.h: inodes, directory states and buckets.
TREE_RECORD_TYPES = (13, 14, 15, 32, 33)
# Of the contents of files, and of the targets of symbolic links.
TEXT_BYTES = b"\0abcdef0123456789 ./-tmp"


def list_record_sectors(descriptor, first_sector, excluded_block):
    data = os.pread(descriptor, os.fstat(descriptor).st_size, 0)
    types = data[40::SECTOR_SIZE]
    return [
        sector
        for sector in range(first_sector, len(types))
        if types[sector] in TREE_RECORD_TYPES and sector // SECTORS_PER_BLOCK != excluded_block
    ]


def list_other_sectors(descriptor, first_sector):
    """Returns the starts of blocks such as tree nodes, attributes and retention lists."""
    data = os.pread(descriptor, os.fstat(descriptor).st_size, 0)
    return [
        sector
        for sector in range(first_sector, len(data) // SECTOR_SIZE, SECTORS_PER_BLOCK)
        if (start := data[sector * SECTOR_SIZE : sector * SECTOR_SIZE + 48])
        and start.strip(TEXT_BYTES)
        and start[40] not in TREE_RECORD_TYPES
    ]


def start_second_volume(cluster):
    """Returns the mount point of a volume that the damage does not reach."""
    second = copy_module.copy(cluster)
    second.directory, second.device, second.node_process_ids = (f"{cluster.directory}/2", None, {})
    os.mkdir(second.directory)
    return second.start_nodes("target", lease_seconds=20)[0]


class RepairScenario(BackupScenario):
    def check_snapshots(self, project):
        """Each path of a snapshot is unchanged, or gives EIO itself or in an ancestor."""
        for name, expected in self.snapshots.items():
            actual, errors = describe_readable_tree(f"{project}/.snapshots/{name}")
            context = f"{name} after {self.history}"
            self.counts["unreadable paths"] += len(errors)
            expect_true(set(errors.values()) <= {errno.EIO}, f"the errors {errors} in {context}")
            expect_equal(actual.keys() - expected.keys(), set(), f"extra paths in {context}")
            for path, fields in expected.items():
                if any(path == other or path.startswith(other + "/") for other in errors):
                    continue
                expect_true(path in actual, f"{path!r} is missing in {context}")
                # A repair replaces the lost attributes of a directory.
                if "contents" in fields or not self.has_damaged_directory:
                    ignored = {"first_link": None} if errors else {}
                    expect_equal(actual[path] | ignored, fields | ignored, f"{path!r} in {context}")

    def damage_and_repair(self, lun, root, project):
        cluster = self.cluster
        selects_directory = self.random.random() < 0.65
        entries = list_paths(project)
        path, is_directory = self.random.choice(
            [entry for entry in entries if entry[1] == selects_directory] or entries
        )
        self.has_damaged_directory |= is_directory
        index = self.random.randrange(3) if is_directory else 0
        sector = os.lstat(f"{project}/{path}").st_ino * SECTORS_PER_BLOCK + index
        method = self.random.choice(["offline", "online", "transient"])
        self.history.append((len(self.snapshots), method, path, is_directory, index))
        self.counts[method] += 1
        cluster.stop_nodes()
        if method == "transient":
            cluster.inject_fault("--fail", "--sectors", sector)
        else:
            lun.restart_server(cluster)
            lun.zero_sectors(sector)
        if method != "offline":
            cluster.mount_node("node")
            self.run_tool("repair", f"{project}/{path}", exit_codes=(0, 1))
            cluster.clear_faults()
            if method == "transient":
                self.remove_isolated_entries(root)
            cluster.stop_nodes()
        if method != "transient" or self.random.random() < 0.3:
            self.run_tool("fsck", cluster.device, "--repair", exit_codes=(0, 1))
            self.check_volume()
        cluster.mount_node("node")

    def remove_isolated_entries(self, root):
        for path in glob.glob(f"{root}/lost+found/damaged-*"):
            self.run_tool("repair", path)
            (shutil.rmtree if stat.S_ISDIR(os.lstat(path).st_mode) else os.unlink)(path)

    def damage_any_records(self, lun):
        """Also reaches the buckets of large directories, and the versions of snapshots."""
        cluster = self.cluster
        cluster.stop_nodes()
        lun.restart_server(cluster)
        sectors = list_record_sectors(lun.descriptor, self.first_sector, self.excluded_block)
        if cluster.options.damage_other_blocks:
            sectors = list_other_sectors(lun.descriptor, self.first_sector)
        for sector in self.random.choices(sectors, k=self.random.choice([1, 3, 10])):
            count = self.random.choice([1, SECTORS_PER_BLOCK])
            record_type = lun.read_record_body(sector)[0]
            self.history.append((len(self.snapshots), sector, count, record_type))
            lun.zero_sectors(sector - sector % count, count)
        self.has_damaged_directory = True
        self.counts["any records"] += 1
        self.run_tool("fsck", cluster.device, "--repair", exit_codes=(0, 1))
        self.check_volume()
        cluster.mount_node("node")

    def run_scenario(self):
        try:
            self.run_rounds()
        finally:
            print(self.history)

    def check_volume(self):
        """An earlier release can leave problems, which the newer fsck must correct."""
        return (
            "" if self.cluster.binary == self.cluster.options.old_binary else super().check_volume()
        )

    def run_old_rounds(self, lun, root, tree, new_binary):
        project = f"{root}/project"
        names = [f"old{index}" for index in range(4)]
        for name in names:
            tree.apply_changes(project, 50)
            self.run_tool("snapshot", "create", f"{project}@{name}")
            self.damage_and_repair(lun, root, project)
        self.cluster.stop_nodes()
        self.cluster.binary = new_binary
        self.cluster.mount_node("node")
        for name in names:
            expected, errors = describe_readable_tree(f"{project}/.snapshots/{name}")
            if not errors:
                self.snapshots[name] = expected
        self.cluster.stop_nodes()
        self.run_tool("fsck", self.cluster.device, "--repair", exit_codes=(0, 1))
        self.check_volume()
        self.cluster.mount_node("node")

    def run_rounds(self):
        cluster = self.cluster
        self.snapshots, self.history, self.has_damaged_directory = {}, [], False
        new_binary = cluster.binary
        self.target_root = start_second_volume(cluster)
        cluster.binary = cluster.options.old_binary or new_binary
        lun = LunFile(cluster, size="128M")
        root = cluster.mount_node("node")
        project = f"{root}/project"
        self.run_tool("project", "create", project)
        tree = DenseTree(self.random, has_unusual_values=False)
        base, copy, damages_any_record = None, None, self.random.random() < 0.6
        self.first_sector, self.excluded_block = 4096, os.stat(project).st_ino
        if cluster.options.old_binary:
            self.run_old_rounds(lun, root, tree, new_binary)
        for index in range(cluster.options.round_count):
            tree.apply_changes(project, self.random.choice([3, 10, 30]) if index else 70)
            if index and self.random.random() < 0.6:
                if damages_any_record:
                    self.damage_any_records(lun)
                else:
                    self.damage_and_repair(lun, root, project)
                self.check_snapshots(project)
                tree.apply_changes(project, self.random.choice([0, 10, 30]))
            name = f"s{index:02}"
            self.run_tool("snapshot", "create", f"{project}@{name}")
            expected, errors = describe_readable_tree(project)
            expect_equal(errors, {}, f"the errors in the live tree after {self.history}")
            self.snapshots[name] = expected
            try:
                archives = self.send_snapshot(project, name, base)
            except PromiseViolation as error:
                if "full backup" not in str(error) and f'/{base}": cannot open' not in str(error):
                    raise
                self.counts["new series"] += 1
                for leftover in os.scandir(cluster.directory):
                    if leftover.name.startswith(f"backup-{name}."):
                        os.unlink(leftover)
                base = None
                archives = self.send_snapshot(project, name, base)
            copy = copy if base else f"{self.target_root}/copy-{name}"
            self.run_tool("receive", copy, *archives)
            self.expect_equal_copy(copy, f"{project}/.snapshots/{name}")
            if len(self.snapshots) > 2 and self.random.random() < 0.4:
                self.delete_snapshot(project, self.random.choice(list(self.snapshots)[:-1]))
            base = name
        time.sleep(1)
        cluster.stop_nodes()
        cluster.mount_node("node")
        self.check_snapshots(project)
        for name in list(self.snapshots):
            self.delete_snapshot(project, name)
        shutil.rmtree(f"{root}/lost+found", ignore_errors=True)
        time.sleep(1)
        cluster.stop_nodes()
        self.check_volume()

    def delete_snapshot(self, project, name):
        self.run_tool("snapshot", "release", f"{project}@{name}", exit_codes=(0, 1))
        self.run_tool("snapshot", "delete", f"{project}@{name}")
        del self.snapshots[name]
