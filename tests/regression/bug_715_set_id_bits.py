"""Set-id bits are cleared as on ext4."""

import os
import stat

from harness import expect_equal, register_case, set_user, write_file

USER_ID = 1000
OTHER_GROUP_ID = 2000
CHANGES = {
    "write": (write_file, b"new", "ab"),
    "truncate": (os.truncate, 1),
    "chown": (os.chown, -1, -1),
}


@register_case(*CHANGES)
def check_mode_after_change(cluster, variant):
    (node,) = cluster.start_nodes("node", lease_seconds=20)
    client = cluster.start_client()
    client.run_call(set_user, USER_ID)
    function, *arguments = CHANGES[variant]
    path = f"{node}/file"
    write_file(path, b"data")
    for group_id, expected_mode in ((USER_ID, 0o2666), (OTHER_GROUP_ID, 0o666)):
        os.chown(path, USER_ID, group_id)
        os.chmod(path, 0o6666)
        client.run_call(function, path, *arguments)
        mode = stat.S_IMODE(os.stat(path).st_mode)
        expect_equal(oct(mode), oct(expected_mode), f"the mode with group {group_id}")
