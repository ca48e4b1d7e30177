"""Runs the lab's load until it is killed. Arguments: MOUNT_POINT WORKER_NAME HISTORY_PATH BINARY."""

import contextlib
import errno
import hashlib
import itertools
import os
import random
import subprocess
import sys
import time

DIRECTORY_COUNT = 12
MAX_DIRECTORY_ENTRIES = 80
MAX_SCENE_COUNT = 6
TILE_INTERVAL_SECONDS = 0.015


def generate_contents(name):
    digest = hashlib.sha512(name.encode()).digest()[:61]
    sizes = [3_000_000, 12_000_000] if name.startswith("scenes/") else [100, 5000, 20_000, 90_000]
    size = sizes[digest[0] % len(sizes)] + digest[1]
    return (digest * (size // len(digest) + 1))[:size]


class SoakWorker:
    def __init__(self, mount_point, worker_name, history_path, binary):
        self.worker_name = worker_name
        self.binary = binary
        self.history = os.open(history_path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)
        os.chdir(mount_point)

    def record_event(self, event, name):
        os.write(self.history, f"{event} {name}\n".encode())

    @contextlib.contextmanager
    def record_errors(self, operation):
        start_time = time.monotonic()
        try:
            yield
        except OSError as error:
            self.record_event(
                "error", f"{self.worker_name}:{operation}:{errno.errorcode[error.errno]}"
            )
            time.sleep(0.05)
        if (seconds := time.monotonic() - start_time) > 21:
            self.record_event("slow", f"{self.worker_name}:{operation}:{seconds:.0f}s")

    def publish_file(self, name):
        try:
            with open(f"{name}.tmp", "wb") as file:
                file.write(generate_contents(name))
            os.rename(f"{name}.tmp", name)
        except OSError:
            with contextlib.suppress(OSError):
                os.unlink(f"{name}.tmp")
            raise
        self.record_event("published", name)

    def read_and_delete_files(self, directory, max_count):
        """The files are those of all workers."""
        names = [f"{directory}/{name}" for name in os.listdir(directory) if name.endswith(".tile")]
        # The oldest tiles of a directory stay for many snapshots.
        names = [name for name in names if "0.tile" not in name or random.random() < 0.1] or names
        for name in random.sample(names, min(max(len(names) - max_count, 0), 20)):
            with contextlib.suppress(FileNotFoundError):
                with open(name, "rb") as file:
                    is_correct = file.read() == generate_contents(name)
                self.record_event("read" if is_correct else "wrong", name)
                self.record_event("removing", name)
                os.unlink(name)
                self.record_event("removed", name)

    def run_scratch_job(self, directory):
        for index in range(40):
            os.makedirs(f"{directory}/{index % 3}/{index % 5}", exist_ok=True)
            with open(f"{directory}/{index % 3}/{index % 5}/{index}", "wb") as file:
                file.write(bytes(random.randrange(30_000)))
        os.rename(f"{directory}/0", f"staging/{os.path.basename(directory)}")

    def remove_trees(self, parent):
        for name in sorted(os.listdir(parent), key=lambda _: random.random())[6:]:
            command = [self.binary, "remove-tree", f"{parent}/{name}"]
            result = subprocess.run(command, capture_output=True, text=True, check=False)
            if result.returncode == 0:
                self.record_event("tree", name)
            elif "No such file" not in result.stderr:
                reason = result.stderr.split(":")[-1].strip().replace(" ", "_")
                self.record_event("error", f"{self.worker_name}:remove-tree:{reason}")

    def run_load(self):
        for index in itertools.count():
            time.sleep(TILE_INTERVAL_SECONDS)
            name = f"{self.worker_name}-{index}"
            with self.record_errors("publish"):
                self.publish_file(f"tiles/d{random.randrange(DIRECTORY_COUNT)}/{name}.tile")
            if index % 10 == 0:
                with self.record_errors("delete"):
                    directory = f"tiles/d{random.randrange(DIRECTORY_COUNT)}"
                    self.read_and_delete_files(directory, MAX_DIRECTORY_ENTRIES)
            if index % 100 == 1:
                with self.record_errors("ingest"):
                    self.publish_file(f"scenes/{name}.tile")
                with self.record_errors("delete"):
                    self.read_and_delete_files("scenes", MAX_SCENE_COUNT)
            if index % 150 == 2:
                with self.record_errors("scratch"):
                    self.run_scratch_job(f"scratch/{name}")
                with self.record_errors("remove-tree"):
                    self.remove_trees("scratch")
                    self.remove_trees("staging")


if __name__ == "__main__":
    SoakWorker(*sys.argv[1:]).run_load()
