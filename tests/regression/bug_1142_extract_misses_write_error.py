"""`extract` reports a failed writeback of its output, even if another syncfs has seen the error."""

import os

from harness import expect_equal, register_case, wait_until, write_file
from lun_file import get_inode_sector

FILE_SIZE = 16 << 20


@register_case()
def check_error_seen_by_other_syncfs(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    write_file(f"{root}/first", os.urandom(FILE_SIZE))
    write_file(f"{root}/last", b"")
    last_sector = get_inode_sector(f"{root}/last")
    cluster.stop_nodes()

    # The output is ext4 on a thin device, whose pool has space for the metadata only.
    pool, output = f"{cluster.directory}/pool", f"{cluster.directory}/output"
    for command in (
        ["mkdir", pool, output],
        ["mount", "-t", "tmpfs", "-o", "size=100M", "tmpfs", pool],
        ["truncate", "--size", "64M", f"{pool}/disk"],
        ["mkfs.ext4", "-q", "-b4096", "-N64", f"{pool}/disk"],
        ["fallocate", "--length", "6M", f"{pool}/disk"],
        ["mount", "-o", "loop", f"{pool}/disk", output],
        ["mount", "-o", "remount,size=8M", pool],
    ):
        cluster.run_command(*command).check_returncode()

    cluster.inject_fault("--kind", "read", "--sectors", last_sector, "--hold")
    extract = cluster.start_process(
        cluster.binary, "extract", cluster.device, f"{output}/copy", log_name="extract"
    )
    wait_until(lambda: os.path.exists(f"{output}/copy/files/first"), "the first file is copied")
    assert cluster.run_command("sync", "--file-system", output).returncode != 0
    cluster.run_command("mount", "-o", "remount,size=100M", pool).check_returncode()
    cluster.clear_faults()
    expect_equal(cluster.wait_for_exit(extract), 8, "the exit code")
    assert "flush the output directory" in cluster.read_log("extract")
