"""syncfs must fail after the node has crashed with the caller's unsynced writes.

Before Linux 7.3, only the node makes the page of its loop device dirty again. `make test-sendfile`
runs such kernels. The control case stops the node with SIGTERM, which commits the writes.
"""

import os
import signal

from bug_116_syncfs_without_effect import call_syncfs
from bug_2755_syncfs_ignores_sigkill import KERNEL_VERSION
from harness import expect_equal, read_file, register_case

WRONG_RESULT = r"the contents after the results \[.*'ok'\]: b''"


@register_case(wrong_result=WRONG_RESULT if (6, 6) <= KERNEL_VERSION < (7, 3) else None)
def check_second_job_gets_an_error(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=10)
    jobs = [cluster.start_client() for _ in range(2)]
    descriptors = {
        job: job.run_call(os.open, f"{node}/file{index}", os.O_WRONLY | os.O_CREAT)
        for index, job in enumerate(jobs)
    }
    for job, descriptor in descriptors.items():
        job.run_call(os.write, descriptor, b"data")
    cluster.stop_node("node", signal.SIGTERM if cluster.is_control else signal.SIGKILL)
    outcomes = [job.get_outcome(call_syncfs, descriptor) for job, descriptor in descriptors.items()]
    if outcomes[-1] == "ok":
        expect_equal(read_file(f"{peer}/file1"), b"data", f"the contents after the results {outcomes}")
