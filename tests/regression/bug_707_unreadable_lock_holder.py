"""A node that cannot read a process's descriptors still refuses it while it has a lost lock."""

import pathlib

from harness import expect_equal, read_file, register_case, wait_until, write_file
from lock_calls import revoke_locks
from system_calls import UNPRIVILEGED_ID
from transfer_calls import NO_PTRACE_PREFIX

JOB = """(until [ -e ../start ]; do sleep 0.1; done; echo stale >catalog; echo finished) &"""


@register_case()
def check_inherited_lock(cluster):
    (peer,) = cluster.start_nodes("peer")
    root = cluster.mount_node("node", "allow_unsupported_host", NO_PTRACE_PREFIX)
    write_file(f"{root}/catalog", b"newer")
    for path in (cluster.directory, root, f"{root}/catalog"):
        pathlib.Path(path).chmod(0o777)
    locker_id = cluster.start_process("flock", "lock", "-c", JOB, cwd=root, user=UNPRIVILEGED_ID)
    assert cluster.wait_for_exit(locker_id) == 0
    revoke_locks(cluster, "node")
    pathlib.Path(cluster.directory, "start").touch()
    wait_until(lambda: "finished" in cluster.read_log("processes"), "the job has finished")
    expect_equal(read_file(f"{peer}/catalog"), b"newer", "the catalog")
