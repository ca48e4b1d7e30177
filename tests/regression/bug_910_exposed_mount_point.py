"""The mount point after a node that the systemd unit's commands started has unmounted."""

import os
import pathlib
import re

from case_cluster import detach_mount
from harness import expect_equal, get_outcome, register_case, write_file

UNIT = pathlib.Path(__file__).resolve().parents[2] / "packaging/systemd/diskbound@.service"


@register_case()
def check_unmounted_directory_refuses_files(cluster):
    cluster.create_volume(lease_seconds=20)
    root = f"{cluster.directory}/root"
    os.mkdir(root)
    cluster.run_command("mount", "-t", "tmpfs", "tmpfs", root).check_returncode()
    mount = f"{root}/mnt"
    os.mkdir(mount)
    variables = {"DEVICE": cluster.device, "MOUNTPOINT": mount, "MOUNT_OPTIONS": "defaults"}
    for line in re.findall(r"^ExecStart(?:Pre)?=-?(.*)", UNIT.read_text(), re.MULTILINE):
        script = line.replace("$$", "$").replace("@PREFIX@/bin/diskbound", '"$0"')
        result = cluster.run_command("sh", "-c", script, cluster.binary, env=os.environ | variables)
        assert result.returncode == 0, result
    write_file(f"{mount}/before", b"data")
    detach_mount(mount)
    expect_equal(get_outcome(write_file, f"{mount}/after", b"data"), "EPERM", "a new file")
