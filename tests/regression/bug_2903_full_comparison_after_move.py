"""`snapshot diff` compares all files after a file has passed through the project."""

import os

from harness import expect_equal, register_case, write_file
from snapshot_commands import run_diskbound


@register_case()
def check_diff_uses_change_hints(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    for project in "pq":
        os.mkdir(f"{root}/{project}")
        run_diskbound(cluster, "project", "create", f"{root}/{project}")
    os.makedirs(f"{root}/q/inbox")
    write_file(f"{root}/q/inbox/file", b"old")
    run_diskbound(cluster, "snapshot", "create", f"{root}/p@old")
    source = f"{root}/q/inbox/file"
    if not cluster.is_control:
        os.rename(source, f"{root}/p/file")
        source = f"{root}/p/file"
    os.rename(source, f"{root}/q/done")
    write_file(f"{root}/q/done", b"new")
    run_diskbound(cluster, "snapshot", "create", f"{root}/p@new")
    result = cluster.run_command(cluster.binary, "snapshot", "diff", f"{root}/p@old", "@new")
    expect_equal(result.stderr, "", "the standard error of snapshot diff")
