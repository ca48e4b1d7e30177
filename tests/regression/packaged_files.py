"""Runs the mount helpers and the systemd unit's commands of packaging/ without installing them."""

import os
import pathlib
import re

PACKAGING_DIRECTORY = pathlib.Path(__file__).resolve().parents[2] / "packaging"
HELPER_SETUP = """
mount -t tmpfs tmpfs /run
mount -t overlay overlay -o "lowerdir=$PWD/sbin:$(realpath /sbin)" /sbin
"""


def run_with_mount_helpers(cluster, script, *arguments):
    """Runs the shell `script` in a private mount namespace, with $DEVICE and a directory mnt."""
    directory = pathlib.Path(cluster.directory)
    for name in ("sbin", "mnt"):
        (directory / name).mkdir(exist_ok=True)
    for name in ("mount.diskbound", "umount.fuse.diskbound", "umount.fuseblk.diskbound"):
        text = (PACKAGING_DIRECTORY / name.replace("fuseblk", "fuse")).read_text()
        helper = directory / "sbin" / name
        helper.write_text(text.replace("@PREFIX@/bin/diskbound", str(cluster.binary)))
        helper.chmod(0o755)
    return cluster.run_command(
        *["unshare", "--mount", "sh", "-ec", HELPER_SETUP + script, "sh", *arguments],
        cwd=directory,
        env=os.environ | {"DEVICE": cluster.device},
    )


def list_start_commands(cluster, settings, extra_lines=""):
    """Writes the service's file, and returns the commands that start the service, in order.

    `settings` are the variables that systemd would take from the file, and `extra_lines` is text
    that it would skip or pass on without effect.
    """
    config_path = pathlib.Path(cluster.directory) / "volume.conf"
    assignments = [f"{key}={value}" for key, value in settings.items()]
    config_path.write_text("\n".join([*assignments, extra_lines]))
    unit = (PACKAGING_DIRECTORY / "systemd/diskbound@.service").read_text()
    commands = []
    for may_fail, line in re.findall(r"^ExecStart(?:Pre)?=(-?)(.*)", unit, re.MULTILINE):
        script = line.replace("$$", "$").replace("@PREFIX@/bin/diskbound", '"$0"')
        script = script.replace("/etc/diskbound/%i.conf", str(config_path))
        shell = ["sh", "-c", script + (" || true" if may_fail else ""), cluster.binary]
        commands.append(["env", "MOUNT_OPTIONS=defaults", *assignments, *shell])
    return commands


def start_service(cluster, settings, extra_lines="", **options):
    """Like systemd, stops at the first command that fails. Returns the last CompletedProcess."""
    for command in list_start_commands(cluster, settings, extra_lines):
        result = cluster.run_command(*command, **options)
        if result.returncode != 0:
            break
    return result


def create_service_mount_point(cluster):
    """Returns a directory on a tmpfs, because the service makes it immutable."""
    root = f"{cluster.directory}/root"
    cluster.run_command("mount", "--mkdir", "-t", "tmpfs", "tmpfs", root).check_returncode()
    os.mkdir(f"{root}/mnt")
    return f"{root}/mnt"
