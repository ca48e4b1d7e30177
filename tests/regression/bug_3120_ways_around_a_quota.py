"""A file grows in one project, and an unlink there moves it into another beyond its quota."""

import json
import os

from harness import expect_true, get_outcome, register_case, write_file
from snapshot_commands import run_diskbound

MAX_BYTES = 4_000_000
FILE_SIZE = 1 << 20


def grow_while_linked_elsewhere(path, outside_path, has_third_link):
    write_file(path, b"")
    if has_third_link:
        os.link(path, f"{path}.third")
    os.link(path, f"{path}.link")
    os.rename(f"{path}.link", outside_path)
    write_file(path, bytes(FILE_SIZE))
    os.unlink(outside_path)
    if has_third_link:
        os.unlink(f"{path}.third")


def grow_linked_files(cluster, variant):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    os.mkdir(f"{root}/p")
    run_diskbound(cluster, "project", "create", f"{root}/p")
    run_diskbound(cluster, "quota", "set", f"{root}/p", "--bytes", MAX_BYTES)
    run_diskbound(cluster, "project", "create", f"{root}/q")
    if variant == "two_quotas":
        run_diskbound(cluster, "quota", "set", f"{root}/q", "--bytes", MAX_BYTES)
    for index in range(10):
        path = f"{root}/p/{index}"
        if cluster.is_control:
            get_outcome(write_file, path, bytes(FILE_SIZE))
        else:
            get_outcome(grow_while_linked_elsewhere, path, f"{root}/q/link{index}", variant == "three_links")
    (report,) = json.loads(run_diskbound(cluster, "quota", "report", "--json", f"{root}/p"))
    expect_true(
        report["used_bytes"] <= MAX_BYTES + FILE_SIZE,
        f"used_bytes is {report['used_bytes']}, and max_bytes {MAX_BYTES}",
    )


@register_case()
def check_usage_stays_within_quota(cluster):
    grow_linked_files(cluster, "two_links")


@register_case("two_quotas", "three_links", wrong_result=r"used_bytes is ([6-9]\d{6}|10485760),")
def check_usage_stays_within_quota_with(cluster, variant):
    grow_linked_files(cluster, variant)
