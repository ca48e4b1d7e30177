"""A node must not grant two exclusive locks on a directory that a peer has moved."""

import fcntl
import os

from harness import expect_equal, get_outcome, register_case
from moved_directories import move_job, start_job_queue


@register_case("path", "working_directory")
def check_second_lock_is_refused(cluster, variant):
    node, peer = start_job_queue(cluster)
    fcntl.flock(os.open(f"{node}/queued/job", os.O_RDONLY), fcntl.LOCK_EX)
    move_job(peer)
    path = f"{node}/running/job"
    if variant == "working_directory":
        os.chdir(path)
        path = "."
    outcome = get_outcome(fcntl.flock, os.open(path, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
    expect_equal(outcome, "EAGAIN", "the second flock")
