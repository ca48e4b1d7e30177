"""The recounts of three projects that share hard links must end on an idle volume (Q12, Q13).

The control has two projects.
"""

import json
import os
import time

from harness import expect_equal, register_case, write_file
from snapshot_commands import run_diskbound

FILE_COUNT = 200
TIMEOUT_SECONDS = 60


def count_pending_recounts(cluster, root):
    report = json.loads(run_diskbound(cluster, "quota", "report", root, "--json"))
    return sum(row["is_counting"] for row in report)


@register_case()
def check_recounts_end(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    projects = [f"{root}/project{index}" for index in range(2 if cluster.is_control else 3)]
    for project in projects:
        run_diskbound(cluster, "project", "create", project)
    for index in range(FILE_COUNT):
        first = projects[index % len(projects)]
        write_file(f"{first}/{index}", b"data")
        for project in set(projects) - {first}:
            os.link(f"{first}/{index}", f"{project}/{index}")

    run_diskbound(cluster, "project", "recount", projects[0])
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while (count := count_pending_recounts(cluster, root)) and time.monotonic() < deadline:
        time.sleep(0.5)
    expect_equal(count, 0, "the projects that are being counted")
