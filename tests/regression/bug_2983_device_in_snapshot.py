"""On a mount with dev, a snapshot gives no user a device whose live file has been removed.

The control mounts with nodev.
"""

import os
import stat

from harness import expect_equal, register_case
from snapshot_commands import run_diskbound

USER_ID = 1000


@register_case()
def check_removed_device_grants_no_access(cluster):
    mount_options = "nodev" if cluster.is_control else "dev"
    (root,) = cluster.start_nodes("node", mount_options=mount_options, lease_seconds=20)
    os.mknod(f"{root}/device", stat.S_IFCHR, os.stat("/dev/zero").st_rdev)
    os.chmod(f"{root}/device", 0o666)
    run_diskbound(cluster, "snapshot", "create", f"{root}@old")
    os.unlink(f"{root}/device")
    command = ("head", "--bytes=1", f"{root}/.snapshots/old/device")
    result = cluster.run_command(*command, user=USER_ID, group=USER_ID, extra_groups=[])
    expect_equal(result.returncode == 0, False, "whether the user has read the device")
    expect_equal(os.stat(command[-1]).st_mode, stat.S_IFCHR | 0o666, "the mode in the snapshot")
    result = cluster.run_command("cp", "-a", command[-1], f"{root}/copy")
    expect_equal((result.returncode, result.stderr), (0, ""), "the result of cp")
