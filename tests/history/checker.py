#!/usr/bin/env python3
"""Checks a history against the promises. Exits with 1 if it finds a violation."""

import argparse
import collections
import sys

from history import FAULT_ERRORS, FAULT_WORKLOAD, FULL_VOLUME_ERRORS, load_history
from recorder import WORKLOADS

MAX_PRINTED_VIOLATION_COUNT = 5
# These include an fsync, link or rename of a written file, which reports any node's lost writes.
SYNC_FUNCTIONS = ("sync_file", "link_file", "rename_link", "publish_file", "swap_cell")
QUERY_PREFIXES = ("count_", "find_", "list_", "open_read_only", "read_")
# Their descriptors fail after their node's takeover, which may be noticed after the fault's end.
SESSION_WORKLOADS = ("overwrite", "rewrite", "append", "mappings", "rare_overwrite")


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
    if not any(call.is_success and call.function != "read_final" for call in operations):
        violations.append("no operation succeeded")
    return violations + [
        f"error without a cause: {call}" for call in operations if call.result in forbidden_errors
    ]


def get_node_index(call):
    return call.client.partition("/")[0]


def are_concurrent(first, second):
    return first.start < second.end and second.start < first.end


def find_unexplained_eio(operations, faults, all_operations=()):
    """A call on a node without a fault may wait for other nodes, but then fails with ETIMEDOUT."""
    if not faults:
        return []
    call_timeout = 2 * faults[0].arguments[0]

    def overlaps_fault(call):
        return any(
            fault.key in (None, get_node_index(call)) and are_concurrent(fault, call)
            for fault in faults
        )

    # Until it is closed, a lost lock fails every change by the recorder's process.
    lock_losers = [
        call
        for call in all_operations
        if call.function == "swap_cell" and (call.result == "EIO" or overlaps_fault(call))
    ]

    def may_have_lost_lock(call):
        return not call.function.startswith(QUERY_PREFIXES) and any(
            get_node_index(loser) == get_node_index(call) and are_concurrent(loser, call)
            for loser in lock_losers
        )

    def may_have_timed_out(call):
        """An append times out with EIO, also while it waits for a peer with a fault."""
        return call.function == "append_cell" and any(
            are_concurrent(fault, call) for fault in faults
        )

    def is_explained(call):
        return (
            call.function in SYNC_FUNCTIONS
            or may_have_timed_out(call)
            or (call.workload in SESSION_WORKLOADS and call.duration < call_timeout)
            or overlaps_fault(call)
            or may_have_lost_lock(call)
        )

    return [
        f"EIO on a node without a fault: {call}"
        for call in operations
        if call.result == "EIO" and not is_explained(call)
    ]


def get_forbidden_errors(has_faults, is_volume_filled):
    fault_errors = frozenset() if has_faults else FAULT_ERRORS
    if is_volume_filled:
        # A wait for space can end with ETIMEDOUT.
        return fault_errors - FULL_VOLUME_ERRORS - {"ETIMEDOUT"}
    return fault_errors | FULL_VOLUME_ERRORS


def check_history(history_path, forbidden_errors):
    """Prints a summary per workload, and returns the number of violations."""
    history = load_history(history_path)
    faults = [operation for operation in history if operation.workload == FAULT_WORKLOAD]
    violation_count = 0
    for name in WORKLOADS:
        operations = [operation for operation in history if operation.workload == name]
        violations = check_workload(name, operations, forbidden_errors)
        violations += find_unexplained_eio(operations, faults, history)
        violation_count += len(violations)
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
    print(f"total: {len(history)} operations, {violation_count} violations", flush=True)
    return violation_count


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history_path")
    parser.add_argument(
        "--no-faults", action="store_true", help="count ETIMEDOUT, ESTALE and EIO as violations"
    )
    parser.add_argument("--fill", action="store_true", help="accept ENOSPC and ENOLCK")
    options = parser.parse_args()
    forbidden_errors = get_forbidden_errors(not options.no_faults, options.fill)
    return int(check_history(options.history_path, forbidden_errors) > 0)


if __name__ == "__main__":
    sys.exit(main())
