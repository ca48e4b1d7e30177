"""A node in the background releases its caller's standard streams, which may be pipes."""

import os

from harness import BackgroundCall, expect_equal, register_case, wait_until

PREFIXES = {"own_release": "", "release_without_syncfs": "setarch --uname-2.6"}


@register_case(*PREFIXES)
def check_command_substitution_of_mount_returns(cluster, variant):
    cluster.create_volume(lease_seconds=20)
    path = cluster.get_mount_point("node")
    os.mkdir(path)
    script = f'output=$({PREFIXES[variant]} "$0" mount "$1" "$2" -o "rw,$3" 2>&1)'
    arguments = [cluster.binary, cluster.device, path, cluster.options.mount_options]
    shell = BackgroundCall(lambda: cluster.run_command("sh", "-c", script, *arguments).returncode)
    wait_until(lambda: os.path.ismount(path), "the volume is mounted")
    outcome = shell.receive_outcome(20)
    cluster.run_command("umount", path)
    expect_equal(outcome, 0, "the shell after the mount")
