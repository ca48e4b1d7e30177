"""The client processes of run_load.py. Each logs the start and the outcome of its calls."""

import contextlib
import ctypes
import errno
import hashlib
import itertools
import json
import os
import random
import sqlite3
import time

from client_library import diskbound, load_library
from harness import get_outcome, read_file, set_user, write_file
from system_calls import libc

USER_ID = 1000
GROUP_ID = 2000
AT_FDCWD = -100
AT_SYMLINK_FOLLOW = 0x400
FILE_SIZES = [0] * 10 + [4096] * 10 + [40_000] * 20 + [300_000] * 3 + [3_000_000]


def make_contents(token):
    """The first line is `token`, which determines the rest."""
    size = random.Random(token).choice(FILE_SIZES)
    return f"{token}\n".encode() + hashlib.sha512(token.encode()).digest() * (size // 64)


def read_token(path):
    contents = read_file(path)
    token = contents.partition(b"\n")[0].decode(errors="replace")
    return token if contents == make_contents(token) else f"CORRUPT {len(contents)} {token:.40}"


def publish_unnamed_file(path, contents):
    with open(os.open(os.path.dirname(path), os.O_TMPFILE | os.O_WRONLY), "wb") as file:
        file.write(contents)
        file.flush()
        source = f"/proc/self/fd/{file.fileno()}".encode()
        if libc.linkat(AT_FDCWD, source, AT_FDCWD, path.encode(), AT_SYMLINK_FOLLOW) != 0:
            raise OSError(ctypes.get_errno(), "linkat")


class Worker:
    """Paths are relative to the working directory, so a detached mount gives no ENOENT."""

    def __init__(self, name, mount_point, log):
        self.name = name
        self.mount_point = mount_point
        self.log = log
        self.tokens = (f"{name}-{index}" for index in itertools.count())
        self.publisher = None

    def record_call(self, kind, path, start_time, outcome, token=None):
        record = {"kind": kind, "path": path, "outcome": outcome, "token": token}
        record |= {"worker": self.name, "start": start_time, "end": time.monotonic()}
        print(json.dumps(record), file=self.log)
        if outcome in ("ENOTCONN", "ECONNABORTED"):
            self.publisher = None

    def choose_contested_path(self):
        return f"contested/{int(time.monotonic() * 10)}"

    def run_library(self):
        if self.publisher is None:
            self.publisher = diskbound.Publisher(".")
        tokens = {f"unique/{token}": token for token in itertools.islice(self.tokens, 4)}
        for index in random.sample(range(4), 2):
            tokens[f"replaced/{index}"] = next(self.tokens)
        tokens[self.choose_contested_path()] = next(self.tokens)
        files = [
            diskbound.File(path, make_contents(token), replace=path.startswith("replaced"))
            for path, token in tokens.items()
        ]
        start_time = time.monotonic()
        try:
            errors = self.publisher.publish_batch(files)
        except OSError as error:
            errors = [error] * len(files)
        for (path, token), error in zip(tokens.items(), errors, strict=True):
            outcome = errno.errorcode[error.errno] if error else "ok"
            self.record_call("publish", path, start_time, outcome, token)

    def run_tmpfile(self):
        token = next(self.tokens)
        path = random.choice([f"unique/{token}", self.choose_contested_path()])
        start_time = time.monotonic()
        outcome = get_outcome(publish_unnamed_file, path, make_contents(token))
        self.record_call("link", path, start_time, outcome, token)

    def run_reader(self):
        path = random.choice([f"replaced/{random.randrange(4)}", self.choose_contested_path()])
        start_time = time.monotonic()
        self.record_call("read", path, start_time, get_outcome(read_token, path))

    def run_queue(self):
        """The recipe of docs/manual/work-queues.md. Jobs stay in running/ for the checker."""
        job = next(self.tokens)
        write_file(f"staging/{job}", make_contents(job))
        start_time = time.monotonic()
        outcome = get_outcome(os.rename, f"staging/{job}", f"pending/{job}")
        self.record_call("submit", job, start_time, outcome)
        for job in os.listdir("pending"):
            start_time = time.monotonic()
            outcome = get_outcome(os.rename, f"pending/{job}", f"running/{job}@{self.name}")
            self.record_call("take", job, start_time, outcome)

    def run_sqlite(self):
        token = next(self.tokens)
        start_time = time.monotonic()
        try:
            with contextlib.closing(sqlite3.connect("file:database?mode=rw", uri=True)) as database:
                database.execute("BEGIN IMMEDIATE")
                [(count,)] = database.execute("SELECT count(*) FROM tokens")
                database.execute("INSERT INTO tokens VALUES (?, ?, zeroblob(900))", (token, count))
                database.commit()
            outcome = "ok"
        except sqlite3.Error as error:
            outcome = error.sqlite_errorname
        self.record_call("commit", "database", start_time, outcome, token)


def run_worker(binary, directory, node_name, kind):
    """Runs until the file `directory`/stop exists."""
    load_library(binary)
    name = f"{node_name}.{kind}"
    with open(f"{directory}/{name}.jsonl", "w") as log:
        if node_name != "a" and kind != "tmpfile":
            set_user(USER_ID, [GROUP_ID])
        worker = Worker(name, f"{directory}/{node_name}", log)
        while not os.path.exists(f"{directory}/stop"):
            with contextlib.suppress(OSError):
                os.chdir(f"{worker.mount_point}/load")
                getattr(worker, f"run_{kind}")()
            time.sleep(random.uniform(0, 0.04))
        worker.publisher = None
        os.chdir("/")
