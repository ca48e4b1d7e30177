"""A rename between two links of one file does nothing, so it needs no permission.

The control uses a directory outside the volume.
"""

import os

from harness import expect_equal, register_case, set_user, write_file
from system_calls import UNPRIVILEGED_ID


@register_case(wrong_result="the rename: 'EACCES',")
def check_rename_needs_no_write_permission(cluster):
    (node,) = cluster.start_nodes("node", lease_seconds=20)
    directory = f"{cluster.directory if cluster.is_control else node}/directory"
    os.mkdir(directory, 0o755)
    write_file(f"{directory}/file", b"data")
    os.link(f"{directory}/file", f"{directory}/link")
    client = cluster.start_client()
    client.run_call(os.chdir, directory)
    client.run_call(set_user, UNPRIVILEGED_ID)
    expect_equal(client.get_outcome(os.rename, "file", "link"), "ok", "the rename")
