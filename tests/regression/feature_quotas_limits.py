"""Quotas on real mounts."""

import itertools
import json
import os
import signal

from harness import (
    BackgroundCall,
    expect_equal,
    expect_true,
    get_outcome,
    register_case,
    set_user,
    write_file,
)
from snapshot_commands import expect_clean_volume, get_error, run_diskbound

CHUNK_SIZE = 128 << 10


def get_usage(cluster, project):
    report = json.loads(run_diskbound(cluster, "quota", "report", "--json", project))
    return report[0]["used_bytes"], report[0]["used_files"]


def measure_usage(project):
    entries = list(os.scandir(project))
    return sum(entry.stat().st_blocks * 512 for entry in entries), len(entries)


def write_files(prefix):
    for index in itertools.count():
        with open(f"{prefix}-{index}", "wb", buffering=0) as file:
            file.writelines(bytes(CHUNK_SIZE) for _ in range(20))


@register_case("kill", "pause")
def check_limit_holds_beside_a_failed_node(cluster, variant):
    limit = 100_000_000
    victim, *writers = cluster.start_nodes("victim", "first", "second")
    os.mkdir(f"{victim}/p")
    write_file(f"{victim}/p/adopted", bytes(CHUNK_SIZE))
    run_diskbound(cluster, "project", "create", f"{victim}/p")
    run_diskbound(cluster, "quota", "set", f"{writers[0]}/p", "--bytes", "100M")
    for index in range(10):
        write_file(f"{victim}/p/{index}", bytes(CHUNK_SIZE))
    cluster.signal_node(
        "victim", signal.SIGKILL if variant == "kill" else signal.SIGSTOP
    )
    expect_equal(
        get_usage(cluster, f"{writers[1]}/p"), (11 * CHUNK_SIZE, 11), "the usage"
    )

    calls = [
        BackgroundCall(write_files, f"{root}/p/{os.path.basename(root)}")
        for root in writers
    ]
    expect_equal(
        [call.receive_outcome() for call in calls], ["EDQUOT"] * 2, "the outcomes"
    )
    used_bytes, _ = usage = get_usage(cluster, f"{writers[0]}/p")
    expect_equal(usage, measure_usage(f"{writers[1]}/p"), "the usage at the limit")
    expect_true(
        abs(used_bytes - limit) <= limit / 100, f"the project has {used_bytes} bytes"
    )
    space = os.statvfs(f"{writers[0]}/p/adopted")
    expect_true(
        space.f_bavail * space.f_frsize <= limit / 100, f"statvfs shows {space}"
    )
    write_file(f"{writers[0]}/outside", bytes(10 * CHUNK_SIZE))

    cluster.wait_for_takeover("victim")
    if variant == "kill":
        cluster.stop_node("victim", signal.SIGKILL)
        cluster.mount_node("victim")
    else:
        cluster.resume_until_rejoin("victim")
    os.unlink(f"{victim}/p/first-0")
    write_file(f"{writers[1]}/p/after", bytes(CHUNK_SIZE))
    usage = measure_usage(f"{victim}/p")
    expect_equal(get_usage(cluster, f"{victim}/p"), usage, "the usage after the rejoin")
    recounted = json.loads(
        run_diskbound(cluster, "project", "recount", "--json", f"{victim}/p")
    )
    expect_equal(
        (recounted["used_bytes"], recounted["used_files"]), usage, "the recount"
    )
    expect_clean_volume(cluster)
    expect_equal(
        cluster.get_json("fsck")["usage_differences"], [], "the differences of fsck"
    )


@register_case()
def check_file_limit_and_invalid_arguments(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    os.makedirs(f"{root}/tree/a/b")
    run_diskbound(cluster, "project", "create", f"{root}/p")
    run_diskbound(cluster, "quota", "set", f"{root}/p/", "--files", "2")
    expect_equal(
        get_outcome(os.rename, f"{root}/tree", f"{root}/p/tree"), "EDQUOT", "a move"
    )
    os.rename(f"{root}/tree/a", f"{root}/p/a")
    expect_equal(get_outcome(os.mkdir, f"{root}/p/new"), "EDQUOT", "a mkdir")
    expect_equal(os.statvfs(f"{root}/p/a/b").f_files, 2, "f_files")
    for expected, *arguments in [
        ("--bytes, --files", f"{root}/p"),
        ("at least 4096", f"{root}/p", "--bytes", "50"),
        ("project create", f"{root}/tree", "--bytes", "1G"),
    ]:
        error = get_error(cluster, "quota", "set", *arguments)
        expect_true(expected in error, f"{arguments} printed {error!r}")
    run_diskbound(cluster, "quota", "set", f"{root}/p", "--files", "0")
    os.mkdir(f"{root}/p/new")


@register_case()
def check_root_keeps_a_reserve(cluster):
    (root,) = cluster.start_nodes("node", size="1500M", lease_seconds=20)
    os.chmod(cluster.directory, 0o755)
    os.chmod(root, 0o777)
    client = cluster.start_client()
    # This imports the module, which the user may not be able to read.
    assert client.run_call(measure_usage, root) == (0, 0)
    client.run_call(set_user, 4321)
    expect_equal(
        client.get_outcome(write_files, f"{root}/user"), "ENOSPC", "the user's writes"
    )
    space = client.run_call(os.statvfs, root)
    expect_true(
        space.f_bavail * space.f_frsize < 10 * CHUNK_SIZE,
        f"the user's statvfs: {space}",
    )
    expect_equal(
        get_outcome(write_file, f"{root}/root", bytes(15_000_000)), "ok", "root's write"
    )
    expect_equal(
        client.get_outcome(os.mkdir, f"{root}/new"), "ENOSPC", "the user's mkdir"
    )
    for index in range(40):
        client.run_call(os.unlink, f"{root}/user-{index}")
    expect_equal(
        client.get_outcome(write_file, f"{root}/again", b"data"), "ok", "a later write"
    )
