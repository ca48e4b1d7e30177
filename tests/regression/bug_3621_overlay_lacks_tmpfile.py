"""O_TMPFILE must work in an overlay whose upper directory is on the volume.

The control case keeps the upper directory on a local filesystem.
"""

import os

from framework import CaseSkipped
from harness import expect_equal, register_case

OPEN_SCRIPT = """
import errno, os
try:
    os.open('.', os.O_TMPFILE | os.O_RDWR)
    print('ok')
except OSError as error:
    print(errno.errorcode[error.errno])
"""


@register_case(wrong_result=r"the outcome of open: 'ENOTSUP'")
def check_unnamed_file_in_overlay(cluster):
    (node,) = cluster.start_nodes("node", lease_seconds=20)
    base = cluster.directory if cluster.is_control else node
    lower, merged = f"{cluster.directory}/lower", f"{cluster.directory}/merged"
    for directory in merged, lower, f"{base}/upper", f"{base}/work":
        os.mkdir(directory)
    options = f"lowerdir={lower},upperdir={base}/upper,workdir={base}/work"
    script = f'mount -t overlay -o {options} overlay {merged} || exit 77; cd {merged} && "$@"'
    result = cluster.run_command("unshare", "-m", "sh", "-c", script, "sh", "python3", "-c", OPEN_SCRIPT)
    if result.returncode == 77:
        raise CaseSkipped("overlayfs is not available")
    expect_equal(result.stdout.strip(), "ok", "the outcome of open")
