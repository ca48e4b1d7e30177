"""Faults that a checksum, `statfs` or SQLite reports wrongly."""

import os
import sqlite3

from harness import (
    expect_equal,
    expect_true,
    get_outcome,
    read_file,
    register_case,
    write_file,
)
from lun_file import SECTOR_SIZE, LunFile, get_inode_sector

REGION_RECORD_TYPE = 10


@register_case(wrong_result="the read lacks a synced append")
def check_reverted_inode_gives_no_old_contents(cluster):
    lun = LunFile(cluster)
    path = f"{cluster.mount_node('writer')}/file"
    write_file(path, b"a" * 4096)
    os.chmod(path, 0o600)
    offset = get_inode_sector(path) * SECTOR_SIZE
    old_image = os.pread(lun.descriptor, SECTOR_SIZE, offset)
    write_file(path, b"b" * 4096, "ab")
    cluster.stop_node("writer")
    os.pwrite(lun.descriptor, old_image, offset)
    outcome = get_outcome(read_file, f"{cluster.mount_node('reader')}/file")
    expect_true(outcome != b"a" * 4096, "the read lacks a synced append")


@register_case(wrong_result=r"\d+ bytes are free after a failed write")
def check_statfs_omits_damaged_space(cluster):
    lun = LunFile(cluster)
    lun.zero_sectors(lun.find_first_record(REGION_RECORD_TYPE) + 4, 4)
    root = cluster.mount_node("node")
    with open(f"{root}/filler", "wb", buffering=0) as file:
        while isinstance(get_outcome(file.write, bytes(1 << 20)), int):
            os.fsync(file)
    usage = os.statvfs(root)
    available_bytes = usage.f_bavail * usage.f_frsize
    expect_true(available_bytes < 8 << 20, f"{available_bytes} bytes are free after a failed write")


@register_case()
def check_sqlite_reports_a_lost_lock_as_io_error(cluster):
    node, peer = cluster.start_nodes("node", "peer")
    connection = sqlite3.connect(f"{node}/database", isolation_level=None)
    connection.executescript("CREATE TABLE a (x); CREATE TABLE b (x); PRAGMA shrink_memory;")
    connection.executescript("BEGIN; SELECT * FROM a;")
    cluster.pause_until_takeover("node")
    cluster.resume_until_rejoin("node")
    integrity = sqlite3.connect(f"{peer}/database").execute("PRAGMA integrity_check").fetchall()
    assert integrity == [("ok",)]
    try:
        connection.execute("SELECT * FROM b")
    except sqlite3.DatabaseError as error:
        expect_equal(str(error), "disk I/O error", "the message")
    else:
        raise AssertionError("a read succeeded without its lock")
