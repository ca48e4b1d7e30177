"""One process that fills a file at a time, and renames it through any node. See README.md.

Usage: job_client.py SETTINGS_FILE NODE INDEX. A job ignores every error but those of its writes, so
only the mark of lost writes can keep an incomplete file from being renamed.
"""

import contextlib
import ctypes
import json
import mmap
import os
import pathlib
import random
import sys
import threading
import time

from run_load import run_regressions  # isort: skip
from harness import BackgroundCall, get_outcome, read_file
from peak_client import has_mark

STRIDE = 3000
MAX_VALUE_COUNT = 100
WRITE_AND_WAIT = 7


def encode_value(index):
    return f"{index:08}".encode()


class JobClient:
    def __init__(self, settings, node, index):
        self.settings = settings
        self.node = node
        self.inode_number = None
        self.rename_fields = {}
        self.nodes = [f"n{index}" for index in range(settings["nodes"])]
        self.name = f"{node}-{index}"
        self.record = os.open(
            f"{settings['output_directory']}/{node}.calls", os.O_WRONLY | os.O_CREAT | os.O_APPEND
        )
        # The numbers of values that the job's process has written and synced, and of its closes.
        self.progress = memoryview(mmap.mmap(-1, 24)).cast("Q")

    def get_path(self, node, name):
        return f"{self.settings['directory']}/{node}/p/t/{name}"

    def choose_node(self):
        directory = pathlib.Path(self.settings["directory"])
        nodes = [node for node in self.nodes if not (directory / f"{node}.faulty").exists()]
        return random.choice(nodes or self.nodes)

    def repeat_side_calls(self, name, descriptor, call_index, pause):
        path, offsets = self.get_path(self.node, name), [ctypes.c_long(0)] * 2
        calls = [
            lambda: os.utime(path),
            lambda: os.fchmod(descriptor, random.choice([0o600, 0o644])),
            lambda: os.setxattr(descriptor, "user.value", random.randbytes(9)),
            lambda: run_regressions.libc.sync_file_range(descriptor, *offsets, WRITE_AND_WAIT),
            lambda: os.lseek(descriptor, 0, os.SEEK_HOLE),
            lambda: os.close(os.open(path, random.choice([os.O_RDONLY, os.O_RDWR]))),
            lambda: os.stat(self.get_path(self.choose_node(), name)),
            lambda: read_file(self.get_path(self.choose_node(), name)),
        ]
        while True:
            get_outcome(calls[call_index])
            time.sleep(pause)

    def fill_file(self, name, store_fraction):
        descriptor = os.open(self.get_path(self.node, name), os.O_RDWR | os.O_CREAT | os.O_EXCL)
        if store_fraction:
            os.ftruncate(descriptor, MAX_VALUE_COUNT * STRIDE)
            mapping = mmap.mmap(descriptor, 0)
        for _ in range(random.randrange(3)):
            arguments = (name, descriptor, random.randrange(8), random.choice([0, 0.01, 0.3]))
            threading.Thread(target=self.repeat_side_calls, args=arguments, daemon=True).start()
        pause, sync_fraction = (random.choice([0, 0.005, 0.05]), random.choice([0, 0, 0.1]))
        has_failed_sync = False
        for index in range(random.randrange(1, MAX_VALUE_COUNT)):
            if random.random() < store_fraction:
                mapping[index * STRIDE : index * STRIDE + 8] = encode_value(index)
            else:
                os.pwrite(descriptor, encode_value(index), index * STRIDE)
            self.progress[0] = index + 1
            if random.random() < sync_fraction:
                has_failed_sync |= get_outcome(os.fsync, descriptor) != "ok"
                self.progress[1] = self.progress[1] if has_failed_sync else index + 1
            time.sleep(pause)
        if not store_fraction and not has_failed_sync:
            os.close(descriptor)
            self.progress[1], self.progress[2] = self.progress[0], 1

    def verify_file(self, name):
        """Returns whether a rename succeeds, and the indexes of the missing values."""
        data = None
        while True:
            node = self.choose_node()
            source = self.get_path(node, name)
            self.rename_fields = {"rename_node": node, "rename_start": time.monotonic()}
            # After a refused rename, this thread could not open the file.
            if not isinstance(data, bytes):
                data = get_outcome(read_file, source)
                self.inode_number = get_outcome(lambda path: os.stat(path).st_ino, source)
            if data == "ENOENT":
                return None, list(range(self.progress[0]))
            if isinstance(data, bytes):
                outcome = get_outcome(os.rename, source, f"{source}.done")
                if outcome in ("ok", "ENOENT", "EIO"):
                    break
            time.sleep(0.2)
        if outcome == "EIO":
            # Another thread is not subject to the refusal.
            self.rename_fields["is_marked"] = BackgroundCall(has_mark, source).receive_outcome()
        get_outcome(os.unlink, source if outcome == "EIO" else f"{source}.done")
        indexes = range(self.progress[0])
        return outcome != "EIO", [
            index for index in indexes if not data.startswith(encode_value(index), index * STRIDE)
        ]

    def run_job(self):
        start, store_fraction = time.monotonic(), random.choice([0, 0.5, 1])
        name = f"{self.name}-{start:.3f}"
        self.progress[0] = self.progress[1] = self.progress[2] = 0
        if (process_id := os.fork()) == 0:
            with contextlib.suppress(OSError, ValueError):
                random.seed(name)
                self.fill_file(name, store_fraction)
                os._exit(0)
            os._exit(1)
        exit_code = os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
        entry = {"name": name, "node": self.node, "start": start, "exit_code": exit_code}
        entry["is_renamed"], entry["missing_indexes"] = self.verify_file(name)
        entry |= dict(zip(["written_count", "synced_count", "close_count"], self.progress))
        entry |= {"inode": self.inode_number} | self.rename_fields
        entry |= {"store_fraction": store_fraction, "end": time.monotonic()}
        os.write(self.record, json.dumps(entry).encode() + b"\n")
        time.sleep(0.2 if exit_code else 0)


if __name__ == "__main__":
    client = JobClient(json.loads(pathlib.Path(sys.argv[1]).read_text()), *sys.argv[2:])
    while not pathlib.Path(client.settings["directory"], "stop").exists():
        client.run_job()
