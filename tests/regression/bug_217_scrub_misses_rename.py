"""The renames that publish new files must not make `scrub` fail. ScrubMoveTest has the others."""

import contextlib
import itertools
import os
import threading

from harness import BackgroundCall, expect_equal, register_case, write_file
from lun_file import get_inode_sector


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
