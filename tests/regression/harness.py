"""The registry of regression cases, their assertions and common calls."""

import dataclasses
import errno
import functools
import os
import threading
import time
from collections.abc import Callable

from expected_failure import ExpectedFailure


class PromiseViolation(Exception):
    """The system gave the wrong result that the case looks for."""


@dataclasses.dataclass
class Case:
    function: Callable
    expected_failure: ExpectedFailure | None


CASES: dict[str, Case] = {}


def register_case(*variants, wrong_result=None, is_intermittent=False):
    """Registers check_NAME(cluster), or check_NAME(cluster, variant) for each of `variants`.

    `wrong_result` and `is_intermittent` make the case an ExpectedFailure.
    """
    expected_failure = ExpectedFailure(wrong_result, is_intermittent) if wrong_result else None

    def add_cases(function):
        bug_id = function.__module__.split("_")[1]
        name = f"{bug_id}.{function.__name__.removeprefix('check_')}"
        for variant in variants:
            check_variant = functools.partial(function, variant=variant)
            CASES[f"{name}.{variant}"] = Case(check_variant, expected_failure)
        if not variants:
            CASES[name] = Case(function, expected_failure)
        return function

    return add_cases


def expect_true(condition, description):
    if not condition:
        raise PromiseViolation(description)


def expect_equal(actual, expected, description):
    expect_true(actual == expected, f"{description}: {actual!r:.300}, expected {expected!r:.300}")


def get_outcome(function, *arguments, **keywords):
    """Returns the result of `function`, "ok" for None, or the name of its errno."""
    try:
        result = function(*arguments, **keywords)
    except OSError as error:
        return errno.errorcode[error.errno]
    return "ok" if result is None else result


def wait_until(predicate, description, timeout=90):
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise RuntimeError(f"timeout after {timeout} s waiting until {description}")
        time.sleep(0.05)
    return result


def read_file(path):
    with open(path, "rb") as file:
        return file.read()


def write_file(path, data, mode="wb"):
    """Writes `data`, then calls fsync and close."""
    with open(path, mode) as file:
        file.write(data)
        file.flush()
        os.fsync(file)


def set_user(user_id, groups=()):
    os.setgroups(groups)
    os.setresgid(user_id, user_id, user_id)
    os.setresuid(user_id, user_id, user_id)


class BackgroundCall(threading.Thread):
    """Runs a call in a thread. A page fault would block the interpreter: use a client for that."""

    def __init__(self, function, *arguments):
        super().__init__(daemon=True)
        self.call = (function, *arguments)
        self.outcome = "BLOCKED"
        self.start()

    def run(self):
        self.outcome = get_outcome(*self.call)

    def receive_outcome(self, timeout=90):
        """Like get_outcome, or "BLOCKED" after `timeout`."""
        self.join(timeout)
        return self.outcome
