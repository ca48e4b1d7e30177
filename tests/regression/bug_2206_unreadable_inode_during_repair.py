"""The quota applies to a file whose inode was unreadable while `repair` rebuilt its directory."""

import os

from bug_2603_quota_after_directory_repair import append_mebibytes
from harness import expect_equal, get_outcome, register_case, write_file
from lun_file import get_inode_sector
from restores import STATE_INDEX
from snapshot_commands import run_diskbound


@register_case(wrong_result=r"the outcome of 20 MiB of appends: 'ok'")
def check_quota_applies_after_the_inode_works_again(cluster):
    root, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    project = f"{root}/project"
    run_diskbound(cluster, "project", "create", project)
    os.mkdir(f"{project}/tiles")
    write_file(f"{project}/tiles/file", b"data")
    file_sector = get_inode_sector(f"{project}/tiles/file")
    for sector in (get_inode_sector(f"{project}/tiles") + STATE_INDEX, file_sector):
        cluster.inject_fault("--fail", "--sectors", sector)
    run_diskbound(cluster, "repair", f"{project}/tiles")
    cluster.clear_faults()
    run_diskbound(cluster, "quota", "set", project, "--bytes", "5M")
    outcome = get_outcome(append_mebibytes, f"{peer}/project/tiles/file", 20)
    expect_equal(outcome, "EDQUOT", "the outcome of 20 MiB of appends")
