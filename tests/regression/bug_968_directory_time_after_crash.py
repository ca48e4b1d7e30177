"""A rename commits beside the update of its directory's time, and can survive a crash alone."""

import os
import signal

from bug_703_late_directory_time import DIRECTORY_STATE_INDEX, SECTORS_PER_BLOCK
from harness import expect_true, register_case, wait_until, write_file


@register_case(is_open=True)
def check_surviving_rename_changes_the_time(cluster):
    victim, peer = cluster.start_nodes("victim", "peer")
    os.mkdir(f"{peer}/tiles")
    write_file(f"{peer}/tiles/old", b"")
    before = os.stat(f"{peer}/tiles")
    sector = before.st_ino * SECTORS_PER_BLOCK + DIRECTORY_STATE_INDEX
    cluster.inject_fault(
        "--initiator", "victim", "--kind", "caw", "--sectors", sector, "--hold"
    )
    cluster.start_client().start_call(
        os.rename, f"{victim}/tiles/old", f"{victim}/tiles/new"
    )
    wait_until(
        lambda: os.listdir(f"{peer}/tiles") == ["new"], "the rename has committed"
    )
    cluster.stop_node("victim", signal.SIGKILL)
    cluster.wait_for_takeover("victim")
    expect_true(
        os.stat(f"{peer}/tiles").st_mtime_ns != before.st_mtime_ns,
        "the mtime is unchanged",
    )
