"""Two descriptors of a moved directory must exclude each other if both lock after their opens."""

import fcntl
import os

from harness import expect_equal, get_outcome, register_case
from moved_directories import move_job, start_job_queue


# The node moves the dentry itself if the directory has been open for some seconds.
@register_case(wrong_result="the second flock: 'ok',", is_intermittent=True)
def check_locks_after_open_through_path_descriptor(cluster):
    node, peer = start_job_queue(cluster)
    first = os.open(f"{node}/queued/job", os.O_RDONLY)
    move_job(node if cluster.is_control else peer)
    path_descriptor = os.open(f"{node}/running/job", os.O_PATH)
    second = os.open(f"/proc/self/fd/{path_descriptor}", os.O_RDONLY)
    fcntl.flock(first, fcntl.LOCK_EX)
    outcome = get_outcome(fcntl.flock, second, fcntl.LOCK_EX | fcntl.LOCK_NB)
    expect_equal(outcome, "EAGAIN", "the second flock")
