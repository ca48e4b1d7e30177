"""trim must return deleted data to a thin LUN, and a late unmap must destroy nothing."""

import json
import os
import pathlib

from harness import (
    expect_equal,
    expect_true,
    read_file,
    register_case,
    wait_until,
    write_file,
)

FILE_SIZE = 48 << 20


def get_mapped_size(cluster):
    segments = pathlib.Path(cluster.directory, "lun").glob("segment-*")
    return sum(segment.stat().st_blocks * 512 for segment in segments)


def write_and_delete_file(cluster, root):
    """Unmounts `root`, which frees the file and the node's window."""
    write_file(f"{root}/kept", b"kept")
    write_file(f"{root}/deleted", b"x" * FILE_SIZE)
    os.unlink(f"{root}/deleted")
    wait_until(
        lambda: cluster.get_json("status")["used_bytes"] < 1 << 20, "the file is freed"
    )
    cluster.stop_node(os.path.basename(root))


@register_case()
def check_deleted_data_is_unmapped(cluster):
    cluster.start_server(is_persistent=True)
    cluster.run_tool("mkfs", "--lease-period", "8s")
    root = cluster.mount_node("node")
    write_and_delete_file(cluster, cluster.mount_node("writer"))
    mapped_size = get_mapped_size(cluster)
    result = cluster.run_command(cluster.binary, "trim", "--json", f"{root}/")
    expect_equal(result.returncode, 0, f"the exit code with {result.stderr!r}")
    expect_true(
        json.loads(result.stdout)["unmapped_bytes"] > FILE_SIZE * 3 // 4, result.stdout
    )
    wait_until(
        lambda: get_mapped_size(cluster) < mapped_size - FILE_SIZE // 2,
        "the LUN has shrunk",
    )
    expect_equal(read_file(f"{root}/kept"), b"kept", "the other file")
    result = cluster.run_command(cluster.binary, "trim", cluster.directory)
    expect_true("not a Diskbound mount" in result.stderr, result.stderr)


@register_case()
def check_late_unmap_destroys_nothing(cluster):
    victim, peer, writer = cluster.start_nodes("victim", "peer", "writer", size="256M")
    write_and_delete_file(cluster, writer)
    cluster.inject_fault("--kind", "unmap", "--hold")
    cluster.start_process(cluster.binary, "trim", victim)
    wait_until(lambda: cluster.get_json("fault")["held"], "an unmap is held")
    cluster.pause_until_takeover("victim")
    contents = b"y" * (os.statvfs(peer).f_bavail * 4096 - (12 << 20))
    write_file(f"{peer}/filler", contents)
    cluster.inject_fault("--release")
    expect_equal(cluster.get_json("scrub")["problems"], [], "the problems")
