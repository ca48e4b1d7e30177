#!/usr/bin/env python3
"""Checks the record of run_contention.py. Usage: check_contention.py OUTPUT_DIRECTORY."""

import bisect
import collections
import itertools
import json
import pathlib
import sys

from check_record import MARK_REPORTS, RecordChecker, read_entries
from contention_client import COUNTER_SLOT

Call = collections.namedtuple("Call", "function file slot value step_start start end error node")


class LowerBound:
    """The greatest of the values that were known before a time."""

    def __init__(self, entries):
        entries = sorted(entries, key=lambda entry: entry[0])
        self.times = [time for time, _, _ in entries]
        values = [(0, None), *((value, call) for _, value, call in entries)]
        self.values = list(itertools.accumulate(values, lambda a, b: b if b[0] > a[0] else a))

    def find_value(self, time):
        return self.values[bisect.bisect_left(self.times, time)]


def describe_call(call):
    return call._replace(value=None) if call and call.function.startswith("read") else call


class ContentionChecker(RecordChecker):
    def __init__(self, directory):
        super().__init__(directory)
        self.calls = [
            Call(*entry, path.stem)
            for path in directory.glob("*.calls")
            for entry in read_entries(path)
        ]

    def check_slot(self, slot, changes, reads):
        """A value stays once it is synced, read by a peer, or written on a node without a fault."""
        intents = {call.value: call for call in changes if call.function == "intent"}
        timeouts = {
            call.value for call in changes if (call.function, call.error) == ("write", "ETIMEDOUT")
        }
        known = [
            (call.end, call.value, call)
            for call in changes
            if not call.error
            and call.function != "intent"
            and (call.function in MARK_REPORTS or not self.may_lose_writes(call))
        ]
        writer = changes[0].node
        known += [(call.end, call.value[slot], call) for call in reads if call.node != writer]
        bound = LowerBound(known)
        for call in reads:
            value, (min_value, source) = call.value[slot], bound.find_value(call.start)
            self.counts["checked values"] += 1
            is_written = value in intents and intents[value].start < call.end
            if value < min_value or value in timeouts or (value and not is_written):
                self.violations.append(
                    f"slot {slot} has {value}, expected {min_value} or a later value: "
                    f"{describe_call(call)} after {describe_call(source)}"
                )
                return

    def may_lose_writes(self, call):
        return self.has_fault(call.node, call.step_start, call.end + 5)

    def check_counter(self, increments, reads):
        for value, count in collections.Counter(call.value for call in increments).items():
            if count > 1:
                calls = [call for call in increments if call.value == value]
                self.violations.append(f"two holders of the lock have synced {value}: {calls}")
        bound = LowerBound((call.end, call.value, call) for call in increments)
        for call in reads:
            if call.value[COUNTER_SLOT] < bound.find_value(call.start)[0]:
                self.violations.append(f"the counter is stale: {describe_call(call)}")

    def check_file(self, calls):
        reads = [call for call in calls if call.function.startswith("read") and not call.error]
        for call in reads:
            if isinstance(call.value, str):
                self.violations.append(f"a read is short: {call}")
        reads = [call for call in reads if not isinstance(call.value, str)]
        changes = collections.defaultdict(list)
        for call in calls:
            if call.function in ("intent", "write", "store", "fsync", "msync"):
                changes[call.slot].append(call)
        for slot, slot_changes in changes.items():
            self.check_slot(slot, slot_changes, reads)
        increments = [call for call in calls if call.function == "increment" and not call.error]
        self.check_counter(increments, reads)

    def check_error(self, call):
        """A descriptor can report the mark that any node's fault has left."""
        if not call.error or self.has_fault(call.node, call.step_start, call.end):
            return
        fault_count = len(self.list_faults(call.step_start, call.end))
        is_mark = call.error == "EIO" and call.function in MARK_REPORTS and fault_count
        if call.error == "ETIMEDOUT":
            self.check_failure(call)
        elif not is_mark:
            self.violations.append(f"no fault explains {call}")

    def check_calls(self):
        files = collections.defaultdict(list)
        for call in self.calls:
            self.counts[call.error or "success"] += 1
            self.check_error(call)
            if call.function != "lock":
                self.check_wait(describe_call(call))
            files[call.file].append(call)
        for calls in files.values():
            self.check_file(calls)


class JobChecker(RecordChecker):
    def __init__(self, directory):
        super().__init__(directory)
        self.calls = [job for path in directory.glob("*.calls") for job in read_entries(path)]

    def check_calls(self):
        for job in self.calls:
            missing_indexes = job.pop("missing_indexes")
            job["missing_count"] = len(missing_indexes)
            has_fault = self.has_fault(job["node"], job["start"], job["end"])
            self.counts["renamed" if job["is_renamed"] else "refused or absent"] += 1
            self.counts["incomplete"] += bool(missing_indexes)
            if missing_indexes and missing_indexes[0] < job["synced_count"]:
                self.violations.append(f"value {missing_indexes[0]} was synced, and is lost: {job}")
            elif missing_indexes and job["is_renamed"] is not False:
                self.violations.append(f"an incomplete file has no mark: {job}")
            elif not has_fault and (missing_indexes or job["exit_code"]):
                self.violations.append(f"a job has failed without a fault: {job}")
            elif job["is_renamed"] is False:
                self.counts["refused but intact"] += not missing_indexes
                may_be_marked = has_fault and not job["close_count"]
                if job["is_marked"] is True and not may_be_marked:
                    self.violations.append(f"the file has a false mark: {job}")
                elif job["is_marked"] is not True and not self.has_rename_fault(job):
                    self.violations.append(f"the rename of an unmarked file gave EIO: {job}")

    def has_rename_fault(self, job):
        return self.has_fault(job["rename_node"], job["rename_start"], job["end"])


def check_contention(directory):
    """Prints the counts, notes and violations. Returns whether there is a violation."""
    has_jobs = json.loads((directory / "settings.json").read_text()).get("jobs")
    checker = (JobChecker if has_jobs else ContentionChecker)(directory)
    checker.check_events()
    checker.check_calls()
    return checker.print_result(len(checker.calls))


if __name__ == "__main__":
    sys.exit(check_contention(pathlib.Path(sys.argv[1])))
