"""syncfs of an overlay must fail if the node cannot commit the writes to its upper directory.

Before Linux 7.3, the node must find the caller in /proc. `make test-sendfile` runs such kernels.
The control case passes a descriptor of the volume to syncfs.
"""

import os
import signal

from bug_116_syncfs_without_effect import call_syncfs
from framework import CaseSkipped
from harness import expect_true, read_file, register_case


@register_case()
def check_syncfs_on_full_pool(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=10)
    lower, merged = f"{cluster.directory}/lower", f"{cluster.directory}/merged"
    for directory in lower, merged, f"{node}/upper", f"{node}/work":
        os.mkdir(directory)
    options = f"lowerdir={lower},upperdir={node}/upper,workdir={node}/work"
    if cluster.run_command("mount", "-t", "overlay", "-o", options, "overlay", merged).returncode:
        raise CaseSkipped("overlayfs is not available")
    job = cluster.start_client()
    directory = job.run_call(os.open, node if cluster.is_control else merged, os.O_RDONLY)
    descriptor = job.run_call(os.open, f"{merged}/file", os.O_WRONLY | os.O_CREAT)
    cluster.inject_fault("--kind", "write", "--no-space", "--latency", "2s")
    job.run_call(os.write, descriptor, b"data")
    outcome = job.get_outcome(call_syncfs, directory)
    cluster.stop_node("node", signal.SIGKILL)
    cluster.clear_faults()
    contents = read_file(f"{peer}/upper/file")
    expect_true(
        outcome != "ok" or contents == b"data", f"syncfs gives ok, but the contents are {contents}"
    )
