"""`scrub` exits with 0 although directories changed during each of its walks."""

import os
import threading

from harness import BackgroundCall, expect_equal, register_case, write_file
from lun_file import get_inode_sector


@register_case(wrong_result=r"the result: \(0, False\),", is_intermittent=True)
def check_incomplete_scrub_exits_with_8(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    os.mkdir(f"{root}/queue")
    write_file(f"{root}/queue/a", b"synced")
    is_finished = threading.Event()

    def rename_repeatedly():
        while not is_finished.is_set():
            os.rename(f"{root}/queue/a", f"{root}/queue/b")
            os.rename(f"{root}/queue/b", f"{root}/queue/a")

    # Only the scrub reads this directory, once per walk.
    os.mkdir(f"{root}/slow")
    cluster.inject_fault("--sectors", get_inode_sector(f"{root}/slow"), "--latency", "1s")
    renames = BackgroundCall(rename_repeatedly)
    result = cluster.run_tool("scrub", check=False)
    is_finished.set()
    assert renames.receive_outcome() == "ok"
    expect_equal((result.returncode, "/queue" in result.stdout), (8, True), "the result")
    expect_equal(cluster.run_tool("scrub", check=False).returncode, 0, "the idle exit code")
