"""A lookup of a working directory's old name, beside its rename, must not make getcwd fail."""

import os
import time

from harness import expect_equal, register_case

ROUND_COUNT = 25
RESTORATION_TIMEOUT_SECONDS = 5


def poll_until_missing(path):
    while os.path.exists(path):
        pass


def occupy_processor():
    while True:
        pass


@register_case()
def check_getcwd_after_raced_rename(cluster):
    (node,) = cluster.start_nodes("node", lease_seconds=20)
    os.mkdir(f"{node}/0")
    # The poller applies its reply late, because a busy process has priority on its processor.
    worker, poller, busy_client = (cluster.start_client() for _ in range(3))
    for client in (poller, busy_client):
        os.sched_setaffinity(client.process_id, {min(os.sched_getaffinity(0))})
    busy_client.start_call(occupy_processor)
    worker.run_call(os.chdir, f"{node}/0")
    for index in range(ROUND_COUNT):
        poller.start_call(poll_until_missing, f"{node}/{index}")
        time.sleep(0.05)
        os.rename(f"{node}/{index}", f"{node}/{index + 1}")
        poller.receive_outcome()
        deadline = time.monotonic() + RESTORATION_TIMEOUT_SECONDS
        while (path := worker.get_outcome(os.getcwd)) == "ENOENT" and time.monotonic() < deadline:
            time.sleep(0.01)
        expect_equal(path, f"{node}/{index + 1}", f"the result of getcwd after rename {index}")
