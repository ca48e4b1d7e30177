"""The restore of a damaged file must keep data that a program writes to it during the copy."""

from bug_1341_directory_restore import create_backup, run_restore
from harness import expect_equal, get_outcome, read_file, register_case, write_file
from lun_file import SECTORS_PER_BLOCK, get_inode_sector


def damage_data_sector(cluster, path):
    inode_sector = get_inode_sector(path)
    for block_index in range(1, 500):
        sector = inode_sector + block_index * SECTORS_PER_BLOCK
        cluster.inject_fault("--fail", "--kind", "read", "--sectors", sector)
        if get_outcome(read_file, path) == "EIO":
            return
        cluster.clear_faults()
    raise RuntimeError(f"no data block of {path} follows its inode")


@register_case()
def check_file_rewritten_during_its_copy_is_kept(cluster):
    root, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    write_file(f"{peer}/tiles", b"old" * 9000)
    create_backup(cluster, peer)
    damage_data_sector(cluster, f"{root}/tiles")
    wrapper = f'cp() {{ command cp "$@" && printf new >{peer}/tiles; }}'
    run_restore(cluster, root, f"printf new >{peer}/tiles" if cluster.is_control else wrapper)
    expect_equal(read_file(f"{peer}/tiles")[:9], b"new", "the rewritten file")
