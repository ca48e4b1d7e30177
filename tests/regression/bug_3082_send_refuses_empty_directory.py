"""Like tar, send archives an empty directory that the user may list but not search.

The control lets the user search it.
"""

import os

from harness import expect_equal, register_case
from snapshot_commands import run_diskbound

USER_ID = 1000


@register_case()
def check_listable_empty_directory_is_sent(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    project = f"{root}/project"
    os.makedirs(f"{project}/empty")
    os.chmod(f"{project}/empty", 0o755 if cluster.is_control else 0o744)
    os.chown(project, USER_ID, USER_ID)
    run_diskbound(cluster, "project", "create", project)
    run_diskbound(cluster, "snapshot", "create", f"{project}@first")
    command = (cluster.binary, "send", f"{project}@first", "--output", f"{project}/full")
    result = cluster.run_command(*command, user=USER_ID, group=USER_ID, extra_groups=[])
    expect_equal((result.returncode, result.stderr), (0, ""), "the result of send")
