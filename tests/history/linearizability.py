"""A linearizability checker: Wing and Gong's search, with Lowe's memoization of configurations.

A model has `initial_state`, `read_functions`, and `apply(state, operation)`, which returns the next
state and a collection of the permitted results. States are hashable.
"""

import dataclasses
import heapq
import itertools
import math

from history import RETRYABLE_ERRORS, UNKNOWN_ERRORS

MAX_CONFIGURATION_COUNT = 3_000_000


def select_operations(model, operations):
    """Drops the operations that say nothing about the state, and sorts the others."""
    selected = [
        operation
        for operation in operations
        if operation.result not in RETRYABLE_ERRORS
        and not (
            operation.result in UNKNOWN_ERRORS
            and operation.function in model.read_functions
        )
    ]
    return sorted(selected, key=lambda operation: operation.start)


def list_successors(model, operations, return_times, pending, state):
    """Returns (index, next state, next pending) for each operation that can take effect now."""
    successors = []
    for index in pending:
        operation = operations[index]
        next_state, results = model.apply(state, operation)
        # A call with an unknown outcome that had returned by then can no longer take effect.
        others = tuple(
            other
            for other in pending
            if other != index and return_times[other] > operation.start
        )
        if operation.end == math.inf:
            if next_state != state:
                successors.append((index, next_state, others))
        elif operation.result in results:
            is_read = (
                operation.function in model.read_functions or not operation.is_success
            )
            if is_read and len(others) == len(pending) - 1:
                # It changes no state wherever it is ordered, so no other choice can do better.
                return [(index, state, others)]
            successors.append((index, next_state, others))
    return successors


def find_violations(model, operations):
    """Returns an empty list if `operations` are linearizable, and otherwise one description.

    An operation with an unknown outcome takes effect before every operation that starts after it has
    returned, or never. The search tries such effects last, which changes only its duration.
    """
    recorded = select_operations(model, operations)
    operations = [
        dataclasses.replace(operation, end=math.inf)
        if operation.result in UNKNOWN_ERRORS
        else operation
        for operation in recorded
    ]
    return_times = [operation.end for operation in recorded]
    tie_breakers = itertools.count(step=-1)
    queue = [(0, next(tie_breakers), 0, (), model.initial_state)]
    visited = set()
    furthest = (-1, (), None)
    while queue:
        cost, _, admitted_count, pending, state = heapq.heappop(queue)
        first_end = min((operations[index].end for index in pending), default=math.inf)
        while (
            admitted_count < len(operations)
            and operations[admitted_count].start < first_end
        ):
            first_end = min(first_end, operations[admitted_count].end)
            pending += (admitted_count,)
            admitted_count += 1
        if first_end == math.inf:
            return []
        pending = tuple(
            sorted(pending, key=lambda index: (operations[index].end, index))
        )
        if (admitted_count, pending, state) in visited:
            continue
        visited.add((admitted_count, pending, state))
        if len(visited) > MAX_CONFIGURATION_COUNT:
            return [f"undecided after {MAX_CONFIGURATION_COUNT} configurations"]
        if first_end > furthest[0]:
            furthest = (first_end, pending, state)
        successors = list_successors(model, operations, return_times, pending, state)
        for index, next_state, others in reversed(successors):
            step_cost = 2 if operations[index].end == math.inf else -1
            entry = (
                cost + step_cost,
                next(tie_breakers),
                admitted_count,
                others,
                next_state,
            )
            heapq.heappush(queue, entry)
    _, pending, state = furthest
    unexplained = operations[pending[0]]
    changes = [
        f"{call.client} {call.function}{call.arguments} = {call.result} {call.start}-{call.end}"
        for call in recorded
        if call.function not in model.read_functions and call.start < unexplained.end
    ]
    description = f"no order explains {unexplained}; last state {state}"
    return [f"not linearizable: {description}; latest changes {changes[-4:]}"]
