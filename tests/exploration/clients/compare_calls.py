#!/usr/bin/env python3
"""Makes random calls on three nodes, one at a time, and repeats each on a local filesystem."""

import collections
import contextlib
import fcntl
import functools
import os
import pathlib
import random
import signal
import struct
import subprocess
import sys
import time

sys.dont_write_bytecode = True

from run_load import run_case

# isort: split
from harness import expect_equal, get_outcome, wait_until
from snapshot_commands import expect_clean_volume
from twin_calls import NAMES, become_user, run_call, run_queries

USER_IDS = (0, 1001, 1002)
SIZES = (1, 100, 100, 4096, 5000, 70000, 140000)
FAULT = os.environ.get("LOAD_FAULT")
TOLERATED_ERRORS = {
    "pool": ("ENOSPC",),
    "stall": ("ETIMEDOUT",),
    "takeover": ("EIO", "ENOLCK", "ESTALE"),
}
TIME_PROBABILITY = float(os.environ.get("LOAD_TIME_PROBABILITY", "0"))
OUTPUT_DIRECTORY = pathlib.Path(os.environ.get("LOAD_OUTPUT", "."))
PROFILES = {
    "names": "name name name name query query publish open directory attribute",
    "files": "open open data data data data data publish attribute query",
    "mappings": "open data data mapping mapping mapping publish",
    "locks": "open lock lock lock lock data publish",
    "mixed": "open lock data data mapping mapping publish",
}


def make_acl(generator):
    entries = [
        (1, 7, -1),
        (2, generator.randrange(8), 1002),
        (4, generator.randrange(8), -1),
    ]
    entries += [
        (16, generator.choice([7, 7, 5, 0]), -1),
        (32, generator.choice([7, 5, 0]), -1),
    ]
    return struct.pack("I", 2) + b"".join(
        struct.pack("HHi", *entry) for entry in entries
    )


class CallGenerator(random.Random):
    def __init__(self, seed, profile):
        super().__init__(seed)
        self.seed_value, self.profile = seed, profile

    def make_path(self, allows_parent=True):
        if self.profile != "names":
            return "root", self.choice(["f", "f", "f", "f.tmp", "g"])
        names = self.choices("aab", k=self.choice([0, 0, 1, 1, 2, 3])) + [
            self.choice(NAMES)
        ]
        start = self.choice(["root", "root", "cwd", "cwd", 0, 1])
        if allows_parent and start != "root" and self.random() < 0.2:
            names.insert(0, "..")
        return start, "/".join(names)

    def make_calls(self, kind):
        choice = self.choice
        path, other = self.make_path(), self.make_path()
        inner = self.make_path(allows_parent=False)
        index, seed, size = self.randrange(2), self.randrange(1 << 30), choice(SIZES)
        offset = choice([0, 0, 50, 4000, 4096, 9000, 131000, self.randrange(200000)])
        mode = choice(
            [0o777] * 6 + [0o755, 0o700, 0o770, 0o1777, 0o2777, 0o6777, 0o666, 0o711]
        )
        flags = choice([os.O_RDONLY, os.O_WRONLY, os.O_RDWR, os.O_RDWR])
        flags |= choice([0, 0, os.O_CREAT, os.O_CREAT, os.O_CREAT | os.O_EXCL])
        flags |= choice([0, 0, 0, os.O_APPEND, os.O_APPEND, os.O_TRUNC, os.O_SYNC])
        if FAULT == "pool" and self.profile == "mappings":
            # Bug 1193.
            flags &= ~os.O_SYNC
        if kind == "publish":
            final = inner[0], inner[1][: inner[1].rfind("/") + 1] + choice("fg")
            temporary = final[0], f"{final[1]}.tmp"
            calls = [
                ("write_file", temporary, choice([os.O_EXCL, os.O_TRUNC]), seed, size)
            ]
            if self.random() < 0.5:
                calls.append(
                    choice(
                        [
                            (
                                "call_at",
                                choice(["stat", "unlink"]),
                                choice([temporary, final]),
                            ),
                            ("call_at", "chmod", temporary, mode),
                            ("write_file", final, 0, seed, 9),
                            ("call_pair", "linkat", temporary, other, 0),
                        ]
                    )
                )
            return [
                *calls,
                ("call_pair", "renameat2", temporary, final, choice([0, 0, 1])),
            ]
        acl_name = f"system.posix_acl_{choice(['access', 'default'])}"
        lock_command = choice(
            [fcntl.F_SETLK, fcntl.F_OFD_SETLK, fcntl.F_GETLK, fcntl.F_OFD_GETLK]
        )
        calls = {
            "name": [
                *[("call_at", "mkdir", inner, mode)] * 4,
                *[
                    (
                        "call_pair",
                        "renameat2",
                        inner,
                        self.make_path(False),
                        choice([0, 0, 1, 2]),
                    )
                ]
                * 4,
                ("call_at", "rmdir", path),
                ("call_at", "unlink", path),
                ("call_pair", "linkat", path, other, 0),
                ("symlink", choice(["a", "b", "a/b", "f"]), path),
                ("link_descriptor", index, path),
            ],
            "query": [
                ("call_at", choice(["stat", "lstat"]), path),
                ("call_at", "readlink", path),
                ("call_at", "access", path, self.randrange(8)),
                ("call_path", "listdir", path),
                ("call_path", "getxattr", path, choice([acl_name, "user.a"])),
                ("read_file", path),
                ("call_descriptor", "fstat", index),
                ("getcwd",),
            ],
            "directory": [
                ("call_path", "chdir", inner),
                ("open", index, inner, os.O_DIRECTORY | choice([0, os.O_PATH]), 0),
                ("call_descriptor", "fchdir", index),
                ("call_descriptor", "listdir", index),
                ("getcwd",),
            ],
            "attribute": [
                ("call_at", "chmod", inner, mode),
                (
                    "call_at",
                    "chown",
                    inner,
                    choice([-1, *USER_IDS]),
                    choice([500, 1001]),
                ),
                ("call_descriptor", "fchmod", index, mode),
                (
                    "call_descriptor",
                    "fchown",
                    index,
                    choice(USER_IDS),
                    choice([-1, 500]),
                ),
                ("call_descriptor", "utime", index, *choice([(), ((5, 5),)])),
                ("call_descriptor", "setxattr", index, "user.a", b"%d" % seed),
                ("call_descriptor", "getxattr", index, choice([acl_name, "user.a"])),
                ("call_descriptor", "setxattr", index, acl_name, make_acl(self)),
                ("call_path", "setxattr", inner, acl_name, make_acl(self)),
                ("call_path", "setxattr", inner, "user.a", b"%d" % seed),
            ],
            "open": [
                *[("open", index, inner, flags, mode)] * 6,
                ("open", index, ("root", "."), os.O_TMPFILE | os.O_RDWR, mode),
                ("reopen", index, self.randrange(2), flags & ~(os.O_CREAT | os.O_EXCL)),
                ("link_descriptor", index, inner),
                ("close", index),
            ],
            "data": [
                *[
                    (
                        "write",
                        index,
                        seed,
                        choice([10, 100, size]),
                        choice([-1, -1, offset]),
                        0,
                    )
                ]
                * 5,
                ("write", index, seed, choice([10, 100, size]), offset, os.RWF_APPEND),
                ("call_descriptor", "read", index, size),
                ("call_descriptor", "pread", index, 1 << 19, offset),
                ("call_descriptor", "lseek", index, 0, choice([0, 1, 2])),
                ("call_descriptor", "ftruncate", index, offset),
                ("call_path", "truncate", inner, offset),
                ("call_descriptor", choice(["fstat", "fsync"]), index),
                ("write_file", inner, choice([0, os.O_APPEND, os.O_TRUNC]), seed, size),
                ("read_file", inner),
                ("count_readable", index),
                ("sendfile", index, offset),
                (
                    "copy_range",
                    index,
                    1 - index,
                    size,
                    offset,
                    choice([0, 9000, 150000]),
                ),
                ("allocate", index, choice([0, 1, 3, 16, 17]), offset, size),
            ],
            "mapping": [
                ("map_file", index, choice([True, False])),
                *[("access_mapping", index, choice([0, 50, 4000, 9000]), seed)] * 2,
                *[("store_byte", index, choice([0, 50, 4000, 9000]), seed)] * 2,
            ],
            "lock": [
                ("flock", index, choice([fcntl.LOCK_SH, fcntl.LOCK_EX, fcntl.LOCK_UN])),
                *[
                    (
                        "lock_range",
                        index,
                        lock_command,
                        self.randrange(3),
                        self.randrange(8),
                        self.randrange(4),
                    )
                ]
                * 2,
            ],
        }
        return [choice(calls[kind])]


def create_tree(path):
    os.umask(0)
    return get_outcome(os.makedirs, path, exist_ok=True) == "ok"


def start_twins(cluster, user_id):
    twins = cluster.start_client(), cluster.start_client()
    for twin in twins:
        twin.run_call(become_user, user_id)
    return twins


def split_call(call):
    """Splits write_file into system calls, each of which can fail without an effect."""
    if call[0] != "write_file":
        return [call]
    _, path, flags, seed, size = call
    calls = [("close", 2), ("open", 2, path, os.O_WRONLY | os.O_CREAT | flags, 0o666)]
    calls += [
        ("write", 2, seed, size, -1, 0),
        *[("call_descriptor", "fsync", 2)] * (seed % 2),
    ]
    return [*calls, ("close", 2)]


class Round:
    """The calls of one seed, in a tree of their own."""

    def __init__(self, cluster, generator, counts):
        self.cluster, self.generator, self.counts = cluster, generator, counts
        self.history = []
        self.has_ended = False

    def compare_call(self, worker, call):
        name, (client, reference) = worker
        if call[0] == "open":
            self.compare_call(worker, ("close", call[1]))
        start_time = time.monotonic()
        actual = client.get_outcome(run_call, *call)
        duration = time.monotonic() - start_time
        self.history.append(f"{name} {call!r} -> {actual}")
        label = f"{time.strftime('%T')} seed {self.generator.seed_value} step {len(self.history)}"
        if duration > 10:
            print(f"SLOW {duration:.1f} s, {label}: {self.history[-1]}", flush=True)
        if actual[0] in TOLERATED_ERRORS.get(FAULT, ()) or (
            FAULT == "takeover"
            and call[0] in ("access_mapping", "store_byte")
            and actual[0] == "EFAULT"
        ):
            self.counts[actual[0]] += 1
            if call[0] == "close":
                reference.run_call(run_call, *call)
            return
        expected = reference.run_call(run_call, *call)
        self.counts["successes" if expected[0] == "ok" else "failures"] += 1
        # A peer's removal of a directory can give ESTALE (bug 215).
        if actual != expected and (actual[0], expected[0]) != ("ESTALE", "ENOENT"):
            if FAULT == "overlay" and actual[0] == "ENOTSUP":
                # Bug 3621.
                reference.run_call(run_call, "close", call[1])
                return
            self.history[-1] += f", expected {expected}"
            print(f"DIFFERENCE {label}: {self.history[-1]}", flush=True)
            self.counts["differences"] += 1
            path = OUTPUT_DIRECTORY / f"seed-{self.generator.seed_value}.txt"
            path.write_text("\n".join(self.history) + "\n")
            self.has_ended |= (
                "ok" in (actual[0], expected[0]) and call[0] != "compare_times"
            )

    def compare_calls(self, workers, count):
        generator = self.generator
        worker = generator.choice(workers)
        for _ in range(count):
            for call in generator.make_calls(
                generator.choice(PROFILES[generator.profile].split())
            ):
                if generator.random() < 0.4:
                    worker = generator.choice(workers)
                for part in split_call(call):
                    if not self.has_ended:
                        self.compare_call(worker, part)
                    if not self.has_ended and generator.random() < TIME_PROBABILITY:
                        self.compare_call(
                            workers[0],
                            (
                                "compare_times",
                                [".", "a", "b", "f", "g", "f.tmp", "a/a", "a/f"],
                            ),
                        )

    def run_takeovers(self, workers):
        for _ in range(3):
            self.compare_calls(workers, 60)
            name = self.generator.choice(workers)[0][0]
            peers = [worker for worker in workers if worker[0][0] != name]
            if self.has_ended or not peers:
                return
            self.cluster.run_command("sync", "-f", self.cluster.get_mount_point(name))
            self.cluster.pause_until_takeover(name)
            self.history.append(f"# takeover of {name}")
            self.counts["takeovers"] += 1
            self.compare_calls(peers, 20)
            self.cluster.signal_node(name, signal.SIGCONT)
            self.history.append(f"# resumption of {name}")
            self.compare_calls([worker for worker in workers if worker not in peers], 8)
        self.compare_calls(workers, 40)

    def run_overlays(self, workers, reference_root):
        """Mounts an overlay on one node after the other. Its lower layer is the round's tree."""
        self.compare_calls(workers, 80)
        for _ in range(3):
            for _, twins in workers:
                for twin in twins:
                    twin.run_call(run_call, "reset", "/proc")
            name = self.generator.choice(workers)[0][0]
            targets = []
            for root in (self.cluster.get_mount_point(name), reference_root):
                base = f"{root}/{self.generator.seed_value}"
                targets.append(f"{self.cluster.directory}/overlay-{len(targets)}")
                os.makedirs(f"{base}/lower", exist_ok=True)
                with contextlib.suppress(FileNotFoundError):
                    os.rename(f"{base}/tree", f"{base}/lower/tree")
                for path in (targets[-1], f"{base}/upper", f"{base}/work"):
                    os.makedirs(path, exist_ok=True)
                options = f"lowerdir={base}/lower,upperdir={base}/upper,workdir={base}/work,index=off,redirect_dir=on"
                self.cluster.run_command(
                    "mount", "-t", "overlay", "-o", options, "overlay", targets[-1]
                ).check_returncode()
            self.history.append(f"# overlay on {name}")
            for _, twins in workers:
                for twin, target in zip(twins, targets):
                    twin.run_call(run_call, "reset", f"{target}/tree")
            self.compare_calls(workers, 80)
            for _, twins in workers:
                for twin in twins:
                    twin.run_call(run_call, "reset", "/proc")
            self.cluster.run_command("umount", *targets).check_returncode()

    def run_bind_mounts(self, workers, reference_root):
        """Makes the calls through bind mounts of the round's tree, while any node moves that."""
        cluster, generator = self.cluster, self.generator
        path, targets = f"{generator.seed_value}/tree", []
        for name in "abc":
            for index, root in enumerate(
                (cluster.get_mount_point(name), reference_root)
            ):
                targets.append(
                    f"{cluster.directory}/bind-{generator.seed_value}-{name}{index}/tree"
                )
                os.makedirs(targets[-1])
                cluster.run_command(
                    "mount", "--bind", f"{root}/{path}", targets[-1]
                ).check_returncode()
                for worker_name, twins in workers:
                    if worker_name[0] == name:
                        twins[index].run_call(run_call, "reset", targets[-1])
        for index in range(8):
            self.compare_calls(workers, 25)
            root = cluster.get_mount_point(generator.choice("abc"))
            old_path, path = (
                path,
                f"{generator.seed_value}{generator.choice('/-')}{index}",
            )
            os.rename(f"{root}/{old_path}", f"{root}/{path}")
            self.history.append(f"# rename of {old_path} to {path} on {root[-1]}")
            for name in "abc":
                get_outcome(
                    os.listdir,
                    f"{cluster.get_mount_point(name)}/{generator.choice([old_path, path, ''])}",
                )
        cluster.run_command("umount", "--lazy", *targets).check_returncode()


def repeat_faults(binary, device, directory):
    while not os.path.exists(f"{directory}/stop"):
        seconds = random.uniform(0.03, 0.5)
        kind = random.choice(
            ["write", "write", "write,caw"]
            if FAULT == "pool"
            else ["read", "write", "caw", "read,write,caw"]
        )
        effect = "--no-space" if FAULT == "pool" else "--stall"
        command = [
            binary,
            "fault",
            device,
            "--kind",
            kind,
            effect,
            "--duration",
            f"{int(seconds * 1000)}ms",
        ]
        subprocess.run(command, capture_output=True, check=True)
        time.sleep(seconds + random.uniform(0.05, 0.6))


def compare_calls(cluster):
    mount_points = cluster.start_nodes(
        "a",
        "b",
        "c",
        lease_seconds=6 if FAULT == "takeover" else 20,
        server_arguments=os.environ.get("LOAD_SERVER_ARGUMENTS", "").split(),
    )
    reference_root = f"{cluster.directory}/reference"
    os.mkdir(reference_root)
    os.chmod(cluster.directory, 0o755)
    profiles = os.environ.get("LOAD_PROFILES", ",".join(PROFILES)).split(",")
    workers, query_clients = [], []
    for mount_point in mount_points:
        for user_id in USER_IDS:
            workers.append(
                (f"{mount_point[-1]}{user_id}", start_twins(cluster, user_id))
            )
        if not cluster.is_control:
            query_clients.append(cluster.start_client())
            kinds = os.environ.get("LOAD_QUERIES", "stat,listdir,read").split(",")
            query_clients[-1].start_call(
                run_queries, mount_point, cluster.directory, kinds
            )
    if FAULT in ("pool", "stall"):
        cluster.start_process(
            sys.executable,
            "-B",
            __file__,
            "faults",
            cluster.binary,
            cluster.device,
            cluster.directory,
        )
    counts = collections.Counter()
    seed = int(os.environ.get("LOAD_SEED", "1"))
    deadline = time.monotonic() + float(os.environ.get("LOAD_SECONDS", "60"))
    while time.monotonic() < deadline:
        generator = CallGenerator(seed, profiles[seed % len(profiles)])
        for root in (mount_points[0], reference_root):
            wait_until(
                functools.partial(create_tree, f"{root}/{seed}/tree"), "the tree exists"
            )
        os.symlink(f"{seed}/tree", f"{cluster.directory}/next")
        os.rename(f"{cluster.directory}/next", f"{cluster.directory}/current")
        for name, (client, reference) in workers:
            while (
                client.run_call(
                    run_call, "reset", f"{cluster.get_mount_point(name[0])}/{seed}/tree"
                )[0]
                != "ok"
            ):
                time.sleep(0.1)
            reference.run_call(run_call, "reset", f"{reference_root}/{seed}/tree")
        candidates = workers[::3] if generator.profile == "mappings" else workers
        selected = generator.sample(candidates, min(len(candidates), 4))
        current_round = Round(cluster, generator, counts)
        if FAULT == "takeover":
            current_round.run_takeovers(selected)
        elif FAULT == "bind":
            current_round.run_bind_mounts(selected, reference_root)
        elif FAULT == "overlay":
            current_round.run_overlays(selected, reference_root)
        else:
            current_round.compare_calls(selected, 300)
        seed += 1
    pathlib.Path(cluster.directory, "stop").touch()
    for _, twins in workers:
        twins[0].send_signal(signal.SIGKILL)
    print(f"next seed {seed}: {dict(counts)}")
    time.sleep(1)
    expect_clean_volume(cluster)
    expect_equal(counts["differences"], 0, "the number of differences")


if __name__ == "__main__":
    if sys.argv[1:2] == ["faults"]:
        repeat_faults(*sys.argv[2:])
    else:
        run_case(compare_calls)
