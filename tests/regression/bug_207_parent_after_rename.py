"""getcwd and ".." must follow a peer's rename as soon as it has returned."""

import os

from harness import expect_equal, get_outcome, register_case
from moved_directories import move_job, start_job_queue


@register_case("open_directory", "path_descriptor", "symbolic_link")
def check_parent_of_descriptor(cluster, variant):
    node, peer = start_job_queue(cluster)
    os.symlink("../state", f"{peer}/queued/job/link")
    flags = os.O_PATH if variant == "path_descriptor" else os.O_RDONLY
    directory = os.open(f"{node}/queued/job", flags)
    move_job(peer)
    path = "link" if variant == "symbolic_link" else "../state"
    state = get_outcome(lambda: os.read(os.open(path, os.O_RDONLY, dir_fd=directory), 16))
    expect_equal(state, b"running", path)


@register_case("fast_node", "slow_node")
def check_getcwd(cluster, variant):
    node, peer = start_job_queue(cluster, mount_options="default_permissions")
    os.chdir(f"{node}/queued/job")
    if variant == "slow_node":
        cluster.inject_fault("--initiator", "node", "--kind", "read", "--latency", "300ms")
    move_job(peer)
    expect_equal(get_outcome(os.getcwd), f"{node}/running/job", "getcwd")


@register_case(wrong_result="getcwd: '[^']*/queued/job',")
def check_getcwd_after_takeover(cluster):
    """The kernel answers getcwd without a request."""
    node, peer = start_job_queue(cluster)
    os.chdir(f"{node}/queued/job")
    cluster.inject_fault("--initiator", "node", "--stall")
    cluster.run_tool("evict", "node")
    move_job(peer)
    expect_equal(get_outcome(os.getcwd), f"{node}/running/job", "getcwd")
