"""The unlink of a blocked file through /proc/self must not block its directory."""

import os
import time

from bug_316_dead_node_delays_others import expect_create_before_takeover
from bug_1071_unrelated_unlink_waits import block_write
from harness import BackgroundCall, register_case

PREFIXES = {"process": "/proc/self", "thread": "/proc/thread-self", "device": "/dev"}


@register_case(*PREFIXES)
def check_directory_stays_usable(cluster, variant):
    directory = block_write(cluster)
    BackgroundCall(
        os.unlink, f"{PREFIXES[variant]}/fd/{os.open(directory, os.O_PATH)}/source"
    )
    time.sleep(1)
    expect_create_before_takeover(cluster, directory)


@register_case("absolute", "relative", "working_directory")
def check_symbolic_link(cluster, variant):
    directory = block_write(cluster)
    target = f"/dev/fd/{os.open(directory, os.O_PATH)}"
    if variant == "relative":
        target = os.path.relpath(target, os.path.realpath(cluster.directory))
    elif variant == "working_directory":
        os.chdir(directory)
        target = "/proc/self/cwd"
    os.symlink(target, f"{cluster.directory}/link")
    BackgroundCall(os.unlink, f"{cluster.directory}/link/source")
    time.sleep(1)
    expect_create_before_takeover(cluster, directory)
