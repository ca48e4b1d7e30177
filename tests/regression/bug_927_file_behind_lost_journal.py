"""`repair` could not free the name of a file whose last change a lost journal left undecided."""

import os
import signal

from framework import CaseSkipped
from harness import expect_equal, get_outcome, read_file, register_case, write_file
from lun_file import LunFile


def crash_after_chmod(cluster, is_directory=False):
    """Returns the LunFile, and the file's path on a live node."""
    lun = LunFile(cluster)
    crashed, peer = cluster.mount_node("crashed"), cluster.mount_node("peer")
    if is_directory:
        os.mkdir(f"{peer}/file")
    else:
        write_file(f"{peer}/file", b"synced")
    os.chmod(f"{crashed}/file", 0o600)
    cluster.stop_node("crashed", signal.SIGKILL)
    return lun, f"{peer}/file"


@register_case()
def check_repair_isolates_undecided_file(cluster):
    lun, path = crash_after_chmod(cluster)
    journal_sector = lun.find_first_journal()
    cluster.inject_fault("--sectors", journal_sector, "--fail")
    if get_outcome(read_file, path) != "EIO":
        raise CaseSkipped("the journal's backup decides the chmod")
    result = cluster.run_command(cluster.binary, "repair", path)
    expect_equal(result.returncode, 1, "the exit code during a possibly temporary medium error")
    lun.zero_sectors(journal_sector)
    cluster.clear_faults()
    result = cluster.run_command(cluster.binary, "repair", path)
    expect_equal(result.stderr, "", "the error of repair")
    write_file(path, b"restored")
    expect_equal(read_file(path), b"restored", "the contents")


@register_case(wrong_result="the listing after .*Input/output error.*: 'EIO',")
def check_repair_of_undecided_directory(cluster):
    lun, path = crash_after_chmod(cluster, is_directory=True)
    lun.zero_sectors(lun.find_first_journal())
    if get_outcome(os.listdir, path) != "EIO":
        raise CaseSkipped("the journal's backup decides the chmod")
    result = cluster.run_command(cluster.binary, "repair", path)
    expect_equal(get_outcome(os.listdir, path), [], f"the listing after {result.stderr!r}")
