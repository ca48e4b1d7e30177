#!/usr/bin/env python3
"""Times calls that meet a failed node, and checks their results. See README.md."""

import argparse
import collections
import errno
import itertools
import json
import mmap
import os
import pathlib
import random
import shutil
import signal
import sys
import time

from run_load import run_regressions  # isort: skip
from case_cluster import list_descendants, signal_processes
from check_record import read_entries
from harness import CASES, Case, expect_equal, get_outcome, read_file, write_file
from peak_client import has_mark
from wait_calls import (
    BLOCK_SIZE,
    CALLS,
    HOLDER_BLOCK,
    HOLDER_STATES,
    INITIAL_BLOCK,
    CaseFiles,
)

FAULTS = "kill,pause,short_pause,stall,restart,two_nodes,evict,helper,late_resume"
HOLDER_NODES = ("holder0", "holder1")
CALLER_NODES = ("caller0", "caller1")
# States of a second holder, which must not end those of the first.
SHARED_STATES = ("reading", "idle_writer", "listed", "working_directory", "open_directory")
CHILD_NAMES = {"helper": [b"diskbound-help"], "children": [b"diskbound-help", b"fuse-watchdog"]}
BLOCK_CHANGES = ("write", "write_close", "write_o_sync", "store", "punch", "open_truncate")
MOVES = ("move", "replace", "exchange", "move_subdirectory")
# The index of the step that can report a mark. A write with O_SYNC includes an fsync.
MARK_REPORT_STEPS = dict.fromkeys(
    ("fsync", "write_o_sync", "link", "rename", "move", "exchange"), 0
)
MARK_REPORT_STEPS |= dict.fromkeys(("write", "append", "store"), 1)
# Added to each limit, for the scheduling of hundreds of processes.
TOLERANCE_SECONDS = 2


def kill_children(cluster, node, names):
    process_ids = [
        process_id
        for process_id in list_descendants(cluster.node_process_ids[node])
        if read_file(f"/proc/{process_id}/comm").strip() in names
    ]
    assert len(process_ids) == len(names), process_ids
    signal_processes(process_ids, signal.SIGKILL)


class Semaphore:
    """Unlike those of `multiprocessing`, it works after a waiting process was killed."""

    def __init__(self):
        self.descriptor = os.eventfd(0, os.EFD_SEMAPHORE)

    def release(self, count=1):
        os.eventfd_write(self.descriptor, count)

    def acquire(self, count=1):
        for _ in range(count):
            os.eventfd_read(self.descriptor)


class WaitRound:
    """One fault, and a process for each holder, caller and probe of its cases."""

    def __init__(self, cluster, index, fault):
        self.cluster = cluster
        self.options = cluster.options
        self.name = f"r{index}"
        self.label = fault
        *self.conditions, self.fault = fault.split("+")
        self.random = random.Random(f"{self.options.seed}{index}")
        self.cases = [self.choose_case(index) for index in range(self.options.cases)]
        self.record_path = self.options.output_directory / f"{self.name}.jsonl"
        self.record = os.open(self.record_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        self.ready, self.holder_start, self.caller_start = (Semaphore(), Semaphore(), Semaphore())
        # For each case, the start of the holder's last read that found block 1 unchanged.
        self.unchanged_times = memoryview(mmap.mmap(-1, 8 * len(self.cases))).cast("d")
        self.counts = collections.Counter()
        self.violations = []

    def choose_case(self, index):
        names = [self.random.choice(self.options.calls or list(CALLS))]
        if not CALLS[names[0]].is_exclusive and self.random.random() < 0.4:
            names += [self.random.choice([name for name in CALLS if not CALLS[name].is_exclusive])]
        states = [self.random.choice(self.options.states or list(HOLDER_STATES))]
        # A holder that survives the fault would keep its lock, and block the call for ever.
        may_survive = self.fault.startswith(("outage", "short_pause", "late_resume"))
        if may_survive and states[0] == names[0] and names[0] in ("flock", "range_lock"):
            states = ["relocked"]
        states += [self.random.choice(SHARED_STATES)] * (self.fault == "two_nodes")
        calls = [
            {
                "name": name,
                "node": self.random.choice(CALLER_NODES),
                "opens_early": self.random.random() < 0.3,
                "is_killed": len(names) == 1 and self.random.random() < self.options.kill_fraction,
            }
            for name in names
        ]
        return {"index": index, "states": states, "calls": calls}

    def get_files(self, case, node, block_index=0):
        root = f"{self.cluster.get_mount_point(node)}/{self.name}/{case['index']}"
        return CaseFiles(root, block_index)

    def run_step(self, function, *arguments, **fields):
        start, error = time.monotonic(), None
        try:
            function(*arguments)
        except OSError as exception:
            error = errno.errorcode[exception.errno]
        except (AssertionError, ValueError) as exception:
            error = f"wrong result: {exception}"
        entry = fields | {"start": start, "end": time.monotonic(), "error": error}
        os.write(self.record, json.dumps(entry).encode() + b"\n")
        return error is None

    def start_process(self, function, *arguments):
        if process_id := os.fork():
            return process_id
        try:
            function(*arguments)
            os._exit(0)
        finally:
            os._exit(1)

    def run_holder(self, case, holder_index):
        state = HOLDER_STATES[case["states"][holder_index]]
        files = self.get_files(case, HOLDER_NODES[holder_index])
        fields = {"role": "holder", "case": case["index"]}
        if state.flags is not None:
            self.run_step(files.open_file, state.flags, **fields)
        self.ready.release()
        self.holder_start.acquire()
        for step in state.steps:
            self.run_step(step, files, **fields)
        self.ready.release()
        while holder_index == 0 and state.flags in (os.O_RDONLY, os.O_RDWR):
            time.sleep(0.05)
            start = time.monotonic()
            if get_outcome(files.read_byte, BLOCK_SIZE) == INITIAL_BLOCK[:1]:
                self.unchanged_times[case["index"]] = start
        signal.pause()

    def run_blocked_reader(self):
        """Keeps a request of the first holder's node waiting for the second one's takeover."""
        paths = [f"{self.cluster.get_mount_point(node)}/{self.name}/busy" for node in HOLDER_NODES]
        os.write(os.open(paths[1], os.O_WRONLY | os.O_CREAT), INITIAL_BLOCK)
        self.cluster.signal_node(HOLDER_NODES[1], signal.SIGKILL)
        self.ready.release()
        os.stat(paths[0])

    def run_caller(self, case, call_index):
        plan = case["calls"][call_index]
        call, files = (CALLS[plan["name"]], self.get_files(case, plan["node"], call_index + 1))
        steps = list(call.steps)
        if call.flags is not None and plan["opens_early"]:
            files.open_file(call.flags)
        elif call.flags is not None:
            steps.insert(0, lambda files: files.open_file(call.flags))
        self.ready.release()
        self.caller_start.acquire()
        time.sleep(random.uniform(0, 1))
        for index, step in enumerate(steps, len(call.steps) - len(steps)):
            fields = {"role": "caller", "case": case["index"], "call": call_index, "step": index}
            if not self.run_step(step, files, **fields):
                break

    def run_directory_probe(self, case):
        files = self.get_files(case, case["calls"][0]["node"])
        self.ready.release()
        self.caller_start.acquire()
        time.sleep(random.uniform(2, 5))
        self.run_step(os.mkdir, f"{files.directory}/probe", role="probe", case=case["index"])

    def run_bystander(self, node):
        """Uses only directories that no other node has used."""
        root = f"{self.cluster.get_mount_point(node)}/{self.name}-{node}"
        for name in "source", "target":
            os.makedirs(f"{root}/{name}")
        self.ready.release()
        self.caller_start.acquire()
        for index in itertools.count():
            source, target = f"{root}/source/{index}", f"{root}/target/{index}"
            for function, *arguments in (
                *([write_file, source, INITIAL_BLOCK], [os.rename, source, target]),
                *([os.stat, target], [os.listdir, f"{root}/target"], [os.unlink, target]),
            ):
                self.run_step(function, *arguments, role="bystander", name=function.__name__)
            time.sleep(0.1)

    def create_cases(self):
        for case in self.cases:
            files = self.get_files(case, "observer")
            os.makedirs(f"{files.directory}/sub")
            write_file(files.file, INITIAL_BLOCK * 4)
            write_file(f"{files.root}/spare", INITIAL_BLOCK * 4)

    def start_fault(self):
        """Returns the later actions as (seconds, function, *arguments)."""
        cluster, (node, second_node) = self.cluster, HOLDER_NODES
        lease_seconds = self.options.lease_seconds
        if self.fault.startswith("outage"):
            kind = self.fault.partition("_")[2] or "read,write,caw"
            for caller in CALLER_NODES:
                cluster.inject_fault("--initiator", caller, "--kind", kind, "--stall")
            return [(lease_seconds * 0.6, cluster.clear_faults)]
        actions = []
        if "stalled" in self.conditions:
            cluster.inject_fault("--initiator", node, "--stall")
            actions += [(lease_seconds * 0.4, cluster.clear_faults)]
        if self.fault == "stop":
            cluster.signal_node(node, signal.SIGTERM)
        elif self.fault == "stall":
            cluster.inject_fault("--initiator", node, "--stall")
        elif self.fault in CHILD_NAMES:
            kill_children(cluster, node, CHILD_NAMES[self.fault])
        elif self.fault in ("kill", "restart", "two_nodes"):
            cluster.stop_node(node, signal.SIGKILL)
        else:
            cluster.signal_node(node, signal.SIGSTOP, self.random.random() < 0.5)
        resume = cluster.signal_node, node, signal.SIGCONT, True
        return actions + {
            "short_pause": [(lease_seconds * 0.2, *resume)],
            "late_resume": [(lease_seconds * self.random.uniform(0.7, 0.82), *resume)],
            "restart": [(4, cluster.mount_node, node)],
            "evict": [(4, cluster.run_tool, "evict", node)],
            "two_nodes": [(lease_seconds * 0.6, cluster.stop_node, second_node, signal.SIGKILL)],
        }.get(self.fault, [])

    def end_fault(self):
        self.cluster.clear_faults()
        if self.fault in ("stop", *CHILD_NAMES):
            self.counts["node's exit code"] = self.cluster.stop_node(HOLDER_NODES[0])
        if "busy" in self.conditions:
            self.cluster.stop_node(HOLDER_NODES[1], signal.SIGKILL)
        for node in HOLDER_NODES:
            if node in self.cluster.node_process_ids:
                self.cluster.resume_until_rejoin(node)
            else:
                self.cluster.mount_node(node)

    def wait_for_processes(self, plans, actions, start):
        """`plans` maps process ids to the calls of cases. Adds exit codes and times to them."""
        actions = sorted(actions, key=lambda action: action[0])
        while (plans or actions) and time.monotonic() < start + 3 * self.options.lease_seconds:
            while actions and time.monotonic() >= start + actions[0][0]:
                _, function, *arguments = actions.pop(0)
                function(*arguments)
            for process_id, plan in list(plans.items()):
                exited_id, status = os.waitpid(process_id, os.WNOHANG)
                if exited_id:
                    plan |= {"exit_code": os.waitstatus_to_exitcode(status)}
                    plans.pop(process_id)["exit_time"] = time.monotonic()
                elif plan.get("is_killed") and time.monotonic() > start + 2:
                    os.kill(process_id, signal.SIGKILL)
                    plan.setdefault("kill_time", time.monotonic())
            time.sleep(0.05)

    def run_round(self):
        self.create_cases()
        plans, holder_ids = {}, []
        for case in self.cases:
            for index, plan in enumerate(case["calls"]):
                plans[self.start_process(self.run_caller, case, index)] = plan
            plans[self.start_process(self.run_directory_probe, case)] = {}
            for index in range(len(case["states"])):
                holder_ids.append(self.start_process(self.run_holder, case, index))
        bystander_ids = [self.start_process(self.run_bystander, node) for node in CALLER_NODES]
        self.ready.acquire(len(plans) + len(holder_ids) + len(bystander_ids))
        self.holder_start.release(len(holder_ids))
        self.ready.acquire(len(holder_ids))
        if "busy" in self.conditions:
            holder_ids.append(self.start_process(self.run_blocked_reader))
            self.ready.acquire()
            time.sleep(0.2)
        start = time.monotonic()
        actions = self.start_fault()
        self.caller_start.release(len(plans) + len(bystander_ids))
        self.wait_for_processes(plans, actions, start)
        remaining_ids = [*plans, *bystander_ids, *holder_ids]
        signal_processes(bystander_ids, signal.SIGKILL)
        self.end_fault()
        signal_processes(remaining_ids, signal.SIGKILL)
        for process_id in remaining_ids:
            os.waitpid(process_id, 0)
        self.record_path.with_suffix(".cases").write_text(json.dumps(self.cases))
        self.check_round()

    def may_queue(self, case, call_name):
        """During an outage, calls that wait for one of the kernel's locks time out in turn."""
        has_shared_lock = len(case["calls"]) > 1 or call_name in MOVES
        return self.fault.startswith("outage") and has_shared_lock

    def get_max_wait(self, case, call_name):
        lease_seconds, io_timeout = self.options.lease_seconds, self.options.io_timeout
        has_no_timeout = call_name in ("load", "store", "syncfs") or self.may_queue(case, call_name)
        if self.fault.startswith("outage") and io_timeout and not has_no_timeout:
            # Each request of a system call has its own timeout.
            return 3 * io_timeout + TOLERANCE_SECONDS
        if self.fault == "short_pause":
            return lease_seconds * 0.2 + TOLERANCE_SECONDS
        # Bug 804: a call waits for the second takeover too, after its commit.
        return 2 * lease_seconds if self.fault == "two_nodes" else lease_seconds

    def report_violation(self, subject, description, case):
        calls = [(plan["name"], plan["node"], plan["opens_early"]) for plan in case["calls"]]
        label = f"{self.name}/{case['index']} {self.label} {case['states']} {calls}"
        self.violations.append(f"{subject}: {description}: {label}")

    def check_call(self, case, call_index, steps):
        plan, state = case["calls"][call_index], HOLDER_STATES[case["states"][0]]
        call = CALLS[plan["name"]]
        if "kill_time" in plan:
            self.counts["killed callers"] += 1
            seconds = plan.get("exit_time", float("inf")) - plan["kill_time"]
            # The close at an exit can wait for the readahead of a writable mapping.
            is_exempt = plan["name"] == "store" or self.may_queue(case, plan["name"])
            if seconds > 1 + TOLERANCE_SECONDS and not is_exempt:
                description = f"the exit took {seconds:.1f} s after {len(steps)} steps"
                self.report_violation("fatal signal", description, case)
            return
        if plan.get("exit_code") != 0:
            self.report_violation("exit", f"the exit code is {plan.get('exit_code')}", case)
            return
        for step in steps:
            seconds = step["end"] - step["start"]
            self.counts[step["error"] or "success"] += 1
            self.counts["waits over 1 s"] += seconds > 1
            self.counts["longest wait"] = max(self.counts["longest wait"], round(seconds, 1))
            if seconds > self.get_max_wait(case, plan["name"]):
                description = f"step {step['step']} of {plan['name']} took {seconds:.1f} s"
                self.report_violation("wait", description, case)
        error = steps[-1]["error"]
        for step in steps:
            if call_index == step["step"] == 0 and plan["name"] in BLOCK_CHANGES:
                seconds = self.unchanged_times[case["index"]] - step["end"]
                if seconds > 0 and not step["error"]:
                    self.report_violation(
                        "visibility", f"the holder's read is {seconds:.3f} s old", case
                    )
        has_outage = self.fault.startswith("outage") and self.options.io_timeout
        allowed_errors = {None}
        min_seconds = 0.95 * (self.options.io_timeout or self.options.lease_seconds)
        has_waited = steps[-1]["end"] - steps[-1]["start"] > min_seconds
        if has_waited and (self.fault == "two_nodes" or has_outage):
            allowed_errors |= {"ETIMEDOUT", "EIO"} if has_outage else {"ETIMEDOUT"}
        may_be_marked = state.may_be_marked and self.fault != "short_pause"
        if may_be_marked and MARK_REPORT_STEPS.get(plan["name"]) == steps[-1]["step"]:
            allowed_errors.add("EIO")
        if error not in allowed_errors:
            description = f"step {steps[-1]['step']} of {plan['name']} gave {error}"
            self.report_violation("error", description, case)
        # A failed step can follow the one that has the effect.
        if call.has_effect and (error is None or (error != "EIO" and steps[-1]["step"] <= 0)):
            files = self.get_files(case, "observer", call_index + 1)
            has_effect = get_outcome(call.has_effect, files)
            self.counts["checked effects"] += 1
            if has_effect is not (error is None):
                description = f"{plan['name']} gave {error}, and its effect is {has_effect}"
                self.report_violation("effect", description, case)

    def check_case(self, case, entries):
        state, files = (HOLDER_STATES[case["states"][0]], self.get_files(case, "observer"))
        for index in range(len(case["calls"])):
            self.check_call(case, index, [entry for entry in entries if entry.get("call") == index])
        calls = [CALLS[plan["name"]] for plan in case["calls"]]
        for entry in entries:
            seconds = entry["end"] - entry["start"]
            is_exempt = entry["role"] == "probe" and self.fault.startswith("outage")
            if entry["role"] != "caller" and entry["error"] and not is_exempt:
                self.report_violation("error", f"the {entry['role']} got {entry['error']}", case)
            is_exempt |= any(call.blocks_directory for call in calls)
            if entry["role"] == "probe" and seconds > self.options.max_probe_wait and not is_exempt:
                self.report_violation(
                    "blocked directory", f"mkdir in the directory took {seconds:.1f} s", case
                )
        paths = [files.file, f"{files.directory}/moved", f"{files.root}/moved"]
        is_marked = any(get_outcome(has_mark, path) is True for path in paths)
        if is_marked and (not state.may_be_marked or self.label in ("stop", "busy+stop")):
            self.report_violation("false mark", "the file is marked", case)
        is_unchanged = not any(call.is_exclusive for call in calls)
        if state.is_write_durable and is_unchanged and not files.has_block(HOLDER_BLOCK):
            self.report_violation("durability", "the holder's synced block is lost", case)
        # An append clears a mark that its node has reported.
        is_unchanged &= not any("append" in plan["name"] for plan in case["calls"])
        if state.may_be_marked and is_unchanged and not is_marked:
            self.counts["unsynced writes without a mark"] += 1
            if HOLDER_BLOCK not in read_file(files.file):
                description = f"inode {os.stat(files.file).st_ino} lost a write without a mark"
                self.report_violation("missing mark", description, case)

    def check_round(self):
        entries = read_entries(self.record_path)
        for case in self.cases:
            self.check_case(case, [item for item in entries if item.get("case") == case["index"]])
        for entry in entries:
            if entry["role"] == "bystander" and not self.fault.startswith("outage"):
                self.counts["bystander calls"] += 1
                seconds = entry["end"] - entry["start"]
                if entry["error"] or seconds > self.options.max_probe_wait:
                    self.violations.append(
                        f"unrelated call: {self.name} {self.fault} {seconds:.1f} s {entry}"
                    )
        print(self.name, self.label, dict(self.counts))
        for violation in self.violations:
            print("VIOLATION", violation)
        sys.stdout.flush()


def run_cluster(cluster):
    options, violation_count = cluster.options, 0
    try:
        cluster.start_nodes(
            *("observer", *HOLDER_NODES),
            lease_seconds=options.lease_seconds,
            server_arguments=("--latency", options.latency),
        )
        for node in CALLER_NODES:
            cluster.mount_node(node, options.io_timeout and f"io_timeout={options.io_timeout}s")
        for index, fault in enumerate(options.faults.split(",")):
            wait_round = WaitRound(cluster, index, fault)
            wait_round.run_round()
            violation_count += len(wait_round.violations)
        expect_equal(set(cluster.stop_nodes().values()), {0}, "the nodes' exit codes")
        cluster.run_tool("fsck", "--verify-data")
        expect_equal(violation_count, 0, "the number of violations")
    finally:
        for path in pathlib.Path(cluster.directory).glob("*.log"):
            shutil.copy(path, options.output_directory)


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=lambda path: pathlib.Path(path).resolve())
    parser.add_argument("--binary", type=os.path.abspath, default=run_regressions.BINARY)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--faults", default=FAULTS, help="one round for each; see README.md")
    parser.add_argument("--cases", type=int, default=150, help="in each round")
    parser.add_argument("--states", nargs="*", choices=HOLDER_STATES)
    parser.add_argument("--calls", nargs="*", choices=CALLS)
    parser.add_argument("--kill-fraction", type=float, default=0.15, help="of the callers")
    parser.add_argument("--max-probe-wait", type=float, default=5, help="in seconds")
    parser.add_argument("--io-timeout", type=int, default=0, help="of the callers, in seconds")
    parser.add_argument("--lease-seconds", type=int, default=20)
    parser.add_argument("--latency", default="200us")
    parser.add_argument("--reservations", action="store_true")
    parser.add_argument("-o", "--mount-options", default="")
    parser.set_defaults(control=False, verbose=False, min_lease_seconds=0)
    options = parser.parse_args()
    options.timeout = 100 * len(options.faults.split(",")) + 60
    return options


def main():
    options = parse_options()
    options.output_directory.mkdir(parents=True)
    print("seed:", options.seed, flush=True)
    run_regressions.libc.prctl(run_regressions.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    CASES["waits"] = Case(run_cluster, None)
    return run_regressions.run_case("waits", options) != "PASS"


if __name__ == "__main__":
    sys.exit(main())
