"""A file with three links stays charged to a project in which it has none, whose recount omits it."""

import json
import os
import time

from harness import expect_equal, register_case, wait_until, write_file
from snapshot_commands import run_diskbound


@register_case(wrong_result=r"the files of both projects: 0,")
def check_file_counts_in_one_project(cluster):
    (root,) = cluster.start_nodes("node")
    for project in ("p", "q"):
        os.mkdir(f"{root}/{project}")
        run_diskbound(cluster, "project", "create", f"{root}/{project}")
    write_file(f"{root}/p/file", b"x")
    for name in ("first",) if cluster.is_control else ("first", "second"):
        os.link(f"{root}/p/file", f"{root}/q/{name}")
    os.unlink(f"{root}/p/file")
    run_diskbound(cluster, "project", "recount", f"{root}/p")
    _, *projects = json.loads(run_diskbound(cluster, "quota", "report", "--json", root))
    file_count = sum(project["used_files"] for project in projects)
    expect_equal(file_count, 1, "the files of both projects")


@register_case()
def check_files_return_after_deletion_of_linked_copy(cluster):
    file_count = 200
    root, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    for project in ("source", "copy", "other"):
        run_diskbound(cluster, "project", "create", f"{root}/{project}")
    run_diskbound(cluster, "quota", "set", f"{peer}/copy", "--bytes", "1G")

    def read_block_counts():
        projects = json.loads(run_diskbound(cluster, "quota", "report", "--json", root))
        return not any(project["is_counting"] for project in projects) and {
            os.path.basename(project["path"]): project["used_bytes"] // 4096 for project in projects
        }

    os.mkdir(f"{root}/source/first")
    for index in range(file_count):
        write_file(f"{root}/source/first/{index}", b"x")
    for target in ("source/second", "copy/third"):
        command = ["cp", "-al", f"{peer}/source/first", f"{peer}/{target}"]
        cluster.run_command(*command).check_returncode()
    # The links have requested a recount of the source, which would find the files too.
    assert wait_until(read_block_counts, "no recount is running")["copy"] == file_count
    cluster.run_command("rm", "-r", f"{peer}/copy/third").check_returncode()

    expected_counts = {"source": file_count, "copy": 0, "other": 0}
    deadline = time.monotonic() + 60
    while (
        block_counts := wait_until(read_block_counts, "no recount is running")
    ) != expected_counts and time.monotonic() < deadline:
        time.sleep(0.2)
    expect_equal(block_counts, expected_counts, "the blocks of the projects")
