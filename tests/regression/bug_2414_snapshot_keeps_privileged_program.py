"""On a mount with suid, a user gets the privileges of a removed program from a snapshot."""

import os
import shutil

from harness import expect_equal, get_outcome, register_case
from snapshot_commands import run_diskbound

USER_ID = 1000


@register_case("suid", "nosuid")
def check_removed_program_grants_no_privilege(cluster, variant):
    (root,) = cluster.start_nodes("node", mount_options=variant, lease_seconds=20)
    modes = {"user": 0o4755, "group": 0o2755, "plain": 0o755}
    for name, mode in modes.items():
        shutil.copy("/usr/bin/id", f"{root}/{name}")
        os.chmod(f"{root}/{name}", mode)

    def has_privilege(path):
        result = cluster.run_command(path, user=USER_ID, group=USER_ID, extra_groups=[])
        assert result.returncode == 0, result
        return "euid=0" in result.stdout or "egid=0" in result.stdout

    assert has_privilege(f"{root}/user") == (variant == "suid")
    run_diskbound(cluster, "snapshot", "create", f"{root}@old")
    for name, mode in modes.items():
        os.unlink(f"{root}/{name}")
        path = f"{root}/.snapshots/old/{name}"
        expected = "EACCES" if variant == "suid" and name != "plain" else False
        expect_equal(get_outcome(has_privilege, path), expected, f"the privilege of {name}")
        expect_equal(os.stat(path).st_mode & 0o7777, mode, f"the mode of {name}")
