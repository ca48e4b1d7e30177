"""A read of a sector whose medium error takes 4 s."""

import json

from harness import (
    expect_equal,
    get_outcome,
    read_file,
    register_case,
    wait_until,
    write_file,
)

TILE_SIZE = 32768


@register_case()
def check_slow_medium_error_gives_eio(cluster):
    trace = f"{cluster.directory}/trace"
    writer, reader = cluster.start_nodes(
        "writer", "reader", lease_seconds=20, server_arguments=("--trace", trace)
    )
    write_file(f"{writer}/tile", b"x" * TILE_SIZE)
    commands = map(json.loads, read_file(trace).split(b"\n")[:-1])
    writes = [item for item in commands if item["kind"] == "write" and item["length"] == TILE_SIZE]
    sector = writes[-1]["sector"] + 1
    cluster.inject_fault("--kind", "read", "--sectors", sector, "--fail", "--latency", "4s")
    expect_equal(get_outcome(read_file, f"{reader}/tile"), "EIO", "the read")
    wait_until(
        lambda: f"damage at sector {sector} " in cluster.read_log("reader"), "the sector is logged"
    )
