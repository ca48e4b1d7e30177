"""A file from before the upgrade that leaves a project during its count stays charged to it."""

import json
import os

from frozen_volumes import serve_frozen_volume
from harness import expect_equal, register_case, wait_until
from lun_file import get_inode_sector
from snapshot_commands import run_diskbound


def wait_for_file_counts(cluster, mount):
    def read_file_counts():
        report = json.loads(run_diskbound(cluster, "quota", "report", mount, "--json"))
        is_counting = any(project["is_counting"] for project in report)
        counts = {os.path.basename(project["path"]): project["used_files"] for project in report}
        return not is_counting and (counts["source"], counts["target"])

    return wait_until(read_file_counts, "the counts have ended")


@register_case()
def check_moved_file_counts_in_its_project(cluster):
    serve_frozen_volume(cluster, "release-6eb1039")
    cluster.run_tool("upgrade", "--hosts-were-reset")
    cluster.run_tool("grow")
    cluster.run_tool("release-quarantine", "--all", "--host-was-reset")
    mover = cluster.mount_node("mover")
    os.mkdir(f"{mover}/source")
    os.rename(f"{mover}/tile-2", f"{mover}/source/tile")
    run_diskbound(cluster, "project", "create", f"{mover}/target")
    sector = get_inode_sector(f"{mover}/source/tile")
    counter = cluster.mount_node("counter")

    # The delayed read stands for the time that the count of a large project takes.
    if not cluster.is_control:
        selection = ["--initiator", "counter", "--kind", "read", "--sectors", f"{sector}-{sector}"]
        cluster.inject_fault("--hold", "--count", 1, *selection)
    creation = cluster.start_process(cluster.binary, "project", "create", f"{counter}/source")
    if cluster.is_control:
        cluster.wait_for_exit(creation)
        wait_for_file_counts(cluster, mover)
    else:
        wait_until(lambda: cluster.get_json("fault")["held"], "the count reads the inode")
    os.rename(f"{mover}/source/tile", f"{mover}/target/tile")
    cluster.inject_fault("--release")
    assert cluster.wait_for_exit(creation) == 0

    counts = wait_for_file_counts(cluster, mover)
    expect_equal(counts, (0, 1), "the file counts of source and target")
