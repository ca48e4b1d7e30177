"""Options and flags that mount(8) defines for every filesystem made the mount helper fail."""

from harness import expect_equal, register_case
from packaged_files import run_with_mount_helpers

SYMBOLIC_LINK_SCRIPT = """
echo "$DEVICE $PWD/mnt diskbound nosymfollow,silent,data_cache=1g,io_timeout=5min 0 0" >fstab
mount --all --fstab fstab
echo contents >mnt/file
ln -s file mnt/link
cat mnt/file mnt/link 2>&1 || true
umount mnt
"""
# Each call of unshare(1) leaves the namespace that --namespace then enters.
NAMESPACE_SCRIPT = """
unshare --mount mount --namespace $$ -t diskbound "$DEVICE" "$PWD/mnt"
findmnt --noheadings --output FSTYPE mnt
unshare --mount sh -ec 'umount --internal-only mnt; umount --namespace $0 "$PWD/mnt"' $$
findmnt mnt || echo unmounted
"""


def expect_script_output(cluster, script, expected_output):
    cluster.create_volume(lease_seconds=20)
    result = run_with_mount_helpers(cluster, "export LC_ALL=C" + script)
    expect_equal(result.returncode, 0, f"the exit code after {result.stderr!r}")
    expect_equal(result.stdout, expected_output, "the output")


@register_case()
def check_generic_options(cluster):
    expected_output = "contents\ncat: mnt/link: Too many levels of symbolic links\n"
    expect_script_output(cluster, SYMBOLIC_LINK_SCRIPT, expected_output)


@register_case()
def check_other_namespace(cluster):
    expect_script_output(cluster, NAMESPACE_SCRIPT, "fuseblk.diskbound\nunmounted\n")


@register_case()
def check_nofail(cluster):
    cluster.create_volume(lease_seconds=20)
    script = 'echo "$1 $PWD/mnt diskbound $2 0 0" >fstab; mount --all --fstab fstab'
    for device, options, expected_exit_code in [
        (f"{cluster.directory}/absent", "_netdev,nofail", 0),
        (f"{cluster.directory}/absent", "_netdev", 32),
        (f"{cluster.directory}/fstab", "nofail", 32),
        (cluster.device, "nofail,typo", 32),
    ]:
        result = run_with_mount_helpers(cluster, script, device, options)
        expect_equal(result.returncode, expected_exit_code, f"the exit code of {device} {options}")
