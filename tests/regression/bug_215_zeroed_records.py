"""A zeroed record of a live inode was taken for the reuse of a freed block."""

import os

from harness import expect_equal, get_outcome, read_file, register_case, write_file
from lun_file import SECTORS_PER_BLOCK, LunFile, get_inode_sector


@register_case()
def check_zeroed_directory_gives_eio(cluster):
    lun = LunFile(cluster)
    writer, reader = cluster.mount_node("writer"), cluster.mount_node("reader")
    os.mkdir(f"{writer}/tiles")
    write_file(f"{writer}/tiles/0.png", b"synced")
    descriptor = os.open(f"{reader}/tiles", os.O_RDONLY)
    stream = os.scandir(f"{reader}/tiles")
    lun.zero_sectors(get_inode_sector(f"{writer}/tiles"), SECTORS_PER_BLOCK)
    outcomes = {
        "readdir": get_outcome(list, stream),
        "fstat": get_outcome(os.fstat, descriptor),
        "fstatat": get_outcome(os.stat, "0.png", dir_fd=descriptor),
        "unlinkat": get_outcome(os.unlink, "0.png", dir_fd=descriptor),
        "open": get_outcome(read_file, f"{reader}/tiles/0.png"),
    }
    expect_equal(outcomes, dict.fromkeys(outcomes, "EIO"), "the outcomes")


def list_removed_directory_after_reuse(cluster):
    lun = LunFile(cluster)
    writer, reader = cluster.mount_node("writer"), cluster.mount_node("reader")
    os.mkdir(f"{writer}/tiles")
    sector = get_inode_sector(f"{writer}/tiles")
    stream = os.scandir(f"{reader}/tiles")
    os.rmdir(f"{writer}/tiles")
    lun.zero_sectors(sector, SECTORS_PER_BLOCK)
    return get_outcome(list, stream)


@register_case()
def check_reused_block_of_removed_directory_gives_estale(cluster):
    expect_equal(list_removed_directory_after_reuse(cluster), "ESTALE", "the listing")


@register_case(wrong_result="the listing: 'ESTALE',")
def check_removed_directory_is_empty_after_reuse(cluster):
    """POSIX requires this. A fix replaces the previous case."""
    expect_equal(list_removed_directory_after_reuse(cluster), [], "the listing")


@register_case()
def check_removed_directory_is_empty_before_reuse(cluster):
    writer, reader = cluster.start_nodes("writer", "reader", lease_seconds=20)
    os.mkdir(f"{writer}/tiles")
    stream = os.scandir(f"{reader}/tiles")
    os.rmdir(f"{writer}/tiles")
    expect_equal(get_outcome(list, stream), [], "the listing")


@register_case()
def check_zeroed_inode_of_open_file_gives_eio(cluster):
    lun = LunFile(cluster)
    writer, reader = cluster.mount_node("writer"), cluster.mount_node("reader")
    write_file(f"{writer}/file", b"synced")
    descriptor = os.open(f"{reader}/file", os.O_RDONLY)
    lun.zero_sectors(get_inode_sector(descriptor))
    expect_equal(get_outcome(os.fstat, descriptor), "EIO", "fstat")


@register_case("root", "child")
def check_rmdir_with_zeroed_bucket_gives_eio(cluster, variant):
    lun = LunFile(cluster)
    path = f"{cluster.mount_node('node')}/tiles"
    os.mkdir(path)
    for index in range(3):
        os.mkdir(f"{path}/{index:_<200}")
    root_bucket = get_inode_sector(path) + 2
    if variant == "root":
        lun.zero_sectors(root_bucket)
    else:
        children_block = int.from_bytes(lun.read_record_body(root_bucket)[1:7], "little")
        lun.zero_sectors(children_block * SECTORS_PER_BLOCK, SECTORS_PER_BLOCK)
    expect_equal(get_outcome(os.rmdir, path), "EIO", "rmdir")


@register_case()
def check_descriptor_of_renamed_directory_gives_an_error(cluster):
    lun = LunFile(cluster)
    writer, reader = cluster.mount_node("writer"), cluster.mount_node("reader")
    os.mkdir(f"{writer}/tiles")
    write_file(f"{writer}/tiles/0.png", b"synced")
    stream = os.scandir(f"{reader}/tiles")
    os.rename(f"{writer}/tiles", f"{writer}/renamed")
    lun.zero_sectors(get_inode_sector(f"{writer}/renamed"), SECTORS_PER_BLOCK)
    expect_equal(get_outcome(list, stream), "ESTALE", "the listing")
    expect_equal(get_outcome(os.listdir, f"{reader}/renamed"), "EIO", "the listing by path")
