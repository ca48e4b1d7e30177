#!/usr/bin/env python3
"""Checks a history against the promises. Exits with 1 if it finds a violation."""

import argparse
import collections
import dataclasses
import math
import sys

from history import (
    FAULT_ERRORS,
    FAULT_WORKLOAD,
    FULL_VOLUME_ERRORS,
    UNKNOWN_ERRORS,
    load_history,
)
from recorder import WORKLOADS

MAX_PRINTED_VIOLATION_COUNT = 5
# These include an fsync, link or rename of a written file, which reports any node's lost writes.
SYNC_FUNCTIONS = ("sync_file", "link_file", "rename_link", "publish_file", "swap_cell")
QUERY_PREFIXES = ("count_", "find_", "list_", "open_read_only", "read_")
OPEN_FUNCTIONS = ("create_file", "open_file", "open_read_only")
# These use the descriptor from their client's latest call of OPEN_FUNCTIONS for the same key.
DESCRIPTOR_FUNCTIONS = (
    "append_cell",
    "close_file",
    "count_cells",
    "punch_hole",
    "read_and_close_file",
    "read_cells",
    "read_mapped_word",
    "read_open_file",
    "read_word",
    "sync_file",
    "truncate_file",
    "write_cells",
)


def check_key(workload_name, operations):
    last = operations[-1]
    if last.function != "read_final" or last.result in FAULT_ERRORS:
        return [f"no final read succeeded; the last operation is {last}"]
    return WORKLOADS[workload_name]().find_violations(operations)


def check_workload(workload_name, operations, forbidden_errors):
    by_key = collections.defaultdict(list)
    for operation in operations:
        by_key[operation.key].append(operation)
    violations = [
        f"key {key}: {violation}"
        for key, key_operations in by_key.items()
        for violation in check_key(workload_name, key_operations)
    ]
    if not any(
        call.is_success and call.function != "read_final" for call in operations
    ):
        violations.append("no operation succeeded")
    return violations + [
        f"error without a cause: {call}"
        for call in operations
        if call.result in forbidden_errors
    ]


def are_concurrent(first, second):
    return first.start < second.end and second.start < first.end


def find_open_calls(operations):
    """Returns the call that opened the descriptor of each call, by the latter's `start`."""
    latest_open_calls, open_calls = {}, {}
    for call in operations:
        if call.function in OPEN_FUNCTIONS:
            latest_open_calls[call.client, call.key] = call
        elif call.function in DESCRIPTOR_FUNCTIONS:
            open_calls[call.start] = latest_open_calls.get(
                (call.client, call.key), call
            )
    return open_calls


def find_reads_after_failed_writes(operations):
    """Returns the first `pread` through the descriptor of each `pread` of the `settled` workload, by
    the latter's `start`, if its node has had a failed write of the file since then.

    The first `pread` opens the descriptor, and a failed one closes it.
    """
    failed_writes = [
        call
        for call in operations
        if call.function == "sync_file" and call.result == "EIO"
    ]
    latest_open_calls, open_calls = {}, {}
    for call in operations:
        if (call.function, call.arguments) != ("read_value", ("pread",)):
            continue
        open_call = latest_open_calls.setdefault((call.client, call.key), call)
        if not call.is_success:
            del latest_open_calls[call.client, call.key]
        if any(
            (write.node_index, write.key) == (call.node_index, call.key)
            and are_concurrent(write, dataclasses.replace(call, start=open_call.start))
            for write in failed_writes
        ):
            open_calls[call.start] = open_call
    return open_calls


def list_lock_intervals(operations):
    """Returns each `swap_cell` with a copy whose `end` is extended to cover its open descriptor.

    A descriptor from `open_file` outlasts the call. Before its next call, the client closes it,
    unless that is another `swap_cell`.
    """
    opening_clients = {
        call.client for call in operations if call.function == "open_file"
    }
    next_starts, intervals = {}, []
    for call in reversed(operations):
        if call.function == "swap_cell":
            end = call.end
            if call.client in opening_clients:
                end = next_starts.get(call.client, math.inf)
            intervals.append((call, dataclasses.replace(call, end=end)))
        next_starts[call.client] = call.start
    return intervals


def may_rename_marked_file(call, operations, faults):
    """Whether `call` renames a file of the `settled` workload whose creator had a fault before its close.

    A file from open(2) has its write lock until close(2), so a takeover can mark it (bug 230).
    """
    if (call.function, call.arguments) != ("change_presence", (False, "rename")):
        return False
    changes = [
        change
        for change in operations
        if (change.function, change.key) == (call.function, call.key)
    ]
    removals = [
        change
        for change in changes
        if change.is_success and not change.arguments[0] and change.end < call.start
    ]
    return any(
        create.arguments == (True, "open")
        and (create.is_success or create.result in UNKNOWN_ERRORS)
        and create.start < call.end
        and not any(create.end < removal.start for removal in removals)
        and fault.key in (None, create.node_index)
        and are_concurrent(fault, create)
        for create in changes
        for fault in faults
    )


def find_unexplained_eio(operations, faults, all_operations=()):
    """A call on a node without a fault may wait for other nodes, but then fails with ETIMEDOUT."""
    if not faults:
        return []
    lease_period = faults[0].arguments[0]
    open_calls = find_open_calls(operations) | find_reads_after_failed_writes(
        operations
    )

    def overlaps_fault(call):
        """Whether the node had a fault during `call`, or since its descriptor was opened."""
        interval = dataclasses.replace(
            call, start=open_calls.get(call.start, call).start
        )
        return any(
            fault.key in (None, call.node_index) and are_concurrent(fault, interval)
            for fault in faults
        )

    # Until it is closed, a lost lock fails every change by the recorder's process.
    lock_losers = [
        interval
        for call, interval in list_lock_intervals(all_operations)
        if call.result == "EIO" or overlaps_fault(call)
    ]

    def may_have_lost_lock(call):
        return not call.function.startswith(QUERY_PREFIXES) and any(
            loser.node_index == call.node_index and are_concurrent(loser, call)
            for loser in lock_losers
        )

    def is_close_timeout(call):
        """A close waits only for a peer that has opened its file, to push the size (bug 308)."""
        if call.function != "close_file" or call.duration < lease_period:
            return False
        opener_indexes = {
            other.node_index
            for other in operations
            if other.function in OPEN_FUNCTIONS
            and other.key == call.key
            and other.start < call.end
        }
        return any(
            fault.key in opener_indexes and are_concurrent(fault, call)
            for fault in faults
        )

    def is_explained(call):
        if overlaps_fault(call):
            return True
        if call.result == "ESTALE":
            # A peer can remove an inode between its lookup and its use, unless it is open.
            return call.function not in DESCRIPTOR_FUNCTIONS
        has_faulty_peer = any(are_concurrent(fault, call) for fault in faults)
        if call.result == "EFAULT":
            return has_faulty_peer and call.duration >= lease_period
        return (
            call.function in SYNC_FUNCTIONS
            # An append times out with EIO.
            or (call.function == "append_cell" and has_faulty_peer)
            or is_close_timeout(call)
            or may_have_lost_lock(call)
            or may_rename_marked_file(call, operations, faults)
        )

    return [
        f"{call.result} on a node without a fault: {call}"
        for call in operations
        if call.result in ("EIO", "EFAULT", "ESTALE") and not is_explained(call)
    ]


def get_forbidden_errors(has_faults, is_volume_filled):
    fault_errors = frozenset() if has_faults else FAULT_ERRORS
    if is_volume_filled:
        # A wait for space can end with ETIMEDOUT.
        return fault_errors - FULL_VOLUME_ERRORS - {"ETIMEDOUT"}
    return fault_errors | FULL_VOLUME_ERRORS


def check_history(history_path, forbidden_errors):
    """Prints a summary per workload, and returns the violations."""
    history = load_history(history_path)
    faults = [
        operation for operation in history if operation.workload == FAULT_WORKLOAD
    ]
    all_violations = []
    for name in WORKLOADS:
        operations = [operation for operation in history if operation.workload == name]
        violations = check_workload(name, operations, forbidden_errors)
        violations += find_unexplained_eio(operations, faults, history)
        all_violations += [f"{name}: {violation}" for violation in violations]
        errors = collections.Counter(
            call.result for call in operations if call.result in FAULT_ERRORS
        )
        longest = max((call.duration for call in operations), default=0)
        print(
            f"{name}: {len(operations)} operations, longest {longest:.2f} s, "
            f"errors {dict(errors)}, {len(violations)} violations"
        )
        for violation in violations[:MAX_PRINTED_VIOLATION_COUNT]:
            print(f"  VIOLATION {violation[:600]}")
    print(
        f"total: {len(history)} operations, {len(all_violations)} violations",
        flush=True,
    )
    return all_violations


def format_violations(history_path, violations):
    """Returns the first violations, and the lines of the history during which each fault lasted."""
    faults = [
        f"{fault.function}({fault.key or ''}) {fault.start}-{fault.end}"
        for fault in load_history(history_path)
        if fault.workload == FAULT_WORKLOAD
    ]
    return "\n".join(
        [
            f"{len(violations)} violations in {history_path}",
            f"faults: {', '.join(faults)}",
            *(violation[:1200] for violation in violations[:3]),
        ]
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history_path")
    parser.add_argument(
        "--no-faults",
        action="store_true",
        help="count ETIMEDOUT, ESTALE and EIO as violations",
    )
    parser.add_argument("--fill", action="store_true", help="accept ENOSPC and ENOLCK")
    options = parser.parse_args()
    forbidden_errors = get_forbidden_errors(not options.no_faults, options.fill)
    return 1 if check_history(options.history_path, forbidden_errors) else 0


if __name__ == "__main__":
    sys.exit(main())
