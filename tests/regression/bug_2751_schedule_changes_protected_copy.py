"""A node on a write-protected copy runs no snapshot schedule.

The writer's clock is a day behind, so the copy is a day old. The control mounts the copy on the day of
the writer.
"""

import os
import time

from harness import (
    expect_equal,
    get_outcome,
    read_file,
    register_case,
    wait_until,
    write_file,
)
from snapshot_commands import run_diskbound

CLOCK_SOURCE = b"""
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock_id, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock_id, time);
  time->tv_sec -= clock_id == CLOCK_REALTIME ? 86400 : 0;
  return result;
}
"""


def build_clock_prefix(cluster):
    """Returns a command prefix that sets CLOCK_REALTIME back by one day."""
    source, library = f"{cluster.directory}/clock.c", f"{cluster.directory}/clock.so"
    write_file(source, CLOCK_SOURCE)
    cluster.run_command("gcc", "-shared", "-fPIC", "-o", library, source).check_returncode()
    return ["env", f"LD_PRELOAD={library}"]


@register_case()
def check_snapshots_of_protected_copy_stay(cluster):
    prefix = () if cluster.is_control else build_clock_prefix(cluster)
    (root,) = cluster.start_nodes("writer", prefix=prefix)
    project = f"{root}/p"
    run_diskbound(cluster, "project", "create", project)
    write_file(f"{project}/scene.tif", b"data")
    run_diskbound(cluster, "snapshot", "schedule", project, "--keep-daily", 1)
    (name,) = wait_until(lambda: os.listdir(f"{project}/.snapshots"), "the schedule has run")
    os.unlink(f"{project}/scene.tif")
    cluster.stop_node("writer")

    cluster.inject_fault("--initiator", "reader", "--no-space")
    snapshots = cluster.mount_node("reader", "ro") + "/p/.snapshots"
    path = f"{snapshots}/{name}/scene.tif"
    print("at the mount:", os.listdir(snapshots), get_outcome(read_file, path))
    time.sleep(cluster.lease_seconds * 2)
    print("later:", os.listdir(snapshots))
    expect_equal(get_outcome(read_file, path), b"data", f"the file in {name}")
