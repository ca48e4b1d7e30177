"""A peer cannot change a program until it has ended."""

import os
import resource
import shutil
import signal

from harness import expect_equal, get_outcome, register_case, write_file
from lun_file import LunFile

# About 140 keys per row of the key table, which lists 112 without a Bloom filter.
OPEN_FILE_COUNT = 4500


@register_case()
def check_change_is_refused(cluster):
    root, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    process_id = cluster.start_process(shutil.copy(shutil.which("sleep"), root), 600)
    for mode in ("wb", "r+b", "ab"):
        expect_equal(get_outcome(write_file, f"{peer}/sleep", b"x", mode), "ETXTBSY", mode)
    expect_equal(get_outcome(os.utime, f"{peer}/sleep"), "ok", "utime")
    os.kill(process_id, signal.SIGKILL)
    cluster.wait_for_exit(process_id)
    expect_equal(get_outcome(write_file, f"{peer}/sleep", b"x"), "ok", "a write after the exit")


def start_program(cluster, root):
    """Returns once a copy of sh has read some of its pages."""
    program = shutil.copy("/bin/sh", root)
    cluster.start_service("program", "started", program, "-c", "echo started; kill -STOP $$")


@register_case()
def check_node_with_many_open_files(cluster):
    root, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    resource.setrlimit(resource.RLIMIT_NOFILE, (2 * OPEN_FILE_COUNT,) * 2)
    for index in range(OPEN_FILE_COUNT):
        os.open(f"{root}/{index}", os.O_RDONLY | os.O_CREAT)
    start_program(cluster, root)
    expect_equal(get_outcome(write_file, f"{peer}/sh", b"x", "r+b"), "ETXTBSY", "a write")


def overwrite_program_after_damage(cluster, damage_sector):
    lun = LunFile(cluster)
    root, peer = cluster.mount_node("node"), cluster.mount_node("peer")
    start_program(cluster, root)
    for sector in lun.list_key_sectors():
        damage_sector(lun, sector)
    expect_equal(get_outcome(write_file, f"{peer}/sh", b"x", "r+b"), "ETXTBSY", "a write")


@register_case()
def check_zeroed_key_list(cluster):
    overwrite_program_after_damage(cluster, LunFile.zero_sectors)


@register_case(wrong_result="a write: 'ok',")
def check_unusable_key_list(cluster):
    overwrite_program_after_damage(
        cluster, lambda _, sector: cluster.inject_fault("--sectors", sector, "--fail")
    )
