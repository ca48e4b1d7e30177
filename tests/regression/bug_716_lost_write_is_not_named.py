"""fsck must name a lost write as the likely cause of a leak, unless damage explains it."""

import os

from harness import expect_equal, register_case, write_file
from lun_file import SECTOR_SIZE, LunFile, get_inode_sector


@register_case("reverted_inode", "zeroed_inode")
def check_fsck_names_the_cause(cluster, variant):
    lun = LunFile(cluster)
    path = f"{cluster.mount_node('writer')}/file"
    write_file(path, b"a" * 4096)
    os.chmod(path, 0o600)
    offset = get_inode_sector(path) * SECTOR_SIZE
    old_image = os.pread(lun.descriptor, SECTOR_SIZE, offset)
    write_file(path, b"b" * 4096, "ab")
    cluster.stop_node("writer")
    is_reverted = variant == "reverted_inode"
    os.pwrite(lun.descriptor, old_image if is_reverted else bytes(SECTOR_SIZE), offset)
    output = cluster.run_tool("fsck", check=False).stdout
    assert "leaked_block" in output
    expect_equal("lost write" in output, is_reverted, f"a lost write is named in {output!r}")
