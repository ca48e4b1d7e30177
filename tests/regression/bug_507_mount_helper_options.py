"""The manual's options for setuid programs and devices, through mount(8) and its helper."""

from harness import expect_equal, register_case
from packaged_files import run_with_mount_helpers

SCRIPT = """
mount -t diskbound -o "$1" "$DEVICE" mnt
findmnt --noheadings --output VFS-OPTIONS mnt
umount mnt
"""


@register_case()
def check_mount_helper_allows_suid_and_dev(cluster):
    cluster.create_volume(lease_seconds=20)
    for option, expected_flags in [
        ("defaults", {"nosuid", "nodev"}),
        ("allow_suid", {"nodev"}),
        ("allow_dev", {"nosuid"}),
        # Bug 3080.
        ("allow_suid,nosuid", {"nosuid", "nodev"}),
        ("allow_dev,nodev", {"nosuid", "nodev"}),
    ]:
        result = run_with_mount_helpers(cluster, SCRIPT, f"{option},node_name={option.replace(',', '.')}")
        expect_equal(result.returncode, 0, f"the exit code after {result.stderr!r}")
        flags = set(result.stdout.strip().split(",")) & {"nosuid", "nodev"}
        expect_equal(flags, expected_flags, f"the flags with {option}")
