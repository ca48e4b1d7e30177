"""A mode that is set through an ACL in an overlay must apply to other users.

setfacl and cp -a set modes in that way. The control case keeps the upper directory on a local
filesystem.
"""

import os

from framework import CaseSkipped
from harness import expect_equal, register_case, write_file

READ_COMMAND = "setpriv --reuid 1001 --regid 1001 --clear-groups cat"
# The script, and what the user must read.
VARIANTS = {
    "restriction": (f"setfacl -m g::-,o::- file && {READ_COMMAND} file", ""),
    "copy": (f"cp -a ../lower/file copy && {READ_COMMAND} copy", "data"),
    "directory": (
        f"mkdir new && cp ../lower/file new && setfacl -m g::-,o::- new && {READ_COMMAND} new/file",
        "",
    ),
    "open_file": (f"exec 3>>file && setfacl -m g::-,o::- file && {READ_COMMAND} file", ""),
}


@register_case(*VARIANTS)
def check_acl_sets_mode(cluster, variant):
    (node,) = cluster.start_nodes("node", lease_seconds=20)
    base = cluster.directory if cluster.is_control else node
    lower, merged = f"{cluster.directory}/lower", f"{cluster.directory}/merged"
    for directory in merged, lower, f"{base}/upper", f"{base}/work":
        os.mkdir(directory)
        os.chmod(directory, 0o755)
    write_file(f"{lower}/file", b"data")
    os.chmod(f"{lower}/file", 0o644)
    options = f"lowerdir={lower},upperdir={base}/upper,workdir={base}/work"
    command, expected = VARIANTS[variant]
    script = f"mount -t overlay -o {options} overlay {merged} || exit 77; cd {merged} && {command}"
    result = cluster.run_command("unshare", "-m", "sh", "-c", script)
    if result.returncode == 77:
        raise CaseSkipped("overlayfs is not available")
    expect_equal(result.stdout, expected, "what the user reads")
    assert expected or result.stderr.startswith("cat: "), result.stderr
