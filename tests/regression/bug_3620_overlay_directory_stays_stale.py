"""A directory that overlayfs has moved from its work directory must stay usable.

The control case keeps the upper directory on a local filesystem.
"""

import os

from framework import CaseSkipped
from harness import expect_equal, register_case, write_file

COMMANDS = {
    "rename": "mv directory/file directory/renamed",
    "chmod": "chmod 700 directory",
    "recreation": "rm -r directory && mkdir directory",
    "move": "mkdir new && mv new directory && ls directory/new",
}


@register_case(*COMMANDS)
def check_directory_stays_usable(cluster, variant):
    (node,) = cluster.start_nodes("node", lease_seconds=20)
    base = cluster.directory if cluster.is_control else node
    lower, merged = f"{cluster.directory}/lower", f"{cluster.directory}/merged"
    for directory in merged, f"{lower}/directory", f"{base}/upper", f"{base}/work":
        os.makedirs(directory)
    write_file(f"{lower}/directory/file", b"data")
    options = f"lowerdir={lower},upperdir={base}/upper,workdir={base}/work"
    script = f"mount -t overlay -o {options} overlay {merged} || exit 77; cd {merged}"
    script += f" && {COMMANDS[variant]} && ls directory"
    result = cluster.run_command("unshare", "-m", "sh", "-c", script)
    if result.returncode == 77:
        raise CaseSkipped("overlayfs is not available")
    expect_equal(result.stderr, "", "the errors of ls")


@register_case()
def check_rename_of_lower_link(cluster):
    (node,) = cluster.start_nodes("node", lease_seconds=20)
    lower = f"{cluster.directory if cluster.is_control else node}/lower"
    upper, work, merged = (f"{cluster.directory}/{name}" for name in ("upper", "work", "merged"))
    for directory in lower, upper, work, merged:
        os.mkdir(directory)
    write_file(f"{lower}/first", b"data")
    os.link(f"{lower}/first", f"{lower}/second")
    options = f"lowerdir={lower},upperdir={upper},workdir={work}"
    script = f"mount -t overlay -o {options} overlay {merged} || exit 77; cd {merged}"
    script += " && cat first && python3 -c 'import os; os.rename(\"second\", \"first\")'"
    result = cluster.run_command("unshare", "-m", "sh", "-c", script)
    if result.returncode == 77:
        raise CaseSkipped("overlayfs is not available")
    expect_equal(result.stderr, "", "the errors of rename")
