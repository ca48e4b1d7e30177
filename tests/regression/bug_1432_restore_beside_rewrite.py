"""The restore of a damaged file must keep data that a program writes to it during the copy."""

import os

from harness import expect_equal, read_file, register_case, write_file
from restores import create_backup, damage_block, expect_restore_succeeds

HOOKS = {
    "rewritten_during_copy": ("utimensat", "printf new >tiles"),
    "replaced_during_copy": ("utimensat", "printf new >new && mv new tiles"),
    "created_after_isolation": ("linkat", "printf new >tiles"),
}


@register_case(*HOOKS)
def check_new_contents_are_kept(cluster, variant):
    root, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    write_file(f"{peer}/tiles", b"old" * 9000)
    create_backup(cluster, peer)
    damage_block(cluster, f"{root}/tiles")
    call_name, command = HOOKS[variant]
    expect_restore_succeeds(cluster, root, hook=(call_name, f"cd {peer} && {command}"))
    expect_equal(read_file(f"{peer}/tiles")[:9], b"new", "the rewritten file")
    expect_equal("lost+found" in os.listdir(peer), call_name == "linkat", "a file is isolated")
