"""The history file: what clients sent and got back, in the order in which the collector saw it."""

import dataclasses
import json
import math

FULL_VOLUME_ERRORS = frozenset({"ENOSPC", "ENOLCK"})
# filesystem.h: an operation that fails with one of these had no effect.
RETRYABLE_ERRORS = FULL_VOLUME_ERRORS | {"ETIMEDOUT", "ESTALE"}
# The operation may have taken effect. UNANSWERED means no completion event, and EFAULT a failed
# access to a mapping.
UNKNOWN_ERRORS = frozenset({"EIO", "EFAULT", "ENOTCONN", "ECONNABORTED", "UNANSWERED"})
FAULT_ERRORS = RETRYABLE_ERRORS | UNKNOWN_ERRORS
# An injected fault is an operation of this workload. Its key is the victim's index, or None for the
# whole cluster, and its argument is the lease period.
FAULT_WORKLOAD = "faults"


@dataclasses.dataclass
class Operation:
    """`start` and `end` are line numbers. `result` is a value or an errno name."""

    client: str
    workload: str
    key: str
    function: str
    arguments: tuple
    start: int
    end: float = math.inf
    result: object = "UNANSWERED"
    duration: float = 0.0

    @property
    def is_success(self):
        return not isinstance(self.result, str)

    @property
    def node_index(self):
        return self.client.partition("/")[0]


def convert_to_tuple(value):
    return tuple(map(convert_to_tuple, value)) if isinstance(value, list) else value


def load_history(path):
    """Returns the operations in order of invocation."""
    operations = []
    running = {}
    with open(path) as lines:
        for line_number, line in enumerate(lines, 1):
            _, event_type, client, *fields = convert_to_tuple(json.loads(line))
            if event_type == "invoke":
                running[client] = Operation(client, *fields, start=line_number)
                operations.append(running[client])
            else:
                operation = running.pop(client)
                operation.end = line_number
                operation.result, operation.duration = fields
    return operations
