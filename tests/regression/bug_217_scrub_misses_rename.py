"""`scrub` beside renames, and after an interruption with renames. ScrubMoveTest has the others."""

import contextlib
import itertools
import json
import os
import signal
import threading

from harness import BackgroundCall, expect_equal, register_case, wait_until, write_file
from lun_file import get_inode_sector
from restores import damage_block


@contextlib.contextmanager
def repeat_in_background(function):
    is_finished = threading.Event()

    def repeat_function():
        for index in itertools.takewhile(lambda _: not is_finished.wait(0.01), itertools.count()):
            function(index)

    call = BackgroundCall(repeat_function)
    try:
        yield
    finally:
        is_finished.set()
    assert call.receive_outcome() == "ok"


@register_case()
def check_scrub_succeeds_beside_publisher(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    for name in "staging", "tiles", "slow":
        os.mkdir(f"{root}/{name}")

    def publish_tile(index):
        write_file(f"{root}/staging/{index}", b"tile")
        os.rename(f"{root}/staging/{index}", f"{root}/tiles/{index}")

    # Only the scrub reads this directory, once per walk.
    cluster.inject_fault("--sectors", get_inode_sector(f"{root}/slow"), "--latency", "300ms")
    with repeat_in_background(publish_tile):
        result = cluster.run_tool("scrub", check=False)
    expect_equal(result.returncode, 0, f"the exit code of scrub ({result.stdout})")


@register_case()
def check_resumed_scrub_verifies_renamed_files(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    data_sectors = []
    for name in "a", "b":
        os.mkdir(f"{root}/{name}")
        write_file(f"{root}/{name}/file", b"data")
        data_sectors.append(damage_block(cluster, f"{root}/{name}/file"))
        cluster.clear_faults()
    for name in "a", "b":
        for index in range(300):
            write_file(f"{root}/{name}/{index}", bytes(40_000))
    # The first checkpoint, after 10 s of 17 s, is in the directory that the scrub visits second.
    process_id = cluster.start_process(
        cluster.binary, "scrub", cluster.device, "--bandwidth", "1450K"
    )
    wait_until(
        lambda: cluster.get_json("status")["unfinished_scrub"], "the scrub has stored a checkpoint"
    )
    os.kill(process_id, signal.SIGKILL)
    cluster.wait_for_exit(process_id)
    for source, target in ("a", "b"), ("b", "a"):
        os.rename(f"{root}/{source}/file", f"{root}/{target}/moved")
    for sector in data_sectors:
        cluster.inject_fault("--fail", "--kind", "read", "--sectors", sector)
    report = json.loads(cluster.run_tool("scrub", "--resume", "--json", check=False).stdout)
    cluster.clear_faults()
    paths = sorted(problem["path"] for problem in report["problems"])
    expect_equal(paths, ["/a/moved", "/b/moved"], "the damaged paths")
