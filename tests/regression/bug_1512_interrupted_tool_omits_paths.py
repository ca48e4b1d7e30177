"""A tool that cannot finish must have named the damaged files that it has found."""

import os
import signal

from harness import expect_true, register_case, wait_until, write_file
from restores import damage_block

COMMANDS = {
    "scrub": ["scrub"],
    "scrub_json": ["scrub", "--json"],
    "fsck": ["fsck", "--verify-data"],
    "extract_json": ["extract", "output", "--json"],
}


@register_case(*COMMANDS)
def check_path_precedes_the_end(cluster, variant):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    for name in "tile", "scene":
        write_file(f"{root}/{name}", b"data")
    tile_sector = damage_block(cluster, f"{root}/tile")
    scene_sector = damage_block(cluster, f"{root}/scene")
    cluster.clear_faults()
    cluster.stop_nodes()
    cluster.inject_fault("--fail", "--sectors", tile_sector)
    cluster.inject_fault("--latency", "100s", "--sectors", scene_sector)
    name, *arguments = COMMANDS[variant]
    process_id = cluster.start_process(
        cluster.binary, name, cluster.device, *arguments, log_name="tool", cwd=cluster.directory
    )

    def has_path():
        return '"/tile"' in cluster.read_log("tool")

    wait_until(
        lambda: has_path() or cluster.poll_process(process_id) is not None, "the tool names /tile"
    )
    expect_true(has_path(), f"the output is {cluster.read_log('tool')!r}")
    expect_true(cluster.poll_process(process_id) is None, "the tool names /tile only at its end")
    os.kill(process_id, signal.SIGKILL)
