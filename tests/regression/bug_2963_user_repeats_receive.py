"""A user can name a backup that they have received already, whatever its modes are (Z11, Z16).

The mode of one entry admits only its group. In the control, it admits its owner too.
"""

import glob
import os
import shutil

from harness import expect_equal, register_case, write_file
from snapshot_commands import run_diskbound

USER_ID = 1000


@register_case("file", "directory")
def check_received_backup_is_skipped(cluster, variant):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    os.chmod(cluster.directory, 0o755)
    binary = shutil.copy(cluster.binary, cluster.directory)
    project, target = f"{root}/project", f"{root}/copy"
    for path in project, target:
        run_diskbound(cluster, "project", "create", path)
    os.chown(target, USER_ID, USER_ID)
    os.mkdir(f"{project}/tiles")
    write_file(f"{project}/tiles/file", b"data")
    os.setxattr(f"{project}/tiles/file", "user.origin", b"camera")
    entry = f"{project}/tiles/file" if variant == "file" else f"{project}/tiles"
    os.chmod(entry, 0o770 if cluster.is_control else 0o070)

    for name, base_arguments in ("first", []), ("second", ["-i", "@first"]):
        write_file(f"{project}/{name}", b"data")
        run_diskbound(cluster, "snapshot", "create", f"{project}@{name}")
        prefix = f"{cluster.directory}/{name}"
        run_diskbound(cluster, "send", *base_arguments, f"{project}@{name}", "--output", prefix)
        archives = sorted(glob.glob(f"{cluster.directory}/*.tar"))
        os.chown(archives[-1], USER_ID, USER_ID)
        command = binary, "receive", "--no-owner", target, *archives
        result = cluster.run_command(*command, user=USER_ID, group=USER_ID, extra_groups=[])
        error = result.stderr if result.returncode != 0 else ""
        expect_equal((result.returncode, error), (0, ""), f"the result of receiving {name}")
