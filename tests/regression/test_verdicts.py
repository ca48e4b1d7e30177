"""The verdicts and exit codes that both runners give to expected failures. Starts no cluster."""

import contextlib
import io
import os
import sys
import tempfile
import unittest
from unittest import mock

import run_regressions  # isort: skip (extends sys.path)
import run_cases
from expected_failure import ExpectedFailure
from harness import Case, expect_equal

WRONG_SIZE, OTHER_WRONG_SIZE, CORRECT_SIZE = 0, 1, 2
# The size that the case finds, is_intermittent, and the verdict.
SCENARIOS = [
    (WRONG_SIZE, False, "XFAIL"),
    (WRONG_SIZE, True, "XFAIL"),
    (OTHER_WRONG_SIZE, False, "FAIL"),
    (OTHER_WRONG_SIZE, True, "FAIL"),
    (CORRECT_SIZE, False, "XPASS"),
    (CORRECT_SIZE, True, "NOREPRO"),
]


def run_main(runner, *arguments):
    """Returns the first word of the output, and the exit code."""
    output = io.TextIOWrapper(io.BytesIO(), write_through=True)
    with mock.patch.object(sys, "argv", ["runner", *arguments]), contextlib.redirect_stdout(output):
        try:
            exit_code = runner.main() or 0
        except SystemExit as error:
            exit_code = error.code
    return output.buffer.getvalue().decode().split()[0], exit_code


def run_regression_case(size, is_intermittent, *arguments):
    case = Case(
        lambda _cluster: expect_equal(size, CORRECT_SIZE, "the size"),
        ExpectedFailure(f"the size: {WRONG_SIZE},", is_intermittent),
    )
    with mock.patch.dict(run_regressions.CASES, {"0.size": case}):
        return run_main(run_regressions, "--case", "0.size", *arguments)


def run_coherence_case(size, is_intermittent):
    expected_failure = ExpectedFailure(f"{WRONG_SIZE}$", is_intermittent)
    with (
        mock.patch.dict(run_cases.CASES, size=lambda _context: (CORRECT_SIZE, size)),
        mock.patch.dict(run_cases.EXPECTED_FAILURES, size=expected_failure),
        tempfile.TemporaryDirectory() as first_mount,
        tempfile.TemporaryDirectory() as second_mount,
    ):
        return run_main(run_cases, "--case", "size", first_mount, second_mount)


class VerdictTest(unittest.TestCase):
    @unittest.skipUnless(os.geteuid() == 0, "requires root")
    def test_regression_runner(self):
        exit_codes = {"XFAIL": 0, "FAIL": 1, "XPASS": 1, "NOREPRO": run_regressions.SKIP_EXIT_CODE}
        for size, is_intermittent, verdict in SCENARIOS:
            with self.subTest(size=size, is_intermittent=is_intermittent):
                result = run_regression_case(size, is_intermittent)
                self.assertEqual(result, (verdict, exit_codes[verdict]))

    @unittest.skipUnless(os.geteuid() == 0, "requires root")
    def test_control_run_expects_no_failure(self):
        self.assertEqual(run_regression_case(CORRECT_SIZE, False, "--control"), ("PASS", 0))
        self.assertEqual(run_regression_case(WRONG_SIZE, False, "--control"), ("FAIL", 1))

    def test_coherence_runner(self):
        exit_codes = {"XFAIL": 0, "FAIL": 1, "XPASS": 1, "NOREPRO": 0}
        for size, is_intermittent, verdict in SCENARIOS:
            with self.subTest(size=size, is_intermittent=is_intermittent):
                result = run_coherence_case(size, is_intermittent)
                self.assertEqual(result, (verdict, exit_codes[verdict]))
