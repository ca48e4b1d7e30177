#!/usr/bin/env python3
"""Checks the record of run_load.py. Usage: check_record.py OUTPUT_DIRECTORY."""

import collections
import json
import math
import os
import pathlib
import re
import sys
from dataclasses import replace

from file_model import DIRECTORY, Mismatch, State

UNKNOWN_ERRORS = {"EIO", "ENOTCONN", "ECONNABORTED"}
NO_EFFECT_ERRORS = {"ETIMEDOUT", "ESTALE", "ENOSPC", "EDQUOT", "ELOOP", "EBUSY"}
QUERIES = {"read", "load", "fstat", "stat", "getxattr", "list", "fsync", "close"}
ARRAY_FAULTS = {"array_stall", "array_crash", "sectors", "thin_pool", "fill", "power_loss"}
PARTIAL_FAULTS = {"stall", "hold", "drop", "slow", "medium", "no_space", "uneven", "cut"}
MARK_REPORTS = {"fsync", "msync", "increment", "sync_log", "link", "link_handle", "rename"}
# Bug 307: page faults and changes of a size have no timeout beside a peer that only heartbeats.
UNLIMITED_CALLS = {"load", "store", "read_mapping", "append", "truncate", "ftruncate", "fallocate"}
BACKGROUND_COMMIT_SECONDS = 5
MAX_STATE_COUNT = 300
EXPECTED_REFUSAL = re.compile("the root of a project|has no snapshot| exists|is not connected")

ModelCall = collections.namedtuple("ModelCall", "label function node start end error")


def read_entries(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def translate_path(path, renames):
    prefixes = [prefix for prefix in renames if f"{path}/".startswith(f"{prefix}/")]
    prefix = max(prefixes, key=len, default="")
    return renames.get(prefix, "") + path.removeprefix(prefix)


def omit_links(entry):
    return entry[:2] + entry[3:] if isinstance(entry, list) else entry


def merge_states(states):
    """Joins the states that differ only in the versions of their inodes."""
    merged = []
    for state in states:
        state.drop_unused_inodes()
        for other in merged:
            if (other.names, other.handles) == (state.names, state.handles):
                for key, inode in state.inodes.items():
                    if (previous := other.inodes[key]) is not inode:
                        other.inodes[key] = replace(
                            max(inode, previous, key=lambda value: value.write_interval[1]),
                            versions=inode.versions | previous.versions,
                            rollbacks=inode.rollbacks | previous.rollbacks,
                            is_in_removed_tree=inode.is_in_removed_tree
                            or previous.is_in_removed_tree,
                        )
                break
        else:
            merged.append(state)
    return merged


class RecordChecker:
    def __init__(self, directory):
        self.events = collections.defaultdict(list)
        for event in read_entries(directory / "events.jsonl"):
            self.events[event["kind"]].append(event)
        settings = json.loads((directory / "settings.json").read_text())
        self.lease_seconds = settings["lease_seconds"]
        self.has_io_timeout = "io_timeout" in settings["mount_options"]
        self.max_wait = self.lease_seconds * (0.4 if settings.get("isolate") else 1.25)
        self.counts = collections.Counter()
        self.notes = collections.defaultdict(list)
        self.violations = []
        self.trees = {}

    def has_fault(self, node, start, end):
        """A takeover that a fault has started can complete after the fault's end."""
        return any(
            (fault["node"] == node or ARRAY_FAULTS & set(fault["fault"].split("+")))
            and fault["start"] <= end
            and start <= fault["end"] + min(self.lease_seconds, 8)
            for fault in self.events["fault"]
        )

    def list_faults(self, start, end, grace_seconds=None):
        """Returns the faults of all nodes that can have delayed a call."""
        grace_seconds = grace_seconds or self.lease_seconds
        return [
            fault
            for fault in self.events["fault"]
            if fault["start"] <= end and start <= fault["end"] + grace_seconds
        ]

    def check_wait(self, call):
        """Limits the duration of a call on a node without a fault, by the faults of its peers."""
        seconds = call.end - call.start
        if seconds < 1 or self.has_fault(call.node, call.start, call.end):
            return
        faults = [fault["fault"] for fault in self.list_faults(call.start, call.end)]
        subject = "longest wait " + ("beside a fault" if faults else "without a fault")
        self.counts[subject] = max(self.counts[subject], round(seconds, 1))
        # Bugs 713 and 804: a call can wait twice as long for two failures, or for a live peer.
        recent_faults = self.list_faults(call.start, call.end, min(self.lease_seconds, 8))
        parts = [part for fault in recent_faults for part in fault["fault"].split("+")]
        has_partial_fault = bool(PARTIAL_FAULTS.intersection(parts))
        max_period_count = 2 if len(parts) > 1 or has_partial_fault else 1 if faults else 0.5
        if has_partial_fault and call.function in UNLIMITED_CALLS:
            max_period_count = math.inf
        if seconds > self.lease_seconds * max_period_count:
            self.violations.append(f"a wait of {seconds:.1f} s beside the faults {faults}: {call}")
        elif seconds > self.lease_seconds:
            self.notes["a wait for several or partial faults exceeds a lease period"].append(call)

    def check_failure(self, call):
        """Checks a timeout or an unknown outcome on a node without a fault."""
        has_waited = self.has_io_timeout or call.end - call.start > self.lease_seconds * 0.95
        is_timeout = has_waited and bool(self.list_faults(call.start, call.end))
        may_report_mark = call.function in MARK_REPORTS and self.list_faults(0, call.end)
        is_allowed = {"ETIMEDOUT": is_timeout, "EIO": is_timeout or may_report_mark}
        if call.error in {"ETIMEDOUT", *UNKNOWN_ERRORS} and not is_allowed.get(call.error):
            self.violations.append(f"no mark or timeout explains {call}")

    def print_result(self, call_count):
        """Returns whether there is a violation."""
        print(f"{call_count} calls:", dict(sorted(self.counts.items())))
        for subject, labels in self.notes.items():
            print(f"NOTE {subject} ({len(labels)}): {labels[:2]}")
        for violation in self.violations[:10]:
            print(f"VIOLATION {violation}")
        print(f"{len(self.violations)} violations")
        return bool(self.violations)

    def allow_lost_writes(self, state, call):
        for key, inode in state.inodes.items():
            start, end = inode.write_interval
            end = min(end + BACKGROUND_COMMIT_SECONDS, call["end"])
            if inode.rollbacks and self.has_fault(inode.writer, start, end):
                state.update_inode(key, versions=inode.versions | inode.rollbacks)

    def list_successors(self, state, call):
        state = state.copy()
        self.allow_lost_writes(state, call)
        error, function = call["error"], call["function"]
        if error in NO_EFFECT_ERRORS or (error in UNKNOWN_ERRORS and function in QUERIES):
            return [state]
        successors = [state.copy()] if error in UNKNOWN_ERRORS else []
        try:
            apply_call = getattr(state, f"apply_{function}")
            apply_call(call | {"error": None} if successors else call, *call["arguments"])
        except Mismatch as mismatch:
            call["mismatch"] = str(mismatch)
            return successors
        return [*successors, state]

    def note_error(self, state, call, summary):
        """Lists the errors that neither a fault of the node nor a removed tree explains."""
        handle = call["arguments"][0]
        key = state.handles[handle][0] if handle in state.handles else state.names.get(handle)
        if key not in (None, DIRECTORY) and state.inodes[key].is_in_removed_tree:
            return
        if call["error"] in UNKNOWN_ERRORS | NO_EFFECT_ERRORS and not call["has_fault"]:
            self.notes[f"{call['function']} gave {call['error']} without a fault"].append(summary)
            self.check_failure(summary)

    def check_mark(self, states, call, writers):
        """A mark needs a fault of a node that had the file open. `writers` has those opens by inode."""
        if call["error"] != "EIO" or call["has_fault"] or call["function"] not in MARK_REPORTS:
            return
        keys = {
            state.handles[argument][0] if argument in state.handles else state.names.get(argument)
            for state in states
            for argument in call["arguments"][:2]
        }
        self.counts["checked marks"] += 1
        if not any(
            self.has_fault(writer["node"], writer["start"], writer.get("close_time", call["end"]))
            for key in keys
            for writer in writers[key]
        ):
            self.violations.append(f"no writer's fault explains the mark of {call}")

    def check_client(self, name, calls):
        states, opens, last_errors = [State()], {}, {}
        writers = collections.defaultdict(list)
        snapshots = [
            snapshot | {"differences": None, "tree": self.select_files(snapshot["name"], name)}
            for snapshot in self.events["snapshot"]
            if snapshot["name"] in self.trees
        ]
        self.match_snapshots(name, snapshots, states, 0, calls[0]["end"])
        for index, call in enumerate(calls):
            label = f"{name}:{index + 1}"
            handle = call["arguments"][0]
            if call["function"] == "open":
                opens[handle] = call
            elif call["function"] == "close" and handle in opens:
                opens[handle]["close_time"] = call["end"]
            if call["function"] == "remove_tree" and call.get("result"):
                call["error"] = "ENOENT" if "No such file" in call["result"] else "EIO"
            if call["error"] == "ENOTCONN" == last_errors.get(call["node"]):
                call["error"] = "ELOOP"  # The node had ended before the call.
            else:
                last_errors[call["node"]] = call["error"]
            start = opens.get(handle, call)["start"]
            call["has_fault"] = self.has_fault(call["node"], start, call["end"])
            self.counts[call["error"] or "success"] += 1
            summary = ModelCall(label, *(call[field] for field in ModelCall._fields[1:]))
            self.note_error(states[0], call, summary)
            # The command's process closes the descriptors that it inherits, on every node.
            inherited = states[0].handles if call["function"] == "remove_tree" else []
            nodes = {opens[other]["node"] for other in inherited}
            if not any(self.has_fault(node, call["start"], call["end"]) for node in nodes):
                self.check_wait(summary)
            self.check_mark(states, call, writers)
            if call["end"] - call["start"] > self.max_wait and not call["has_fault"]:
                self.notes[f"{call['function']} waited over {self.max_wait} s"].append(label)
            states = [item for state in states for item in self.list_successors(state, call)]
            if call["function"] == "open" and call["arguments"][2] & (os.O_WRONLY | os.O_RDWR):
                for key in {
                    state.handles[handle][0] for state in states if handle in state.handles
                }:
                    writers[key].append(call)
            if call["function"] == "close" or (call["function"] == "open" and call["error"]):
                for state in states:
                    state.handles.pop(handle, None)
            states = merge_states(states)
            version_counts = [
                len(inode.versions) for state in states for inode in state.inodes.values()
            ]
            if max([len(states), *version_counts]) > MAX_STATE_COUNT:
                self.counts["calls not checked, beyond MAX_STATE_COUNT"] += len(calls) - index
                return
            if not states:
                self.violations.append(f"{label}: no state explains {call}")
                return
            next_end = calls[index + 1]["end"] if index + 1 < len(calls) else math.inf
            self.match_snapshots(label, snapshots, states, call["start"], next_end)

    def select_files(self, snapshot_name, client_name):
        tree = self.trees[snapshot_name]
        return {path: entry[0] for path, entry in tree.items() if f"/{client_name}-" in path}

    def match_snapshots(self, label, snapshots, states, start, end):
        """`states` can be current from `start` to `end`. Removes the snapshots that are decided."""
        for snapshot in [snapshot for snapshot in snapshots if snapshot["start"] <= end]:
            if snapshot["end"] < start:
                snapshots.remove(snapshot)
                if snapshot["differences"] is not None:
                    entries = {path: snapshot["tree"].get(path) for path in snapshot["differences"]}
                    self.violations.append(f"{label}: snapshot {snapshot['name']} has {entries}")
                continue
            candidates = [state.list_differences(snapshot["tree"]) for state in states]
            if snapshot["differences"]:
                candidates.append(snapshot["differences"])
            snapshot["differences"] = min(candidates, key=len)
            if not snapshot["differences"]:
                snapshots.remove(snapshot)
                self.counts["matched client trees in snapshots"] += 1

    def check_diff(self, event):
        """Each path that no line of `snapshot diff` names must be the same in both snapshots."""
        old_tree, new_tree = (self.trees[name] for name in event["names"])
        lines = [
            [kind, *(f"p/{path}".rstrip("/") for path in paths)] for kind, *paths in event["lines"]
        ]
        renames = {line[1]: line[2] for line in lines if line[0] == "R"}
        sources = {target: source for source, target in renames.items()}
        for path, (entry, times) in new_tree.items():
            old_entry, old_times = old_tree.get(translate_path(path, sources), (None, [None]))
            is_listed = ["+", path] in lines or ["M", path] in lines
            if not is_listed and (omit_links(old_entry), old_times[0]) != (
                omit_links(entry),
                times[0],
            ):
                change = f"{old_entry} {old_times} to {entry} {times}"
                self.violations.append(f"the diff of {event['names']} omits {path}: {change}")
        for path in old_tree:
            if ["-", path] not in lines and translate_path(path, renames) not in new_tree:
                self.violations.append(f"the diff of {event['names']} omits the removal of {path}")

    def check_events(self):
        for read in self.events["snapshot_read"]:
            tree = self.trees.setdefault(read["name"], read["tree"])
            if tree != read["tree"]:
                paths = [
                    path for path in tree | read["tree"] if tree.get(path) != read["tree"].get(path)
                ]
                self.violations.append(f"snapshot {read['name']} has changed at {paths[:5]}")
        for event in self.events["diff"] + self.events["full_diff"]:
            if set(event["names"]) <= set(self.trees):
                self.check_diff(event)
        for event in self.events["snapshot_error"]:
            if not self.has_fault(event["node"], event["start"], event["end"]):
                self.violations.append(f"a snapshot is unreadable: {event}")
        for event in self.events["command"]:
            is_failure = event["exit_code"] and not EXPECTED_REFUSAL.search(event["output"])
            if is_failure or "warning" in event["output"]:
                self.notes[" ".join(event["arguments"][:2])].append(event["output"][-200:])
        self.counts.update({kind: len(events) for kind, events in self.events.items()})


def check_record(directory):
    """Prints the counts, notes and violations. Returns whether there is a violation."""
    checker = RecordChecker(directory)
    checker.check_events()
    for path in sorted(directory.glob("c[0-9]*.jsonl")):
        checker.check_client(path.stem, read_entries(path))
    print(dict(checker.counts))
    for subject, labels in checker.notes.items():
        print(f"NOTE {subject} ({len(labels)}): {labels[:4]}")
    for violation in checker.violations[:20]:
        print(f"VIOLATION {violation}")
    return bool(checker.violations)


if __name__ == "__main__":
    sys.exit(check_record(pathlib.Path(sys.argv[1])))
