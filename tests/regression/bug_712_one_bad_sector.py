"""One bad sector failed calls that do not need it."""

import os

from harness import (
    expect_equal,
    expect_true,
    get_outcome,
    read_file,
    register_case,
    write_file,
)
from lun_file import SLOT_TABLE_SECTOR, LunFile, get_inode_sector


@register_case("root", "subdirectory")
def check_damaged_directory_times_fail_no_path(cluster, variant):
    (root,) = cluster.start_nodes("node", mount_options="default_permissions", lease_seconds=20)
    os.mkdir(f"{root}/tiles")
    write_file(f"{root}/tiles/0.png", b"synced")
    directory = root if variant == "root" else f"{root}/tiles"
    cluster.inject_fault("--sectors", get_inode_sector(directory) + 1, "--fail")
    peer = cluster.mount_node("peer", "default_permissions")
    expect_equal(get_outcome(read_file, f"{peer}/tiles/0.png"), b"synced", "the contents")
    previous_time = os.stat(directory).st_mtime_ns
    write_file(f"{directory}/new", b"new")
    expect_true(os.stat(directory).st_mtime_ns > previous_time, "the time hides a change")


@register_case()
def check_damaged_ownerless_orphan_is_no_pending_free(cluster):
    lun = LunFile(cluster)
    owner, writer = cluster.mount_node("owner"), cluster.mount_node("writer")
    write_file(f"{owner}/file", b"synced")
    descriptor = os.open(f"{writer}/file", os.O_RDONLY)
    os.unlink(f"{owner}/file")
    lun.zero_sectors(get_inode_sector(descriptor))
    cluster.stop_node("owner")
    os.close(descriptor)
    with open(f"{writer}/filler", "wb", buffering=0) as file:
        while isinstance(outcome := get_outcome(file.write, bytes(1 << 20)), int):
            pass
    expect_equal(outcome, "ENOSPC", "the last write")


@register_case(is_open=True)
def check_bad_sectors_of_an_unused_slot_fail_no_file(cluster):
    key_list_record_type, key_row_count, slot_count, unused_slot = 23, 32, 4, 3
    lun = LunFile(cluster)
    key_table_sector = lun.find_first_record(key_list_record_type)
    lun.zero_sectors(SLOT_TABLE_SECTOR + unused_slot)
    # A file needs only one row, which is random.
    for row in range(key_row_count):
        lun.zero_sectors(key_table_sector + row * slot_count + unused_slot)
    path = f"{cluster.mount_node('node')}/file"
    outcomes = [get_outcome(write_file, path, b"synced", "ab") for _ in range(2)]
    expect_equal(outcomes, ["ok", "ok"], "the appends")
