"""An unlink whose path has a symbolic link loop must not wait for a blocked file of that name."""

import os

from bug_1071_unrelated_unlink_waits import block_write
from harness import expect_true, get_outcome, register_case


@register_case()
def check_unlink_fails_before_takeover(cluster):
    os.chdir(block_write(cluster))
    os.symlink("loop", "loop")
    assert get_outcome(os.unlink, "loop/source") == "ELOOP"
    expect_true("live" in cluster.list_slot_states("peer"), "the unlink waited for the takeover")
