"""`remove-tree` in a removed working directory reports EACCES instead of ENOENT."""

import errno
import os

from harness import expect_equal, register_case


@register_case()
def check_error_is_enoent(cluster):
    (mount,) = cluster.start_nodes("node", lease_seconds=20)
    os.mkdir(f"{mount}/directory")
    script = 'cd "$1" && rmdir "$1" && exec "$0" remove-tree name'
    result = cluster.run_command(
        "sh", "-c", script, cluster.binary, f"{mount}/directory"
    )
    expect_equal(result.returncode, 1, "the exit code")
    expect_equal(
        result.stderr.split(": ")[-1].strip(), os.strerror(errno.ENOENT), "the error"
    )
