"""A fallocate that waits for a paused node must give EIO, not ESTALE, after the takeover."""

import concurrent.futures
import os
import time

from framework import CaseSkipped
from harness import expect_equal, get_outcome, register_case


@register_case()
def check_fallocate_error_during_takeover(cluster):
    writer, _ = cluster.start_nodes("writer", "peer")
    descriptors = [os.open(f"{writer}/{index}", os.O_CREAT | os.O_RDWR) for index in range(8)]
    for descriptor in descriptors:
        os.write(descriptor, b"unsynced")
    cluster.pause_until_takeover("writer")
    if cluster.is_control:
        cluster.resume_until_rejoin("writer")
    with concurrent.futures.ThreadPoolExecutor(len(descriptors)) as executor:
        calls = [
            executor.submit(get_outcome, os.posix_fallocate, descriptor, 0, 20000)
            for descriptor in descriptors
        ]
        time.sleep(0.2)
        cluster.resume_until_rejoin("writer")
        errors = {call.result() for call in calls} - {"ok"}
    if not errors:
        raise CaseSkipped("all writes were committed before the pause")
    expect_equal(errors, {"EIO"}, "the errors of fallocate")
