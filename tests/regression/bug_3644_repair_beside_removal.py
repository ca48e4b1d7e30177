"""`repair` of a healthy directory reports damage while a peer changes it."""

import os
import re
import shutil
import threading
import time

from harness import BackgroundCall, expect_equal, get_outcome, register_case, write_file
from snapshot_commands import run_diskbound


def replace_directory(cluster, directory, variant, has_ended):
    while not has_ended.is_set():
        os.makedirs(directory, exist_ok=True)
        for index in range(6):
            os.makedirs(f"{directory}/subdirectory", exist_ok=True)
            write_file(f"{directory}/{index}.tmp", b"data")
            os.rename(f"{directory}/{index}.tmp", f"{directory}/{index}")
        if variant == "remove_tree":
            run_diskbound(cluster, "remove-tree", directory)
        else:
            get_outcome(shutil.rmtree, directory)


@register_case("remove_tree", "unlink")
def check_repair_reports_no_damage(cluster, variant):
    operator, writer = cluster.start_nodes("operator", "writer", lease_seconds=20)
    cluster.inject_fault(
        "--initiator", "operator", "--kind", "read", "--latency", "10ms"
    )
    has_ended = threading.Event()
    if cluster.is_control:
        os.makedirs(f"{writer}/directory/subdirectory")
        has_ended.set()
    changes = BackgroundCall(
        replace_directory, cluster, f"{writer}/directory", variant, has_ended
    )
    end_time = time.monotonic() + 8
    while time.monotonic() < end_time:
        cluster.run_command(cluster.binary, "repair", f"{operator}/directory")
    has_ended.set()
    expect_equal(changes.receive_outcome(), "ok", "the writer's calls")
    expect_equal(
        re.findall(r"damage at.*", cluster.read_log("operator")), [], "the errors"
    )
    expect_equal(
        get_outcome(os.stat, f"{writer}/lost+found"), "ENOENT", "stat of lost+found"
    )
