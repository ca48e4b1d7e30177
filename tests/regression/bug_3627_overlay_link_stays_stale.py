"""A hard link in an overlay must stay usable after the removal of the file's first name.

The control case keeps the upper directory on a local filesystem.
"""

import os

from framework import CaseSkipped
from harness import expect_equal, register_case

COMMAND = "echo data > first && ln first second && cat second && rm first && cat second"


@register_case(wrong_result=r"the errors of cat: .*Stale file handle")
def check_link_stays_usable(cluster):
    (node,) = cluster.start_nodes("node", lease_seconds=20)
    base = cluster.directory if cluster.is_control else node
    lower, merged = f"{cluster.directory}/lower", f"{cluster.directory}/merged"
    for directory in merged, lower, f"{base}/upper", f"{base}/work":
        os.mkdir(directory)
    options = f"lowerdir={lower},upperdir={base}/upper,workdir={base}/work"
    script = f"mount -t overlay -o {options} overlay {merged} || exit 77; cd {merged} && {COMMAND}"
    result = cluster.run_command("unshare", "-m", "sh", "-c", script)
    if result.returncode == 77:
        raise CaseSkipped("overlayfs is not available")
    expect_equal(result.stderr, "", "the errors of cat")
