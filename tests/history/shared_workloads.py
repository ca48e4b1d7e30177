"""Workloads in which some nodes keep a file open while others extend and overwrite it."""

import os
import random
import time

from client import close_quietly
from contents import decode_cells, generate_value
from file_workloads import AppendWorkload, OverwriteWorkload


class FollowedLogWorkload(AppendWorkload):
    """A third of the nodes append to each log, in sessions that outlast several size pushes."""

    name = "followed_log"
    directories = ("followed_log",)
    MAX_READ_SIZE = 4000

    def open_file(self, root, key, flags):
        self.descriptor = os.open(f"{self.name}/{key}", os.O_CREAT | flags, dir_fd=root)

    def read_cells(self, root, key, index, size_method=None):
        """With a `size_method`, reads exactly the cells below the size that it finds."""
        offset, size = index * self.cell_size, self.MAX_READ_SIZE
        if size_method == "seek":
            size = min(
                size, (file_size := os.lseek(self.descriptor, 0, os.SEEK_END)) - offset
            )
        elif size_method == "fstat":
            size = min(size, (file_size := os.fstat(self.descriptor).st_size) - offset)
        data = os.pread(self.descriptor, size, offset)
        cells = decode_cells(data, self.cell_size)
        # The checker reports the excessive size as a cell that the file lacks.
        return [*cells, -file_size] if size_method and len(data) < size else cells

    def is_writer(self, client, key):
        return (client.node_index + int(key)) % 3 == 0

    def advance_epoch(self, client, key):
        """A client learns the epoch only from a recorded call."""
        time.sleep(0.2)
        self.run_session(client, key, os.O_RDONLY, [])

    def run_step(self, client):
        key = str(client.epoch // 2)
        if not self.is_writer(client, key):
            return self.advance_epoch(client, key)
        calls = [
            ("append_cell", generate_value()) for _ in range(random.randint(1, 30))
        ]
        self.run_session(
            client, key, os.O_WRONLY | os.O_APPEND, [*calls, ("sync_file",)]
        )


class FollowerWorkload(FollowedLogWorkload):
    """The other nodes follow the log through read-only descriptors."""

    def run_step(self, client):
        key = str(client.epoch // 2)
        if self.is_writer(client, key):
            return self.advance_epoch(client, key)
        result = client.record_call_with_retries(self, key, "open_file", os.O_RDONLY)
        index = 0
        while not isinstance(result, str) and key == str(client.epoch // 2):
            time.sleep(random.choice([0, 0, 0, 0, 0.02]))
            size_method = random.choice([None] * 20 + ["fstat", "fstat", "seek"])
            result = client.record_call_with_retries(
                self, key, "read_cells", index, size_method
            )
            index += 0 if isinstance(result, str) else len(result)
        if self.descriptor is not None:
            close_quietly(self.descriptor)
            self.descriptor = None


class AppendLockWorkload(OverwriteWorkload):
    """Reads of the first cells, which do not wait for an append lock, beside all kinds of change."""

    name = "append_lock"
    directories = ("append_lock",)
    MAX_READ_SIZE = OverwriteWorkload.cell_size * 2

    def choose_call(self):
        calls = [("append_cell", generate_value()), ("read_cells", random.randrange(3))]
        return random.choice([*calls, super().choose_call()])
