"""A directory change must advance the mtime, also if a full thin pool has refused a stat's mark."""

import os
import struct

from bug_209_read_leases import build_clock_library
from harness import expect_true, register_case, write_file


def expect_new_time_after_refused_mark(cluster, writer, reader):
    os.mkdir(f"{writer}/directory")
    os.stat(f"{reader}/directory")
    os.mkdir(f"{writer}/directory/first")
    if not cluster.is_control:
        cluster.inject_fault("--no-space")
    old_time = os.stat(f"{reader}/directory").st_mtime_ns
    cluster.clear_faults()
    os.mkdir(f"{writer}/directory/second")
    expect_true(os.stat(f"{reader}/directory").st_mtime_ns != old_time, "mkdir kept st_mtime")


@register_case()
def check_directory_time_after_refused_mark(cluster):
    roots = cluster.start_nodes("writer", "reader", lease_seconds=20)
    expect_new_time_after_refused_mark(cluster, *roots)


@register_case(wrong_result="mkdir kept st_mtime", is_intermittent=True)
def check_change_by_host_with_late_clock(cluster):
    (reader,) = cluster.start_nodes("reader", lease_seconds=20)
    environment = build_clock_library(cluster)
    write_file(f"{cluster.directory}/clock-offset", struct.pack("=q", 5 * 10**9))
    writer = cluster.mount_node("writer", prefix=["env", *environment])
    expect_new_time_after_refused_mark(cluster, writer, reader)
