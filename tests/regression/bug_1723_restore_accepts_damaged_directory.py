"""A restore must report a damaged directory, also if none of its entries is missing."""

import os

from harness import expect_equal, expect_true, register_case
from lun_file import get_inode_sector
from restores import (
    STATE_INDEX,
    create_backup,
    create_directory,
    damage_block,
    expect_restore_succeeds,
    run_restore,
)


@register_case("state.top", "state.nested", "attributes.nested")
def check_damaged_directory_is_reported(cluster, variant):
    root, peer = create_directory(cluster)
    name = "tiles" if variant.endswith("top") else "tiles/7"
    os.setxattr(f"{root}/{name}", "user.origin", b"survey")
    create_backup(cluster, root)
    if variant.startswith("state"):
        sector = get_inode_sector(f"{root}/{name}") + STATE_INDEX
        cluster.inject_fault("--fail", "--sectors", sector)
    else:
        damage_block(cluster, f"{root}/{name}", "attributes")
    result = run_restore(cluster, peer)
    expect_equal(result.returncode, 1, "the exit code")
    expect_true("damaged directory" in str(result.stderr), f"the cause is in {result.stderr!r}")
    assert cluster.run_command(cluster.binary, "repair", f"{peer}/{name}").returncode == 0
    expect_restore_succeeds(cluster, peer)
    expect_equal(os.getxattr(f"{root}/{name}", "user.origin"), b"survey", "the attribute")
