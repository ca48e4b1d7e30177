"""A blocked write delays only the changes of its own file's name."""

import os
import time

from bug_316_dead_node_delays_others import (
    expect_create_before_takeover,
    open_file_of_dead_writer,
)
from harness import BackgroundCall, expect_true, register_case


def block_write(cluster, prefix=()):
    """Returns the directory of the blocked file "source"."""
    directory, descriptor = open_file_of_dead_writer(cluster, prefix=prefix)
    os.mkdir(f"{directory}/directory")
    os.symlink(".", f"{directory}/self")
    os.symlink(f"{directory}/directory", f"{directory}/link")
    BackgroundCall(os.write, descriptor, b"x")
    time.sleep(1)
    return directory


@register_case()
def check_same_name_in_other_directory(cluster):
    directory = block_write(cluster)
    os.chdir(directory)
    descriptor = os.open(directory, os.O_PATH)
    for parent in (f"{directory}/directory", "directory", "link", ".."):
        for start_descriptor in (None, descriptor):
            os.mknod(f"{parent}/source")
            os.link(f"{parent}/source", "other")
            os.unlink(f"{parent}/source", dir_fd=start_descriptor)
            os.rename("other", f"{parent}/source")
            os.unlink(f"{parent}/source")
    expect_true("live" in cluster.list_slot_states("peer"), "a call waited for the takeover")


@register_case("bare_name", "descriptor", "symbolic_link", "parent")
def check_blocked_name_leaves_directory_usable(cluster, variant):
    directory = block_write(cluster)
    os.chdir("/" if variant == "descriptor" else directory)
    descriptor = os.open(directory, os.O_PATH) if variant == "descriptor" else None
    path = {"symbolic_link": "self/source", "parent": "directory/../source"}.get(variant, "source")
    BackgroundCall(lambda: os.unlink(path, dir_fd=descriptor))
    time.sleep(1)
    expect_create_before_takeover(cluster, directory)
