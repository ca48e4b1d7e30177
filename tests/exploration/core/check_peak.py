#!/usr/bin/env python3
"""Checks the record of run_peak.py. Usage: check_peak.py OUTPUT_DIRECTORY."""

import bisect
import collections
import itertools
import math
import os
import pathlib
import sys
import zlib
from dataclasses import dataclass

from check_record import UNKNOWN_ERRORS, RecordChecker, read_entries
from peak_client import HEADER_SIZE, encode_value

Call = collections.namedtuple("Call", "function path value start end error node")
PUBLISHES = {"rename", "link", "batch_add", "batch_replace", "create"}
EXCLUSIVE_PUBLISHES = {"link", "batch_add", "create"}
PUBLISH_STEPS = {"create", "write", "fsync", "close", "rename"}
PRESENT = "present"


@dataclass
class Change:
    """It takes effect from `start` to `end`, or never unless `is_certain`. None is a removal."""

    value: str | None
    start: float
    end: float
    is_certain: bool
    call: Call


def get_size(value):
    return int(value.rpartition(".")[2])


class PeakChecker(RecordChecker):
    def __init__(self, directory):
        super().__init__(directory)
        self.directory = directory
        self.calls = [
            Call(*entry, path.stem)
            for path in directory.glob("*.calls")
            for entry in read_entries(path)
        ]
        self.changes = collections.defaultdict(list)
        self.observations = collections.defaultdict(list)
        self.listings = collections.defaultdict(list)
        self.steps = collections.defaultdict(dict)
        self.logs = collections.defaultdict(list)

    def classify_call(self, call):
        function, path = call.function, call.path
        is_possible = call.error is None or call.error in UNKNOWN_ERRORS
        if path.startswith("logs/"):
            self.logs[path].append(call)
            return
        if function == "reread":
            self.check_reread(call)
        if function in PUBLISH_STEPS:
            self.steps[call.value][function] = call
        if (function in PUBLISHES or function == "unlink") and is_possible:
            change = Change(call.value, call.start, call.end, call.error is None, call)
            self.changes[path].append(change)
        if function in ("list", "final_list") and call.error in (None, "ENOENT"):
            self.listings[path].append((call, set(call.value or [])))
        elif call.error == "ENOENT" and function in ("read", "stat", "unlink", "snapshot_read"):
            self.observations[path].append((call, None))
        elif call.error == "EEXIST" or (function == "unlink" and call.error is None):
            self.observations[path].append((call, PRESENT))
        elif call.error is None and function in ("read", "stat", "snapshot_read"):
            self.observations[path].append((call, call.value))
        elif call.error is None and function in EXCLUSIVE_PUBLISHES:
            self.observations[path].append((call, None))

    def check_reread(self, call):
        """The call starts at the `open`. Its value is the contents then, and at its end."""
        if call.error is None and call.value[0] != call.value[1]:
            self.violations.append(f"an open file has changed: {call}")
        if call.error and not self.has_fault(call.node, call.start, call.end):
            self.violations.append(f"an open file has failed: {call}")

    def note_call(self, call):
        self.counts[f"{call.function} {call.error or 'success'}"] += 1
        if call.function not in ("reread", "snapshot_read"):
            self.check_wait(call)
        is_slow = call.end - call.start > self.max_wait and call.function != "reread"
        if not is_slow and call.error in (None, "ENOENT", "EEXIST"):
            return
        # A descriptor can be older than the call.
        start = call.start - (20 if call.path.startswith("logs/") else 0)
        start = (
            self.steps[call.value].get("create", call).start
            if call.function in PUBLISH_STEPS
            else start
        )
        if not self.has_fault(call.node, start, call.end):
            subject = f"{call.function} gave {call.error}" + (" slowly" if is_slow else "")
            self.notes[f"{subject} without a fault"].append(call)
            if call.function != "reread":
                self.check_failure(call)

    def link_renames(self):
        """A rename also removes its source. The final listing decides an unknown outcome."""
        final_reads = {
            call.path: call.value
            for call in self.calls
            if call.node == "final" and call.function == "read"
        }
        for value, steps in self.steps.items():
            if (rename := steps.get("rename")) is None:
                continue
            source = steps["create"].path
            if rename.error == "ENOENT" and final_reads.get(source) != value:
                self.violations.append(f"the source has vanished: {steps}")
            if rename.error is None or rename.error in UNKNOWN_ERRORS:
                if final_reads.get(source) == value and rename.error:
                    self.changes[rename.path] = [
                        change for change in self.changes[rename.path] if change.value != value
                    ]
                    continue
                self.changes[source].append(Change(None, rename.start, rename.end, True, rename))
                for change in self.changes[rename.path]:
                    change.is_certain |= change.value == value

    def may_be_empty(self, value, call):
        steps = self.steps.get(value, {})
        if "create" not in steps or steps["create"].path != call.path:
            return False
        syncs = [steps[name] for name in ("fsync", "close") if name in steps]
        if "write" not in steps or steps["write"].end > call.start:
            return True
        if call.function == "snapshot_read":
            syncs = [sync for sync in syncs if sync.end < call.start]
        return all(sync.error for sync in syncs)

    def matches_change(self, change, call, result):
        if result is None or change.value is None:
            return result is change.value
        if result in ("empty", 0):
            return self.may_be_empty(change.value, call)
        return result in (PRESENT, change.value, get_size(change.value))

    def check_path(self, path):
        changes = [Change(None, -math.inf, -math.inf, True, None), *self.changes[path]]
        observations = list(self.observations[path])
        directory, name = os.path.split(path)
        for call, names in self.listings[directory]:
            observations.append((call, PRESENT if name in names else None))
        is_listed = any(call.function == "final_list" for call, _ in self.listings[directory])
        if not is_listed and any(change.is_certain for change in changes[1:]):
            self.violations.append(f"the directory of {path} has vanished")
        # A change has taken effect by the end of the first read of its value.
        for change in changes:
            for call, result in observations:
                if result == change.value is not None:
                    change.is_certain = True
                    change.end = min(change.end, call.end)
        for call, result in observations:
            self.counts["checked observations"] += 1
            others = [change for change in changes if change.call is not call]
            latest_start = max(
                change.start for change in others if change.is_certain and change.end < call.start
            )
            if not any(
                change.start < call.end
                and change.end >= latest_start
                and self.matches_change(change, call, result)
                for change in others
            ):
                history = [change.call for change in changes[1:]]
                history.sort(key=lambda other: other.start)
                shown = call._replace(value=result, path=path)
                self.violations.append(f"no change explains {shown}: {history[-8:]}")
                return

    def check_marks(self):
        marked = {call.path for call in self.calls if call.function == "mark" and call.value}
        for call in self.calls:
            if call.node == "final" and call.function == "read" and call.path in marked:
                steps = self.steps.get(call.value, {})
                if any(name in steps and not steps[name].error for name in ("fsync", "close")):
                    self.violations.append(f"a synced file is marked: {steps}")
        self.counts["marked files"] = len(marked)

    def parse_log(self, path, data):
        """Returns the end offset of each value."""
        ends, offset = {}, 0
        while offset < len(data):
            value = data[offset : offset + HEADER_SIZE].decode(errors="replace").strip()
            if (
                value in ends
                or value.count(".") != 2
                or not data.startswith(encode_value(value), offset)
            ):
                self.violations.append(f"{path} has {value!r} at offset {offset}")
                break
            offset = ends[value] = offset + get_size(value)
        return ends

    def is_known_issue(self, call):
        """FIONREAD can be wrong on a node that is stalled, rejoins, or has --old-binary."""
        if call.function != "fionread":
            return False
        mounts = [
            mount
            for mount in self.events["mount"]
            if mount["node"] == call.node and mount["start"] < call.start
        ]
        return mounts[-1]["is_old"] or self.has_fault(call.node, call.start - 5, call.end)

    def check_log(self, path, calls):
        copy = self.directory / f"{os.path.basename(path)}.contents"
        data = copy.read_bytes() if copy.exists() else b""
        ends = self.parse_log(path, data)
        synced = {
            value
            for call in calls
            if call.function == "sync_log" and not call.error
            for value in call.value
        }
        appends = sorted(
            (call for call in calls if call.function == "append"), key=lambda call: call.end
        )
        lost = [call for call in appends if call.value not in ends and not call.error]
        for call in appends:
            if call.value in ends and call.error and call.error not in UNKNOWN_ERRORS:
                self.violations.append(f"a failed append has taken effect: {call}")
        for call in lost:
            if call.value in synced or not self.has_fault(call.node, call.start, call.end + 5):
                self.violations.append(f"an append is lost: {call}")
        self.counts["unsynced appends lost"] += len(lost)
        stored = [call for call in appends if call.value in ends]
        end_times = [call.end for call in stored]
        min_sizes = [0, *itertools.accumulate((ends[call.value] for call in stored), max)]
        stored.sort(key=lambda call: call.start)
        start_times = [call.start for call in stored]
        max_sizes = [0, *itertools.accumulate((ends[call.value] for call in stored), max)]
        for call in calls:
            min_size = min_sizes[bisect.bisect_left(end_times, call.start)]
            max_size = max_sizes[bisect.bisect_left(start_times, call.end)]
            if call.error or call.function in ("sync_log", "mark") or self.is_known_issue(call):
                continue
            if call.function == "append":
                if ends.get(call.value, math.inf) <= min_size:
                    self.violations.append(f"an append precedes an earlier one: {call}")
                continue
            size, is_right = call.value, True
            if call.function == "tail":
                offset, length, checksum = call.value
                size = offset + length
                is_right = zlib.crc32(data[offset:size]) == checksum
                min_size = min(min_size, offset + (1 << 19))
            if is_right and min_size <= size <= max_size:
                self.counts["checked log queries"] += 1
            # A node can have read its own unsynced appends before it lost them.
            elif size < min_size or not self.has_fault(call.node, call.start, call.end + 5):
                self.violations.append(f"expected a size of {min_size} to {max_size}: {call}")

    def check_calls(self):
        for call in self.calls:
            self.classify_call(call)
        for call in self.calls:
            self.note_call(call)
        self.link_renames()
        for path in self.changes.keys() | self.observations.keys():
            if self.changes[path] or any(result for _, result in self.observations[path]):
                self.check_path(path)
        self.check_marks()
        for path, calls in self.logs.items():
            self.check_log(path, calls)


def check_peak(directory):
    """Prints the counts, notes and violations. Returns whether there is a violation."""
    checker = PeakChecker(directory)
    checker.check_events()
    checker.check_calls()
    return checker.print_result(len(checker.calls))


if __name__ == "__main__":
    sys.exit(check_peak(pathlib.Path(sys.argv[1])))
