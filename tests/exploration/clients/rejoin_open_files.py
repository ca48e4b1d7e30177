#!/usr/bin/env python3
"""Pauses a node with thousands of open files, and checks them while it restores its state."""

import collections
import os
import random
import resource
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True

from run_load import run_case

# isort: split
from harness import expect_equal, get_outcome, write_file
from race_invariants import Worker
from snapshot_commands import expect_clean_volume
from system_calls import Mapping

LEASE_SECONDS = 8
KINDS = {
    "reader": os.O_RDONLY,
    "mapper": os.O_RDONLY,
    "appender": os.O_WRONLY | os.O_APPEND,
    "updater": os.O_RDWR,
    "writer": os.O_WRONLY,
}


class OpenFile:
    def __init__(self, node, peer, index):
        name = f"{index % 64}/{index}"
        self.name, self.peer_path = name, f"{peer}/{name}"
        self.kind = random.choice(
            os.environ.get("LOAD_KINDS", ",".join(KINDS)).split(",")
        )
        self.contents = bytearray(random.randbytes(random.choice([100, 5000])))
        write_file(f"{node}/{name}", self.contents)
        self.descriptor = os.open(f"{node}/{name}", KINDS[self.kind])
        self.history = []
        self.mapping = (
            Mapping(self.descriptor, 1 << 20, is_writable=False)
            if self.kind == "mapper"
            else None
        )

    def change_on_peer(self):
        data, size = random.randbytes(random.choice([50, 5000])), len(self.contents)
        change = random.choice(["append", "truncate", "overwrite"])
        if change == "truncate":
            os.truncate(self.peer_path, size // 2 + 1)
            del self.contents[size // 2 + 1 :]
        elif change == "append":
            write_file(self.peer_path, data, "ab")
            self.contents += data
        else:
            write_file(self.peer_path, data, "r+b")
            self.contents[: len(data)] = data
        self.history.append((change, size, len(self.contents), time.strftime("%T")))

    def check_on_node(self, worker):
        """Returns the name of a random call, its result and the expected one."""
        size = len(self.contents)
        calls = {
            "reader": ["read", "aio", "aio", "seek", "fstat"],
            "mapper": ["load"],
            "appender": ["append", "append", "seek"],
            "updater": ["read", "aio", "seek", "overwrite", "extend", "flagged append"],
            "writer": ["overwrite", "extend", "flagged append", "seek"],
        }
        call, data = random.choice(calls[self.kind]), random.randbytes(30)
        self.history.append((call, size, time.strftime("%T")))
        if call in ("read", "aio", "load"):
            count = min(size, 60000) if call == "load" else 60000
            actual = worker.read_range(call, self.descriptor, self.mapping, 0, count)
            return (
                call,
                (len(actual), hash(actual)),
                (min(size, 60000), hash(bytes(self.contents[:60000]))),
            )
        if call == "seek":
            return call, os.lseek(self.descriptor, 0, os.SEEK_END), size
        if call == "fstat":
            return call, os.fstat(self.descriptor).st_size, size
        offset = 0 if call in ("overwrite", "flagged append") else size
        if call == "append":
            count = os.write(self.descriptor, data)
        else:
            count = os.pwritev(
                self.descriptor,
                [data],
                offset,
                os.RWF_APPEND * (call == "flagged append"),
            )
        offset = 0 if call == "overwrite" else size
        self.contents[offset : offset + count] = data[:count]
        if (
            call == "append"
            and (position := os.lseek(self.descriptor, 0, os.SEEK_CUR)) != size + count
        ):
            return "position", position, size + count
        os.fsync(self.descriptor)
        with open(self.peer_path, "rb") as file:
            return call, hash(file.read()), hash(bytes(self.contents))


def check_files(worker, files, deadline):
    while time.monotonic() < deadline:
        file = random.choice(files)
        start_time = time.monotonic()
        if random.random() < 0.3:
            outcome = get_outcome(file.change_on_peer)
            worker.check(
                "change",
                outcome == "ok",
                (outcome, file.name, file.kind, file.history[-4:]),
            )
        outcome = get_outcome(file.check_on_node, worker)
        call, actual, expected = (
            outcome if isinstance(outcome, tuple) else (outcome, 0, 1)
        )
        worker.check(
            f"{file.kind} {call}",
            actual == expected,
            (actual, expected, file.name, file.history[-4:]),
        )
        if actual != expected:
            files.remove(file)
        if time.monotonic() - start_time > LEASE_SECONDS:
            worker.counts[f"slow {call}"] += 1


def rejoin_with_open_files(cluster):
    resource.setrlimit(
        resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2
    )
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=LEASE_SECONDS)
    write_file(f"{cluster.directory}/counters", bytes(4096))
    for index in range(64):
        os.mkdir(f"{node}/{index}")
    workers = [Worker(cluster.directory, "node", index) for index in range(16)]
    with ThreadPoolExecutor(len(workers)) as pool:
        file_count = int(os.environ.get("LOAD_FILE_COUNT", "6000"))
        files = list(
            pool.map(lambda index: OpenFile(node, peer, index), range(file_count))
        )
        # The other files only lengthen the restoration.
        groups = [
            files[index :: len(workers)][:: max(1, file_count // 600)]
            for index in range(len(workers))
        ]
        for _ in range(int(os.environ.get("LOAD_PAUSE_COUNT", "4"))):
            list(
                pool.map(
                    check_files, workers, groups, [time.monotonic() + 8] * len(workers)
                )
            )
            if not cluster.is_control:
                time.sleep(3)
                cluster.pause_until_takeover("node")
                list(
                    pool.map(
                        OpenFile.change_on_peer,
                        [file for group in groups for file in group[::2]],
                    )
                )
                print(time.strftime("%T"), "resumption", flush=True)
                cluster.signal_node("node", signal.SIGCONT)
        list(
            pool.map(
                check_files, workers, groups, [time.monotonic() + 8] * len(workers)
            )
        )
    counts = sum((worker.counts for worker in workers), collections.Counter())
    print(dict(counts))
    expect_clean_volume(cluster)
    expect_equal([kind for kind in counts if "VIOLATION" in kind], [], "the violations")


if __name__ == "__main__":
    run_case(rejoin_with_open_files)
