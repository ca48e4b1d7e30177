"""A file with three links stays charged to a project in which it has none, whose recount omits it."""

import json
import os

from harness import expect_equal, register_case, write_file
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
