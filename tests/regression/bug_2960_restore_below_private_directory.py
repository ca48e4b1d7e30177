"""`restore` shows the owner of a private directory nothing that its subdirectories hid from them.

The owner replaces root's subdirectory by their own. The control only removes it.
"""

import os
import shutil

from harness import expect_equal, read_file, register_case, set_user, write_file
from snapshot_commands import run_diskbound

OWNER_ID = 1000


@register_case()
def check_restored_file_stays_private(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    project = f"{root}/project"
    os.makedirs(f"{project}/home/audit", 0o700)
    os.chmod(project, 0o755)
    os.chmod(f"{project}/home", 0o700)
    os.chown(f"{project}/home", OWNER_ID, OWNER_ID)
    write_file(f"{project}/home/audit/notes", b"secret")
    os.chmod(f"{project}/home/audit/notes", 0o644)
    run_diskbound(cluster, "project", "create", project)
    run_diskbound(cluster, "snapshot", "create", f"{project}@first")
    shutil.rmtree(f"{project}/home/audit")

    owner = cluster.start_client()
    owner.run_call(set_user, OWNER_ID)
    assert owner.get_outcome(read_file, f"{project}/.snapshots/first/home/audit/notes") == "EACCES"
    if not cluster.is_control:
        owner.run_call(os.mkdir, f"{project}/home/audit")
    cluster.run_command(cluster.binary, "restore", f"{project}/.snapshots/first", project)
    outcome = owner.get_outcome(read_file, f"{project}/home/audit/notes")
    expect_equal(
        "refused" if outcome in ("EACCES", "ENOENT") else outcome,
        "refused",
        "the owner's read after the restore",
    )
