"""`quota set` and `project recount` return while directories keep moving into the project."""

import itertools
import os
import subprocess
import threading
import time

from harness import BackgroundCall, expect_equal, register_case
from snapshot_commands import run_diskbound

COMMANDS = {"quota": ["quota", "set", "--bytes", "1G"], "recount": ["project", "recount"]}


def move_directories(mount, has_ended):
    for index in itertools.count():
        os.mkdir(f"{mount}/scratch/{index}")
        os.rename(f"{mount}/scratch/{index}", f"{mount}/products/{index}")
        if has_ended.wait(0.2):
            return


@register_case(*COMMANDS)
def check_command_returns(cluster, variant):
    operator, mover = cluster.start_nodes("operator", "mover", lease_seconds=20)
    for name in ("scratch", "products"):
        run_diskbound(cluster, "project", "create", f"{operator}/{name}")
    # A count then takes about a second, which is longer than the pause between two renames.
    os.makedirs(f"{operator}/products" + "/d" * 100)
    cluster.inject_fault("--latency", "2ms")
    has_ended = threading.Event()
    if cluster.is_control:
        has_ended.set()
    moves = BackgroundCall(move_directories, mover, has_ended)
    time.sleep(1)
    try:
        command = [cluster.binary, *COMMANDS[variant], f"{operator}/products"]
        outcome = cluster.run_command(*command, timeout=80).returncode
    except subprocess.TimeoutExpired:
        outcome = "BLOCKED"
    has_ended.set()
    expect_equal(moves.receive_outcome(), "ok", "the renames")
    expect_equal(outcome, 0, "the exit code")
