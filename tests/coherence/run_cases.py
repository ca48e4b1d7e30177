#!/usr/bin/env python3
"""Checks that the mounts of one volume give no silent wrong result.

    run_cases.py [--case NAME]...           starts a local cluster of DISKBOUND_BINARY
    run_cases.py MOUNT_0 MOUNT_1 [MOUNT_2]  uses existing mounts, and stops no node
    run_cases.py DIRECTORY DIRECTORY        a control run on a local filesystem

Each case runs in a child process and prints one line that starts with its verdict:

    PASS     the actual value equals the expected value
    REFUSED  the call under test failed with an error that the case accepts, as on an old kernel
    SKIP     the kernel, the privileges or the mounts do not allow the case
    WRONG    every call succeeded and the actual value differs from the expected value
    XFAIL    a case in EXPECTED_FAILURES gave the wrong result that it names
    FAIL     such a case gave another wrong result
    XPASS    such a case passed, and is deterministic
    NOREPRO  such a case passed, and is intermittent
    ERROR    an error, signal or timeout that the case does not accept

The exit code is 1 if any case is WRONG, FAIL, XPASS or ERROR. Needs only Python's standard library.
"""

import argparse
import collections
import contextlib
import json
import os
import pathlib
import resource
import select
import shutil
import signal
import sys
import time
import uuid

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1] / "history"))

import call_cases  # noqa: F401
import race_cases  # noqa: F401
from cluster import start_cluster
from expected_failure import ExpectedFailure
from framework import CASES, CallRefused, CaseSkipped, Context, add_guest_options

# docs/manual/known-issues.md describes these. Each pattern matches the repr of the actual value.
EXPECTED_FAILURES = {
    "append_position_concurrent": ExpectedFailure(
        r"'\d+ of \d+ positions wrong'", is_intermittent=True
    ),
    "directory_flock": ExpectedFailure("'second lock granted'"),
    "fallocate_reservation": ExpectedFailure(r"{'written_size': \d+}"),
}
# These run only with --case: sync(2) waits for every mount of the host, including paused ones.
HOST_WIDE_CASES = {"sync_durability"}


def evaluate_case(function, context):
    """Returns (verdict, expected, actual) as strings."""
    try:
        os.mkdir(context.directories[1])
        expected, actual = function(context)
        return ("PASS" if expected == actual else "WRONG", repr(expected), repr(actual)[:200])
    except CallRefused as error:
        return "REFUSED", "the correct result or an error", str(error)
    except CaseSkipped as error:
        return "SKIP", "-", f"not run: {error}"
    except Exception as error:  # noqa: BLE001
        return "ERROR", "no error", f"{type(error).__name__}: {error}"


def run_in_child(function, timeout):
    """Returns the (verdict, expected, actual) of `function`, which runs in a child process."""
    read_end, write_end = os.pipe()
    child_pid = os.fork()
    if child_pid == 0:
        try:
            os.setpgid(0, 0)
            resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
            os.write(write_end, json.dumps(function()).encode())
        finally:
            os._exit(0)
    os.close(write_end)
    try:
        if not select.select([read_end], [], [], timeout)[0]:
            os.killpg(child_pid, signal.SIGKILL)
            return "ERROR", "completion", f"timeout after {timeout} s"
        output = os.read(read_end, 65536)
    finally:
        os.close(read_end)
    status = os.waitpid(child_pid, 0)[1]
    if os.WIFSIGNALED(status):
        return "ERROR", "no signal", signal.Signals(os.WTERMSIG(status)).name
    return json.loads(output) if output else ("ERROR", "a result", "no output from the child")


def parse_options():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("mounts", nargs="*", type=os.path.realpath, metavar="MOUNT")
    parser.add_argument(
        "--case",
        action="append",
        choices=CASES,
        metavar="NAME",
        help="run only this case; may be repeated",
    )
    parser.add_argument(
        "--exclude",
        action="append",
        choices=CASES,
        default=[],
        metavar="NAME",
        help="omit a case that the kernel cannot support; may be repeated",
    )
    # Only ends a hang: with a sanitizer, vectored_append_atomicity takes over a minute.
    parser.add_argument("--timeout", type=float, default=600, help="seconds per case (default 600)")
    parser.add_argument(
        "--lease-seconds", type=int, default=4, help="of the local cluster (default 4)"
    )
    parser.add_argument("-o", "--mount-options", default="defaults", help="of the local cluster")
    options = parser.parse_args()
    if len(options.mounts) not in (0, 2, 3):
        parser.error(f"expected 0, 2 or 3 mount points, got {len(options.mounts)}")
    return options


def run_case(name, context, timeout):
    """Prints the result of the case `name`, and returns its verdict."""
    start_time = time.monotonic()
    is_control = len(set(context.mount_points)) == 1
    verdict, expected, actual = run_in_child(lambda: evaluate_case(CASES[name], context), timeout)
    if verdict in ("PASS", "WRONG") and name in EXPECTED_FAILURES and not is_control:
        verdict, _ = EXPECTED_FAILURES[name].get_verdict(actual if verdict == "WRONG" else None)
    seconds = time.monotonic() - start_time
    print(f"{verdict:7} {name:33} {seconds:4.1f} s expected={expected} actual={actual}", flush=True)
    run_in_child(lambda: shutil.rmtree(context.directories[1], ignore_errors=True), timeout)
    return verdict


def main():
    options = parse_options()
    excluded_names = HOST_WIDE_CASES.union(options.exclude)
    names = options.case or [name for name in CASES if name not in excluded_names]
    cluster_arguments = ["--size", "2G", "--memory", "-o", add_guest_options(options.mount_options)]
    verdict_counts = collections.Counter()
    with (
        contextlib.nullcontext()
        if options.mounts
        else start_cluster(3, options.lease_seconds, *cluster_arguments) as cluster
    ):
        for name in names:
            context = Context(
                options.mounts or cluster.mount_points,
                cluster,
                f"coherence-{uuid.uuid4().hex[:12]}",
            )
            verdict_counts[run_case(name, context, options.timeout)] += 1
        print(dict(verdict_counts))
        if verdict_counts.keys() & {"WRONG", "FAIL", "XPASS", "ERROR"}:
            sys.exit(1)
        if cluster:
            cluster.stop_nodes()
            cluster.check_volume()


if __name__ == "__main__":
    main()
