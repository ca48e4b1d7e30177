"""A scrub that is interrupted every 12 s must end after a few uses of --resume (man/scrub).

The control omits the chmod of the directory.
"""

import os
import signal
import time

from harness import expect_true, register_case, write_file

RUN_SECONDS = 12
MAX_RUN_COUNT = 3


@register_case(wrong_result="the scrub is unfinished after 3 runs")
def check_resumed_scrub_ends(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=8)
    os.mkdir(f"{root}/scenes")
    # An uninterrupted scrub reads these in about 17 s.
    for index in range(400):
        write_file(f"{root}/scenes/{index}", bytes(256 << 10))
    time.sleep(cluster.lease_seconds + 3)

    for run_index in range(MAX_RUN_COUNT):
        command = cluster.binary, "scrub", cluster.device, "--resume", "--bandwidth", "6M"
        process_id = cluster.start_process(*command)
        deadline = time.monotonic() + RUN_SECONDS
        while cluster.poll_process(process_id) is None and time.monotonic() < deadline:
            time.sleep(0.1)
        if (exit_code := cluster.poll_process(process_id)) is not None:
            print(f"run {run_index + 1} has ended with exit code {exit_code}")
            assert exit_code == 0
            return
        os.kill(process_id, signal.SIGKILL)
        cluster.wait_for_exit(process_id)
        print(cluster.get_json("status")["unfinished_scrub"])
        if run_index == 0 and not cluster.is_control:
            os.chmod(f"{root}/scenes", 0o750)
    expect_true(False, f"the scrub is unfinished after {MAX_RUN_COUNT} runs")
