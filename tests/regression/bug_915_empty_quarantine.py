"""evict called a quarantined slot free if its node had no window."""

import signal
import time

from harness import expect_true, register_case
from mapped_stores import fill_volume


@register_case()
def check_evict_reports_empty_quarantine(cluster):
    fill_volume(*cluster.start_nodes("writer", size="200M", lease_seconds=20))
    # This node's window takes the last free blocks.
    cluster.mount_node("second")
    time.sleep(2)
    cluster.mount_node("victim")
    # No peer may take the victim over first.
    cluster.signal_node("writer", signal.SIGKILL)
    cluster.signal_node("second", signal.SIGKILL)
    cluster.stop_node("victim", signal.SIGKILL)
    output = cluster.run_tool("evict", "victim").stdout
    is_quarantined = cluster.list_slot_states("victim") == ["quarantined"]
    expect_true(("in quarantine" in output) == is_quarantined, f"evict printed {output!r}")
