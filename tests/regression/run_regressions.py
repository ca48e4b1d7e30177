#!/usr/bin/env python3
"""Runs the cases of bug_*.py and feature_*.py, each on its own cluster. See README.md."""

import argparse
import contextlib
import importlib
import os
import pathlib
import resource
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from multiprocessing import Pipe

DIRECTORY = pathlib.Path(__file__).resolve().parent
sys.dont_write_bytecode = True
sys.path += [str(DIRECTORY.parent / name) for name in ("coherence", "history")]

from case_cluster import (
    CaseCluster,
    detach_mount,
    list_descendants,
    list_mount_points,
    signal_processes,
)
from cluster import BINARY
from framework import CallRefused, CaseSkipped, add_guest_options
from harness import CASES, PromiseViolation
from launcher import LauncherManager
from system_calls import libc

SKIP_EXIT_CODE = 77
PR_SET_CHILD_SUBREAPER = 36


def evaluate_case(case, directory, options):
    """Returns the verdict and its reason."""
    violation = None
    try:
        manager = LauncherManager(f"{directory}/launcher.socket")
        manager.start()
        case.function(CaseCluster(manager.Launcher(), directory, options))
    except PromiseViolation as error:
        violation = str(error)
    except (CallRefused, CaseSkipped) as reason:
        return "SKIP", str(reason)
    except Exception:  # noqa: BLE001
        return "ERROR", traceback.format_exc()
    if case.expected_failure and not options.control:
        return case.expected_failure.get_verdict(violation)
    return ("PASS", "") if violation is None else ("FAIL", violation)


def remove_cluster(directory):
    """This process is a subreaper, so its descendants include the case's orphans."""
    deadline = time.monotonic() + 30
    while True:
        process_ids = list_descendants(os.getpid())
        signal_processes(process_ids, signal.SIGKILL)
        for path in reversed(list_mount_points()):
            if path.startswith(f"{directory}/"):
                detach_mount(path)
        with contextlib.suppress(ChildProcessError):
            while os.waitpid(-1, os.WNOHANG)[0] != 0:
                pass
        if not process_ids or time.monotonic() > deadline:
            break
        time.sleep(0.05)
    subprocess.run(["rm", "-rf", "--one-file-system", directory], check=True)


def run_case(name, options):
    """Prints the result of the case `name`, and returns its verdict."""
    directory = tempfile.mkdtemp(prefix="diskbound-regression-")
    os.chmod(directory, 0o755)
    start_time = time.monotonic()
    receiver, sender = Pipe(duplex=False)
    if (child_id := os.fork()) == 0:
        try:
            sender.send(evaluate_case(CASES[name], directory, options))
        finally:
            os._exit(0)
    try:
        verdict, reason = "ERROR", f"timeout after {options.timeout} s"
        while time.monotonic() - start_time < options.timeout and not receiver.poll(0.1):
            if (status := os.waitpid(child_id, os.WNOHANG))[0] != 0:
                reason = f"the case exited with {os.waitstatus_to_exitcode(status[1])}"
                break
        if receiver.poll():
            verdict, reason = receiver.recv()
        if options.verbose or verdict in ("FAIL", "ERROR"):
            for path in sorted(pathlib.Path(directory).glob("*.log")):
                lines = path.read_text(errors="replace").splitlines()
                print(f"== {path.name}", *lines[-200 if options.verbose else -12 :], sep="\n")
        print(f"{verdict:5} {name} {time.monotonic() - start_time:.1f} s {reason}")
    finally:
        remove_cluster(directory)
    return verdict


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prefixes", nargs="*", help="of case names, such as 101; default: all")
    parser.add_argument("--case", help="the exact name of the only case to run")
    parser.add_argument("--list", action="store_true", help="print the names of the cases")
    parser.add_argument("--binary", type=os.path.abspath, default=BINARY)
    parser.add_argument("--control", action="store_true", help="omit the trigger, if supported")
    parser.add_argument("-o", "--mount-options", default="", help="for every node")
    parser.add_argument("--reservations", action="store_true", help="for every disk server")
    parser.add_argument("--min-lease-seconds", type=int, default=0, help="for slow machines")
    parser.add_argument("--timeout", type=float, default=300, help="seconds per case")
    parser.add_argument("--verbose", action="store_true", help="always print the logs")
    options = parser.parse_intermixed_args()
    options.mount_options = add_guest_options(options.mount_options)
    return options


def main():
    options = parse_options()
    pattern = f"{options.case.partition('.')[0]}_*.py" if options.case else "*.py"
    for prefix in ("bug", "feature"):
        for path in sorted(DIRECTORY.glob(f"{prefix}_{pattern}")):
            importlib.import_module(path.stem)
    prefixes = tuple(options.prefixes or [""])
    names = [name for name in CASES if name.startswith(prefixes) and options.case in (None, name)]
    if options.list:
        for name in names:
            print(name + (".expected_failure" if CASES[name].expected_failure else ""))
        return 0
    if not names:
        return f"no case matches {options.case or prefixes}"
    if os.geteuid() != 0:
        print("SKIP: the cases need root")
        return SKIP_EXIT_CODE
    sys.stdout.reconfigure(line_buffering=True)
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    libc.prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    verdicts = {run_case(name, options) for name in names}
    if verdicts & {"FAIL", "XPASS", "ERROR"}:
        return 1
    return SKIP_EXIT_CODE if verdicts & {"SKIP", "NOREPRO"} else 0


if __name__ == "__main__":
    sys.exit(main())
