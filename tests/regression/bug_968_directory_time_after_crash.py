"""A rename committed beside the update of its directory's time, and survived a crash alone."""

import os
import signal
import time

from bug_703_late_directory_time import (
    DIRECTORY_STATE_INDEX,
    SECTORS_PER_BLOCK,
    count_held_commands,
)
from harness import expect_equal, register_case, wait_until, write_file


@register_case()
def check_surviving_rename_changes_the_time(cluster):
    victim, peer = cluster.start_nodes("victim", "peer")
    os.mkdir(f"{peer}/tiles")
    write_file(f"{peer}/tiles/old", b"")
    before = os.stat(f"{peer}/tiles")
    sector = before.st_ino * SECTORS_PER_BLOCK + DIRECTORY_STATE_INDEX
    cluster.inject_fault("--initiator", "victim", "--kind", "caw", "--sectors", sector, "--hold")
    cluster.start_client().start_call(os.rename, f"{victim}/tiles/old", f"{victim}/tiles/new")
    wait_until(lambda: count_held_commands(cluster), "the update is held")
    # A commit that does not wait for the update completes in this time.
    time.sleep(1)
    cluster.stop_node("victim", signal.SIGKILL)
    cluster.wait_for_takeover("victim")
    has_new_time = os.stat(f"{peer}/tiles").st_mtime_ns != before.st_mtime_ns
    expect_equal(os.listdir(f"{peer}/tiles"), ["new" if has_new_time else "old"], "the listing")
