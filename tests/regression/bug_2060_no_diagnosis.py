"""A node's errors, locks and changes were invisible from other hosts."""

import fcntl
import json
import os
import re
import signal

from harness import (
    expect_equal,
    expect_true,
    get_outcome,
    read_file,
    register_case,
    wait_until,
    write_file,
)
from restores import damage_block


def run_diskbound(cluster, *arguments):
    return cluster.run_command(cluster.binary, *arguments)


def list_events(cluster):
    return list(
        map(json.loads, cluster.run_tool("events", "--json").stdout.splitlines())
    )


def get_reports(cluster):
    return {
        node["name"]: node["report"] for node in cluster.get_json("status")["nodes"]
    }


@register_case()
def check_error_is_visible_on_other_hosts(cluster):
    (peer,) = cluster.start_nodes("peer", lease_seconds=20)
    path = f"{peer}/scene\nline"
    write_file(path, os.urandom(8192))
    reader = cluster.mount_node("reader", "read_leases=on,io_timeout=5min")
    wait_until(
        lambda: all(get_reports(cluster).values()), "both nodes have stored a report"
    )
    report = get_reports(cluster)["reader"]
    expect_equal(
        report["release"], run_diskbound(cluster, "--version").stdout.strip(), "release"
    )
    expect_true("io_timeout=300s,read_leases=on" in report["options"], str(report))
    wait_until(
        lambda: (
            run_diskbound(cluster, "status", f"{peer}/", "--check").stdout
            == "healthy\n"
        ),
        "the volume is healthy",
    )

    cluster.stop_node("peer")
    sector = damage_block(cluster, f"{reader}/scene\nline")
    expect_equal(get_outcome(read_file, f"{reader}/scene\nline"), "EIO", "the read")
    wait_until(
        lambda: get_reports(cluster)["reader"]["error_count"] > 0,
        "the error is counted",
    )
    result = cluster.run_tool("status", "--check", check=False)
    expect_true(
        result.returncode == 1 and f"damage at sector {sector}" in result.stdout, result
    )
    metrics = cluster.run_tool("metrics").stdout
    expect_true(re.search(r'node_errors_total\{.*"reader"\} [1-9]', metrics), metrics)

    cluster.stop_node("reader")
    events = [
        (event["node"], event["severity"], event["message"])
        for event in list_events(cluster)
    ]
    for node, severity, text in [
        ("reader", "error", f"sector {sector}"),
        ("peer", "info", "joined"),
    ]:
        expect_true(
            any(event[:2] == (node, severity) and text in event[2] for event in events),
            events,
        )
    expect_equal(
        len(cluster.run_tool("events").stdout.splitlines()), len(events), "the lines"
    )


@register_case()
def check_failed_node_is_a_problem(cluster):
    victim, _ = cluster.start_nodes("victim", "peer")
    cluster.pause_until_takeover("victim")
    # The paused node does not answer, so this path must not be accessed.
    result = run_diskbound(cluster, "status", victim, "--check")
    expect_true(
        result.returncode == 1 and '"victim" has failed' in result.stdout, result
    )
    cluster.resume_until_rejoin("victim")
    for text in "took over node", "lost incarnation":
        wait_until(
            lambda text=text: text in cluster.run_tool("events").stdout,
            f"events has {text}",
        )


def acquire_flock(path):
    fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_EX)


@register_case()
def check_locks_lists_holders_and_waiters(cluster):
    holder, waiter = cluster.start_nodes("holder", "waiter", lease_seconds=20)
    write_file(f"{holder}/lock", b"")

    def list_locks(path):
        locks = json.loads(run_diskbound(cluster, "locks", path, "--json").stdout)
        return sorted(
            (lock["node"], lock["state"], lock["process_id"])
            for lock in locks
            if lock["type"] != "write"
        )

    expect_equal(list_locks(f"{waiter}/lock"), [], "the locks of an unlocked file")
    first, second = cluster.start_client(), cluster.start_client()
    first.run_call(acquire_flock, f"{holder}/lock")
    second.start_call(acquire_flock, f"{waiter}/lock")
    for path, expected in [
        (
            f"{holder}/lock",
            [("holder", "held", first.process_id), ("waiter", "waiting", 0)],
        ),
        (waiter, [("holder", "held", 0), ("waiter", "waiting", second.process_id)]),
    ]:
        wait_until(
            lambda path=path, expected=expected: list_locks(path) == expected,
            str(expected),
        )
    first.send_signal(signal.SIGKILL)
    expect_equal(second.receive_outcome(), "ok", "the waiter's flock")
    wait_until(
        lambda: list_locks(holder) == [("waiter", "held", 0)],
        "the waiter is the holder",
    )
    result = run_diskbound(cluster, "locks", cluster.directory)
    expect_true(
        result.returncode == 1 and "not inside a Diskbound mount" in result.stderr,
        result,
    )


@register_case()
def check_stats_counts_requests_and_commands(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    for index in range(7):
        os.mkdir(f"{root}/{index}")
    write_file(f"{root}/0/file", bytes(1 << 20))
    expect_equal(get_outcome(os.rmdir, f"{root}/0"), "ENOTEMPTY", "rmdir")
    kinds = json.loads(run_diskbound(cluster, "stats", root, "--json").stdout)
    kinds = {(kind["layer"], kind["kind"]): kind for kind in kinds}
    expect_equal(kinds["fuse", "mkdir"]["count"], 7, "the count of mkdir")
    expect_equal(kinds["fuse", "rmdir"]["error_count"], 1, "the errors of rmdir")
    expect_true(kinds["lun", "write"]["bytes"] >= 1 << 20, kinds)
    mkdir = kinds["fuse", "mkdir"]
    expect_true(0 < mkdir["mean_seconds"] < mkdir["p99_limit_seconds"], mkdir)
    text = run_diskbound(
        cluster, "stats", root, "--interval", "10ms", "--count", 2
    ).stdout
    expect_equal((text.count("getxattr"), text.count("mkdir")), (2, 0), text)


@register_case()
def check_watch_prints_changes_of_a_peer(cluster):
    local, peer = cluster.start_nodes("local", "peer", lease_seconds=20)
    os.mkdir(f"{peer}/tiles")
    write_file(f"{peer}/tiles/old", b"")
    command = [cluster.binary, "watch", f"{local}/tiles", "--interval", "20ms"]
    process_id = cluster.start_process(*command, log_name="watch")
    expected = ["Watch established."]

    def wait_for_lines(*lines):
        expected.extend(f"{local}/tiles/ {line}" for line in lines)
        wait_until(
            lambda: len(cluster.read_log("watch").splitlines()) >= len(expected),
            str(lines),
        )
        expect_equal(cluster.read_log("watch").splitlines(), expected, "the output")

    wait_for_lines()
    os.rename(f"{peer}/tiles/old", f"{peer}/tiles/new\nline")
    wait_for_lines("DELETE old", r"CREATE new\x0aline")
    os.unlink(f"{peer}/tiles/new\nline")
    wait_for_lines(r"DELETE new\x0aline")
    os.mkdir(f"{peer}/tiles/7")
    wait_for_lines("CREATE,ISDIR 7")
    os.rmdir(f"{peer}/tiles/7")
    os.rmdir(f"{peer}/tiles")
    expect_equal(cluster.wait_for_exit(process_id), 1, "the exit code")
