"""Programs that skip holes must find the stores of a mapping that has not been synced."""

import os

from harness import expect_equal, expect_true, get_outcome, read_file, register_case
from system_calls import MIB, Mapping

CONTENTS = bytes(MIB) + b"x" * MIB
COMMANDS = {
    "cp": "cp node/file copy",
    "mv": "mv node/file copy",
    "tar": "tar -Scf archive node/file && tar -xOf archive > copy",
}


def store_into_hole(cluster):
    (node,) = cluster.start_nodes("node", mount_options="read_leases=on", lease_seconds=20)
    descriptor = os.open(f"{node}/file", os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, len(CONTENTS))
    Mapping(descriptor, len(CONTENTS)).store_bytes(MIB, CONTENTS[MIB:])
    return descriptor


@register_case(*COMMANDS)
def check_copy_has_stores(cluster, variant):
    store_into_hole(cluster)
    result = cluster.run_command("sh", "-c", COMMANDS[variant], cwd=cluster.directory)
    expect_equal((result.returncode, result.stderr), (0, ""), "the exit code and the messages")
    expect_true(read_file(f"{cluster.directory}/copy") == CONTENTS, "the copy differs")


@register_case()
def check_seek_finds_stores(cluster):
    descriptor = store_into_hole(cluster)
    expect_equal(get_outcome(os.lseek, descriptor, 0, os.SEEK_DATA), MIB, "SEEK_DATA")


@register_case()
def check_block_count_includes_stores(cluster):
    block_count = os.fstat(store_into_hole(cluster)).st_blocks
    expect_true(block_count >= MIB // 512, f"st_blocks is {block_count}")
