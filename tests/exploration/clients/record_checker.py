"""Checks the calls that client_workers.py has logged against each other and the final files."""

import bisect
import collections
import contextlib
import itertools
import math
import os
import sqlite3

from client_workers import read_token

UNKNOWN_OUTCOMES = {
    "publish": {"EIO"},
    **dict.fromkeys(("link", "submit", "take"), frozenset({"EIO", "ENOTCONN", "ECONNABORTED"})),
}
READ_ERRORS = {"EIO", "ESTALE", "ETIMEDOUT", "ENOTCONN", "ECONNABORTED"}
NORMAL_OUTCOMES = {"ok", "ENOENT", "EEXIST", "ESTALE", "SQLITE_BUSY"}

Fault = collections.namedtuple("Fault", "kind node start end")


def may_have_effect(call):
    return call["outcome"] == "ok" or call["outcome"] in UNKNOWN_OUTCOMES[call["kind"]]


def group_calls(calls, *kinds):
    groups = collections.defaultdict(list)
    for call in calls:
        if call["kind"] in kinds:
            groups[call["path"]].append(call)
    return groups


def check_path(path, writes, reads):
    """Each token is written once, so a read identifies the call whose file it has seen."""
    candidates = {call["token"]: call for call in writes if may_have_effect(call)}
    reads = [call for call in reads if call["outcome"] not in READ_ERRORS]
    # A pair (T, S) says that by time T, a write that started at S had taken effect. A write
    # with an unknown outcome takes effect before any later call sees its entry, or never.
    effects = [(call["end"], call["start"]) for call in writes if call["outcome"] == "ok"]
    for call in reads:
        if source := candidates.get(call["outcome"]):
            effects.append((min(call["end"], source["end"]), source["start"]))
    effects.sort()
    latest_starts = list(itertools.accumulate((start for _, start in effects), max))
    for call in reads:
        count = bisect.bisect(effects, (call["start"],))
        source = candidates.get(call["outcome"])
        if call["outcome"] == "ENOENT":
            if count > 0:
                yield f"missing file: {call}"
        elif source is None or source["start"] > call["end"]:
            yield f"contents of a failed call, or of none: {call}"
        elif count > 0 and source["end"] < latest_starts[count - 1]:
            yield f"stale read: {call}"
    if not path.startswith("replaced"):
        winners = {call["token"] for call in writes if call["outcome"] == "ok"}
        winners |= {call["outcome"] for call in reads} - {"ENOENT"}
        if len(winners) > 1 or (not winners and any(c["outcome"] == "EEXIST" for c in writes)):
            yield f"{path} has the winners {winners}"


def check_published_files(calls, directory):
    reads = group_calls(calls, "read")
    for path, writes in group_calls(calls, "publish", "link").items():
        exists = os.path.exists(f"{directory}/{path}")
        outcome = read_token(f"{directory}/{path}") if exists else "ENOENT"
        final_read = {"path": path, "outcome": outcome, "start": math.inf, "end": math.inf}
        yield from check_path(path, writes, [*reads[path], final_read])


def check_queue(calls, directory):
    locations = collections.defaultdict(list)
    for state in ("staging", "pending", "running"):
        for name in os.listdir(f"{directory}/{state}"):
            job, _, worker = name.partition("@")
            locations[job].append(worker or state)
            if state != "staging" and read_token(f"{directory}/{state}/{name}") != job:
                yield f"{state}/{name} has wrong contents"
    takes = group_calls(calls, "take")
    for job, [submit] in group_calls(calls, "submit").items():
        allowed = {call["worker"] for call in takes[job] if may_have_effect(call)}
        winners = [call["worker"] for call in takes[job] if call["outcome"] == "ok"]
        allowed |= {"pending"} if may_have_effect(submit) else set()
        allowed |= {"staging"} if submit["outcome"] != "ok" else set()
        found = locations[job]
        if len(found) != 1 or found[0] not in allowed or winners not in ([], found):
            yield f"job {job} is at {found} after {submit} and {takes[job]}"


def check_database(calls, directory):
    with contextlib.closing(sqlite3.connect(f"{directory}/database")) as database:
        if (result := database.execute("PRAGMA integrity_check").fetchall()) != [("ok",)]:
            yield f"integrity_check: {result}"
        counts = dict(database.execute("SELECT token, count FROM tokens"))
    if sorted(counts.values()) != list(range(len(counts))):
        yield "the transactions were not serial"
    for call in group_calls(calls, "commit")["database"]:
        is_lost = call["outcome"] == "ok" and call["token"] not in counts
        if is_lost or call["outcome"] in ("SQLITE_CORRUPT", "SQLITE_NOTADB"):
            yield f"lost or corrupt transaction: {call}"


def check_errors(calls, faults, lease_seconds):
    """On a node without a fault, a call can only time out, after one to two lease periods."""
    for call in calls:
        seconds = call["end"] - call["start"]
        is_failure = call["outcome"] not in NORMAL_OUTCOMES and "-" not in call["outcome"]
        if not is_failure and seconds < lease_seconds:
            continue
        recent_faults = [
            fault
            for fault in faults
            if fault.start <= call["end"] and call["start"] <= fault.end + lease_seconds
        ]
        if any(
            fault.kind == "server" or fault.node == call["worker"][0] for fault in recent_faults
        ):
            continue
        # A transaction consists of many system calls, each with its own limit.
        is_too_long = seconds > 2 * lease_seconds and call["kind"] != "commit"
        if not recent_faults or seconds < 0.95 * lease_seconds or is_too_long:
            yield f"the faults {recent_faults} do not explain {call}"


def list_violations(calls, directory):
    checks = (check_published_files, check_queue, check_database)
    return [violation for check in checks for violation in check(calls, directory)]
