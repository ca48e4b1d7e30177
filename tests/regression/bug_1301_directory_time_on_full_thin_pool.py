"""A directory change must advance the mtime, also if a full thin pool has refused a stat's mark."""

import os

from harness import expect_true, register_case


@register_case()
def check_directory_time_after_refused_mark(cluster):
    writer, reader = cluster.start_nodes("writer", "reader", lease_seconds=20)
    os.mkdir(f"{writer}/directory")
    os.stat(f"{reader}/directory")
    os.mkdir(f"{writer}/directory/first")
    if not cluster.is_control:
        cluster.inject_fault("--no-space")
    old_time = os.stat(f"{reader}/directory").st_mtime_ns
    cluster.clear_faults()
    os.mkdir(f"{writer}/directory/second")
    expect_true(os.stat(f"{reader}/directory").st_mtime_ns != old_time, "mkdir changed st_mtime")
