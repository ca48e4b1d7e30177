"""The new path of a moved working directory must work while the kernel cannot move its dentry."""

import os
import time

from harness import (
    BackgroundCall,
    expect_equal,
    get_outcome,
    read_file,
    register_case,
    write_file,
)
from moved_directories import move_job, start_job_queue


@register_case()
def check_new_path_beside_slow_rename(cluster):
    node, peer = start_job_queue(cluster)
    write_file(f"{peer}/queued/job/result", b"data")
    os.makedirs(f"{peer}/tiles/scratch")
    write_file(f"{peer}/tiles/scratch/tile", b"")
    cluster.start_client().run_call(os.chdir, f"{node}/queued/job")
    # This rename holds the kernel's rename mutex until its intent on the directory arrives.
    first_sector = os.stat(f"{peer}/tiles").st_ino * 8
    sectors = f"{first_sector + 2}-{first_sector + 7}"
    cluster.inject_fault("--initiator", "node", "--kind", "caw", "--sectors", sectors, "--stall")
    local_rename = BackgroundCall(os.rename, f"{node}/tiles/scratch/tile", f"{node}/tiles/tile")
    time.sleep(1)
    move_job(peer)
    outcome = get_outcome(read_file, f"{node}/running/job/result")
    cluster.clear_faults()
    local_rename.receive_outcome()
    expect_equal(outcome, b"data", "the contents under the new path")
