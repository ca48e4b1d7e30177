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
from lun_file import (
    KEY_LIST_RECORD_TYPE,
    SECTOR_SIZE,
    SLOT_TABLE_SECTOR,
    LunFile,
    get_inode_sector,
)

REQUEST_LIST_RECORD_TYPE = 24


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


def zero_slot_and_key_lists(lun, slot):
    key_row_count, slot_count = 32, 4
    key_table_sector = lun.find_first_record(KEY_LIST_RECORD_TYPE)
    lun.zero_sectors(SLOT_TABLE_SECTOR + slot)
    # A file needs only one row, which is random.
    for row in range(key_row_count):
        lun.zero_sectors(key_table_sector + row * slot_count + slot)


@register_case()
def check_bad_sectors_of_an_unused_slot_fail_no_file(cluster):
    zero_slot_and_key_lists(LunFile(cluster), slot=3)
    path = f"{cluster.mount_node('node')}/file"
    outcomes = [get_outcome(write_file, path, b"synced", "ab") for _ in range(2)]
    expect_equal(outcomes, ["ok", "ok"], "the appends")


def expect_holder_is_not_skipped(cluster, is_backup_refused, is_pool_unused):
    lun = LunFile(cluster)
    area_sector = lun.find_first_record(REQUEST_LIST_RECORD_TYPE)
    backup_sector, pool_offset = area_sector + 2, (area_sector + 8) * SECTOR_SIZE
    initial_pool_image = os.pread(lun.descriptor, SECTOR_SIZE, pool_offset)
    initial_backup_image = os.pread(lun.descriptor, SECTOR_SIZE, backup_sector * SECTOR_SIZE)
    holder = cluster.mount_node("holder")
    write_file(f"{cluster.mount_node('creator')}/file", b"synced")
    cluster.stop_node("creator")
    os.open(f"{holder}/file", os.O_RDONLY)
    cluster.inject_fault("--initiator", "holder", "--stall")
    zero_slot_and_key_lists(lun, slot=0)
    if is_pool_unused:
        # As if the holder had joined a full volume.
        os.pwrite(lun.descriptor, initial_pool_image, pool_offset)
    if is_backup_refused:
        # A node of release 0.4.0 then keeps its slot, and changes its request list.
        os.pwrite(lun.descriptor, initial_backup_image, backup_sector * SECTOR_SIZE)
        lun.zero_sectors(area_sector)
    else:
        lun.zero_sectors(backup_sector)
    outcome = get_outcome(os.truncate, f"{cluster.mount_node('writer')}/file", 1)
    cluster.clear_faults()
    expect_equal(outcome, "EIO", "the truncation")


@register_case("refused_backup", "zeroed_backup")
def check_holder_without_backup_is_not_skipped(cluster, variant):
    is_refused = variant == "refused_backup"
    expect_holder_is_not_skipped(cluster, is_backup_refused=is_refused, is_pool_unused=is_refused)


@register_case()
def check_holder_with_zeroed_backup_and_unused_pool(cluster):
    expect_holder_is_not_skipped(cluster, is_backup_refused=False, is_pool_unused=True)


@register_case()
def check_node_leaves_slot_whose_backup_is_refused(cluster):
    backup_sector = LunFile(cluster).find_first_record(REQUEST_LIST_RECORD_TYPE) + 2
    cluster.inject_fault("--initiator", "node", "--sectors", backup_sector, "--fail")
    write_file(f"{cluster.mount_node('node')}/file", b"synced")
    slots = [node["slot"] for node in cluster.get_json("status")["nodes"]]
    expect_equal(slots, [1], "the used slots")
