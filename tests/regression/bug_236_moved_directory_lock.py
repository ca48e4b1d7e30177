"""A node must not grant two exclusive locks on a directory that a peer has moved."""

import fcntl
import os
import time

from harness import expect_equal, expect_true, get_outcome, register_case, wait_until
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


def rename_between_directories(directory):
    while True:
        os.rename(f"{directory}/file", f"{directory}/child/file")
        os.rename(f"{directory}/child/file", f"{directory}/file")


def lock_directory(path):
    fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)


@register_case()
def check_second_lock_beside_local_renames(cluster):
    """The kernel moves no dentry while a rename between directories is running."""
    node, peer = start_job_queue(cluster)
    lock_directory(f"{node}/queued/job")
    cluster.inject_fault("--initiator", "node", "--kind", "caw", "--latency", "200ms")
    for index in range(3):
        os.makedirs(f"{peer}/{index}/child")
        os.mknod(f"{peer}/{index}/file")
        cluster.start_client().start_call(rename_between_directories, f"{node}/{index}")
    wait_until(lambda: os.path.exists(f"{peer}/2/child/file"), "the renames have started")
    move_job(peer)
    start_time = time.monotonic()
    outcome = get_outcome(lock_directory, f"{node}/running/job")
    duration = time.monotonic() - start_time
    # The move can succeed between two renames.
    expect_true(outcome in ("ETIMEDOUT", "EAGAIN"), f"the second open and flock give {outcome}")
    # Bug 2420.
    expect_true(duration < 20, f"the open took {duration:.0f} s, with a lease period of 20 s")


@register_case()
def check_second_lock_through_path_descriptor(cluster):
    node, peer = start_job_queue(cluster)
    lock_directory(f"{node}/queued/job")
    move_job(peer)
    descriptor = os.open(f"{node}/running/job", os.O_PATH)
    outcome = get_outcome(lock_directory, f"/proc/self/fd/{descriptor}")
    expect_true(outcome in ("ESTALE", "EAGAIN"), f"the second open and flock give {outcome}")
    expect_equal(get_outcome(lock_directory, f"{node}/running/job"), "EAGAIN", "a lock by path")
