"""An automatic recount must not give ENOSPC to a job whose use of space is constant (B12, S3).

The control removes the directory with rmdir, which starts no count.
"""

import os
import signal
import time

from bug_3643_count_fills_users_space import USER_ID, write_as_user
from harness import expect_equal, register_case, write_file
from snapshot_commands import run_diskbound

SCENE_MEGABYTE_COUNT = 5


@register_case("no_fault", "crash")
def check_replacing_files_succeeds(cluster, variant):
    counter, writer = cluster.start_nodes("counter", "writer", size="1300M", lease_seconds=20)
    project = f"{writer}/project"
    run_diskbound(cluster, "project", "create", project)
    os.chown(project, USER_ID, USER_ID)
    os.mkdir(f"{project}/scratch")
    cluster.run_command("mkdir", "-p", f"{counter}/project" + "/d" * 1200).check_returncode()
    paths = []
    while (statistics := os.statvfs(writer)).f_bfree > 0.055 * statistics.f_blocks:
        paths.append(f"{project}/scene{len(paths)}")
        write_file(paths[-1], bytes(SCENE_MEGABYTE_COUNT << 20))
    # The count of the chain then takes about 30 s, as that of a few million files does.
    cluster.inject_fault("--kind", "read", "--latency", "8ms")

    if cluster.is_control:
        os.rmdir(f"{counter}/project/scratch")
    else:
        run_diskbound(cluster, "remove-tree", f"{counter}/project/scratch")
    if variant == "crash":
        time.sleep(2)
        cluster.stop_node("counter", signal.SIGKILL)
        # Until the takeover, no deleted file would be freed without a count either.
        cluster.run_tool("evict", "counter")
    errors = []
    for path in paths[:100]:
        os.unlink(path)
        if (outcome := write_as_user(cluster, path, SCENE_MEGABYTE_COUNT)) != "ok":
            errors.append(outcome)
        time.sleep(0.2)
    print(f"{len(errors)} of 100 files have failed")
    expect_equal(errors[:1], [], "the errors")
