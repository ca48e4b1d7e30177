"""chown(-1, -1) clears the set-id bits of a file only for its owner, or with CAP_FOWNER."""

import os

from harness import expect_equal, register_case, write_file


@register_case()
def check_uid_0_without_capabilities_keeps_set_id_bits(cluster):
    (node,) = cluster.start_nodes("node", lease_seconds=20)
    path = f"{node}/program"
    write_file(path, b"data")
    os.chown(path, 1001, 1001)
    os.chmod(path, 0o6755)
    options = (
        ["--reuid=1002"]
        if cluster.is_control
        else ["--bounding-set=-all", "--inh-caps=-all"]
    )
    cluster.run_command("setpriv", *options, "chown", ":", path)
    expect_equal(oct(os.stat(path).st_mode & 0o7777), "0o6755", "the mode")
