#!/usr/bin/env python3
"""Makes the calls of compare_calls.py concurrently, and reports unexpected errors and long waits."""

import collections
import importlib
import os
import random
import sys
import time

sys.dont_write_bytecode = True

from run_load import run_case

# isort: split
from compare_calls import FAULT, PROFILES, CallGenerator, create_tree, split_call
from harness import expect_equal, write_file
from snapshot_commands import expect_clean_volume
from twin_calls import become_user, run_call

ORDINARY_OUTCOMES = "ok ENOENT EEXIST EACCES EPERM EBADF EISDIR ENOTDIR ENOTEMPTY EINVAL ELOOP EFAULT ENODATA EAGAIN ENODEV"
MAX_CALL_SECONDS = 9


def prepare_worker(user_id):
    """Makes the client import this module while it still runs as root."""
    become_user(user_id)


def make_calls(name, root, seed, profile, seconds):
    generator, counts = CallGenerator(seed, profile), collections.Counter()
    deadline = time.monotonic() + seconds
    run_call("reset", root)
    while time.monotonic() < deadline:
        for call in generator.make_calls(generator.choice(PROFILES[profile].split())):
            for part in split_call(call):
                start_time = time.monotonic()
                outcome, _ = run_call(*part)
                duration = time.monotonic() - start_time
                kind = part[1] if part[0].startswith("call_") else part[0]
                counts[
                    "calls"
                    if outcome in ORDINARY_OUTCOMES.split()
                    else f"{kind} {outcome}"
                ] += 1
                if duration > MAX_CALL_SECONDS:
                    print(
                        f"{time.strftime('%T')} {name} {duration:.1f} s: {part!r:.100} -> {outcome}",
                        flush=True,
                    )
        time.sleep(generator.random() * 0.004)
    run_call("reset", "/proc")
    return counts


def inject_faults(cluster, seconds):
    deadline = time.monotonic() + seconds
    while FAULT in ("takeover", "pool") and time.monotonic() < deadline:
        name = random.choice(list(cluster.node_process_ids))
        if FAULT == "takeover":
            print(time.strftime("%T"), "pause of", name, flush=True)
            cluster.pause_until_takeover(name)
            cluster.resume_until_rejoin(name)
        else:
            cluster.inject_fault(
                "--no-space", "--kind", random.choice(["write", "write,caw"])
            )
            time.sleep(random.uniform(0.1, 2))
            cluster.clear_faults()
        time.sleep(random.uniform(0.5, 3))


def mount_overlay(cluster, base):
    """Returns the path of an overlay whose layers are in `base`."""
    target = f"{cluster.directory}/overlay-{os.path.basename(base)}"
    for path in (target, f"{base}/upper", f"{base}/work"):
        os.mkdir(path)
    for path in ("a/a/a", "a/b/a", "b/a/a", "b/b"):
        create_tree(f"{base}/tree/tree/{path}")
        write_file(f"{base}/tree/tree/{os.path.dirname(path)}/f", b"lower")
    options = f"lowerdir={base}/tree,upperdir={base}/upper,workdir={base}/work,redirect_dir=on"
    cluster.run_command(
        "mount", "-t", "overlay", "-o", options, "overlay", target
    ).check_returncode()
    return f"{target}/tree"


def race_calls(cluster):
    names = os.environ.get("LOAD_WORKER_NODES", "aaabbc")
    root = cluster.start_nodes(
        *sorted(set(names)), lease_seconds=4 if FAULT == "takeover" else 20
    )[0]
    os.chmod(cluster.directory, 0o755)
    if FAULT == "overlay" and cluster.is_control:
        root = cluster.directory
    clients = [cluster.start_client() for _ in names]
    for index, client in enumerate(clients):
        client.run_call(prepare_worker, 1001 if index % 3 == 2 else 0)
    first_seed = int(os.environ.get("LOAD_SEED", "1"))
    for seed, profile in enumerate(
        os.environ.get("LOAD_PROFILES", ",".join(PROFILES)).split(","), first_seed
    ):
        create_tree(f"{root}/{seed}/tree")
        seconds = float(os.environ.get("LOAD_SECONDS", "30"))
        overlay = (
            mount_overlay(cluster, f"{root}/{seed}") if FAULT == "overlay" else None
        )
        for index, (name, client) in enumerate(zip(names, clients)):
            tree = overlay or f"{cluster.get_mount_point(name)}/{seed}/tree"
            client.start_call(
                make_calls, f"{name}{index}", tree, seed * 100 + index, profile, seconds
            )
        inject_faults(cluster, seconds)
        outcomes = [client.receive_outcome(seconds + 60) for client in clients]
        expect_equal(
            [outcome for outcome in outcomes if isinstance(outcome, str)],
            [],
            "the failed workers",
        )
        print(profile, dict(sum(outcomes, collections.Counter())), flush=True)
        if overlay:
            print("afterwards:", cluster.run_command("ls", "-lR", overlay).stderr[:500])
    print(cluster.read_log("processes"))
    for name in sorted(set(names)):
        print(
            *[
                line
                for line in cluster.read_log(name).splitlines()
                if "[error]" in line
            ][:10],
            sep="\n",
        )
    expect_clean_volume(cluster)


if __name__ == "__main__":
    # The clients import the functions by their module name.
    run_case(importlib.import_module("race_calls").race_calls)
