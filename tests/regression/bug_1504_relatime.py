"""The mount table said relatime, although reads update no access time."""

from harness import expect_equal, expect_true, register_case
from packaged_files import run_with_mount_helpers

SCRIPT = """
print_flags() { findmnt --noheadings --output FSTYPE,VFS-OPTIONS "$1"; }
[ "$1" = fuseblk ] || mount --bind /dev/null /dev/loop-control
mount -t diskbound -o "$2,node_name=$2" "$DEVICE" mnt
print_flags mnt
mount --mkdir --bind -o ro mnt bind
print_flags bind
mount -o remount,bind,noexec bind
print_flags bind
mount --internal-only -o remount,ro mnt
print_flags mnt
umount bind mnt
"""


@register_case("fuseblk", "fuse")
def check_mount_table_says_noatime(cluster, variant):
    cluster.create_volume(lease_seconds=20)
    for option in ("defaults", "ro", "relatime", "norelatime", "nodiratime", "lazytime"):
        result = run_with_mount_helpers(cluster, SCRIPT, variant, option)
        expect_equal(result.returncode, 0, f"the exit code after {result.stderr!r}")
        rows = [line.split() for line in result.stdout.splitlines()]
        assert [row[0] for row in rows] == [f"{variant}.diskbound"] * 4, rows
        for _, flags in rows:
            time_flags = [flag for flag in flags.split(",") if flag.endswith("atime")]
            expect_equal(time_flags, ["noatime"], f"with {option}, the flags of {rows}")


@register_case()
def check_strictatime_is_refused(cluster):
    cluster.create_volume(lease_seconds=20)
    result = run_with_mount_helpers(cluster, 'mount -t diskbound -o strictatime "$DEVICE" mnt')
    expect_equal(result.returncode, 32, "the exit code")
    expect_true("reads never update access times" in result.stderr, result.stderr)
