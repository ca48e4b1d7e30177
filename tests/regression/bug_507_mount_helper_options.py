"""The manual's options for setuid programs and devices, through mount(8) and its helper."""

import os
import pathlib

from harness import expect_equal, register_case

HELPER = pathlib.Path(__file__).resolve().parents[2] / "packaging/mount.diskbound"
# Runs in a private mount namespace.
SCRIPT = """
mount -t tmpfs tmpfs /run
mount -t overlay overlay -o "lowerdir=$PWD/sbin:$(realpath /sbin)" /sbin
mount -t diskbound -o "$2" "$1" mnt
findmnt --noheadings --output VFS-OPTIONS mnt
umount mnt
"""


@register_case()
def check_mount_helper_allows_suid_and_dev(cluster):
    cluster.create_volume(lease_seconds=20)
    directory = pathlib.Path(cluster.directory)
    for name in ("bin", "sbin", "mnt"):
        (directory / name).mkdir()
    os.symlink(cluster.binary, directory / "bin/diskbound")
    helper = directory / "sbin/mount.diskbound"
    helper.write_text(HELPER.read_text().replace("@PREFIX@", str(directory)))
    helper.chmod(0o755)
    for option, expected_flags in [
        ("defaults", {"nosuid", "nodev"}),
        ("allow_suid", {"nodev"}),
        ("allow_dev", {"nosuid"}),
    ]:
        result = cluster.run_command(
            *["unshare", "--mount", "sh", "-ec", SCRIPT, "sh"],
            *[cluster.device, f"{option},node_name={option}"],
            cwd=directory,
        )
        expect_equal(result.returncode, 0, f"the exit code after {result.stderr!r}")
        flags = set(result.stdout.strip().split(",")) & {"nosuid", "nodev"}
        expect_equal(flags, expected_flags, f"the flags with {option}")
