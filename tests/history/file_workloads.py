"""Workloads on file contents. namespace_workloads.py describes the interface."""

import collections
import contextlib
import ctypes
import dataclasses
import errno
import fcntl
import math
import os
import random
import time
import zlib

import linearizability
from client import close_quietly, convert_to_eio, open_descriptor
from contents import (
    CORRUPT,
    HOLE,
    SCENE_SIZES,
    decode_cell,
    decode_cells,
    decode_file,
    encode_file,
    encode_value,
    generate_value,
    read_all,
    write_all,
)
from history import FAULT_ERRORS, RETRYABLE_ERRORS
from namespace_workloads import LIBC, LinearizableWorkload, rename_with_flags

FALLOC_FL_KEEP_SIZE = 1
FALLOC_FL_PUNCH_HOLE = 2


def punch_hole(descriptor, offset, length):
    mode = FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE
    if (
        LIBC.fallocate(descriptor, mode, ctypes.c_int64(offset), ctypes.c_int64(length))
        != 0
    ):
        raise OSError(ctypes.get_errno(), "fallocate")


class ReplaceWorkload(LinearizableWorkload):
    """Renames new versions over one name while others open and read it."""

    name = "replace"
    directories = ("replace",)
    read_functions = ("read_file", "read_final")
    initial_state = None
    # What precedes the rename. The rename alone must make the data durable.
    PUBLISH_MODES = ("fsync", "close", "open")

    def write_contents(self, descriptor, value):
        write_all(descriptor, encode_file(value))

    def read_contents(self, descriptor):
        return decode_file(read_all(descriptor))

    def publish_file(self, root, key, value, mode):
        temporary_path = f"{self.name}/temporary-{value}"
        descriptor = os.open(
            temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, dir_fd=root
        )
        try:
            self.write_contents(descriptor, value)
            if mode == "fsync":
                os.fsync(descriptor)
            if mode != "open":
                closed_descriptor, descriptor = descriptor, None
                os.close(closed_descriptor)
            os.rename(
                temporary_path, f"{self.name}/{key}", src_dir_fd=root, dst_dir_fd=root
            )
        finally:
            if descriptor is not None:
                close_quietly(descriptor)

    def read_file(self, root, key):
        try:
            with (
                open_descriptor(f"{self.name}/{key}", os.O_RDONLY, root) as descriptor,
                # Like EIO, and unlike ESTALE from open(2), it needs a fault of this node.
                convert_to_eio({"ESTALE"}),
            ):
                return self.read_contents(descriptor)
        except FileNotFoundError:
            return None

    read_final = read_file

    def unlink_file(self, root, key):
        os.unlink(f"{self.name}/{key}", dir_fd=root)

    def record_publish(self, client, key):
        mode = random.choice(self.PUBLISH_MODES)
        client.record_call(self, key, "publish_file", generate_value(), mode)

    def run_step(self, client):
        if random.random() < 0.4:
            self.record_publish(client, client.choose_key())
        else:
            client.record_call(self, client.choose_key(), "read_file")

    def apply(self, state, operation):
        if operation.function == "publish_file":
            return operation.arguments[0], [None]
        if operation.function == "unlink_file":
            return None, ["ENOENT" if state is None else None]
        return state, [state]


class TileWorkload(ReplaceWorkload):
    """Publishes files into one shared directory, and reads and deletes those of other nodes."""

    name = "tiles"
    directories = ("tiles",)

    def __init__(self):
        self.tile_counts = collections.Counter()

    def run_step(self, client):
        function = random.choice(
            ["publish_file", "publish_file", "read_file", "unlink_file"]
        )
        if function == "publish_file":
            index = self.tile_counts[client.epoch]
            self.tile_counts[client.epoch] += 1
            self.record_publish(client, f"{client.epoch}-{client.node_index}-{index}")
        else:
            epoch = max(0, client.epoch - random.randrange(2))
            index = random.randint(0, self.tile_counts[epoch])
            key = f"{epoch}-{random.randrange(client.node_count)}-{index}"
            client.record_call(self, key, function)


class SceneWorkload(ReplaceWorkload):
    """Streams files of several megabytes, in requests of mixed sizes.

    A reader stops in the middle, so peers replace the open file and try to reclaim it.
    """

    name = "scenes"
    directories = ("scenes",)
    REQUEST_SIZES = (4096, 5000, 1 << 16, 1 << 17, 1 << 20, 1_500_000)
    MAX_READ_DELAY_SECONDS = 1
    # Delays grow with the node count, so that the cluster's data rate does not.
    MAX_STEPS_PER_SECOND = 8

    def write_contents(self, descriptor, value):
        data = memoryview(encode_file(value, SCENE_SIZES))
        while data:
            data = data[
                os.write(descriptor, data[: random.choice(self.REQUEST_SIZES)]) :
            ]

    def read_contents(self, descriptor):
        parts = [os.read(descriptor, 4096) for _ in range(random.randrange(16))]
        time.sleep(random.uniform(0, self.MAX_READ_DELAY_SECONDS))
        parts += iter(
            lambda: os.read(descriptor, random.choice(self.REQUEST_SIZES)), b""
        )
        return decode_file(b"".join(parts), SCENE_SIZES)

    def run_step(self, client):
        key = str(client.epoch // 4)
        if random.random() < 0.3:
            self.record_publish(client, key)
        else:
            client.record_call(self, key, "read_file")
        time.sleep(random.uniform(0, 2 * client.node_count / self.MAX_STEPS_PER_SECOND))


class LockWorkload(LinearizableWorkload):
    """Reads a cell and replaces it under an advisory lock, which must make the pair atomic."""

    name = "locks"
    directories = ("locks",)
    read_functions = ("read_final",)
    initial_state = HOLE
    cell_size = 5000

    def read_cell(self, descriptor):
        data = os.pread(descriptor, self.cell_size, 0)
        return decode_cell(data, self.cell_size) if data else HOLE

    def get_lock_function(self, key):
        # flock locks and range locks do not conflict, so each key uses one kind.
        return (fcntl.flock, fcntl.lockf)[zlib.crc32(key.encode()) % 2]

    @contextlib.contextmanager
    def open_locked_file(self, root, key):
        with open_descriptor(
            f"{self.name}/{key}", os.O_RDWR | os.O_CREAT, root
        ) as descriptor:
            self.get_lock_function(key)(descriptor, fcntl.LOCK_EX)
            yield descriptor

    def swap_cell(self, root, key, value):
        with self.open_locked_file(root, key) as descriptor:
            # Like EIO, a lost lock needs a fault of this node.
            with convert_to_eio({"ENOLCK"}):
                old_value = self.read_cell(descriptor)
            os.pwrite(descriptor, encode_value(value, self.cell_size), 0)
            with convert_to_eio(RETRYABLE_ERRORS):
                os.fsync(descriptor)
            return old_value

    def read_final(self, root, key):
        try:
            with open_descriptor(f"{self.name}/{key}", os.O_RDONLY, root) as descriptor:
                return self.read_cell(descriptor)
        except FileNotFoundError:
            return HOLE

    def run_step(self, client):
        client.record_call(self, client.choose_key(), "swap_cell", generate_value())

    def apply(self, state, operation):
        return (
            operation.arguments[0] if operation.function == "swap_cell" else state
        ), [state]


class FillWorkload:
    """Fills the volume, and then deletes one node's share. Its calls are not recorded."""

    MAX_DELAY_SECONDS = 4
    # Keeps a step short on a volume that is too large to fill.
    MAX_WRITE_COUNT = 256

    def run_step(self, client):
        flags = os.O_WRONLY | os.O_CREAT | os.O_APPEND
        try:
            with open_descriptor(
                f"filler-{client.node_index}", flags, client.root
            ) as descriptor:
                for _ in range(self.MAX_WRITE_COUNT):
                    os.write(descriptor, bytes(1 << random.randint(12, 20)))
        except OSError as error:
            client.is_disconnected |= error.errno == errno.ENOTCONN
            time.sleep(random.uniform(0, self.MAX_DELAY_SECONDS))
            if error.errno == errno.ENOSPC:
                with contextlib.suppress(OSError):
                    os.unlink(
                        f"filler-{random.randrange(client.node_count)}",
                        dir_fd=client.root,
                    )


class SessionWorkload:
    """A session opens a file of fixed-size cells, operates on it, and ends with fsync or close.

    Each node has one client per workload. Only the writer itself can then see a write that is not
    durable, because a peer's read makes it durable.
    """

    # One system call within this size is one request to the node.
    MAX_READ_SIZE = 64_000

    def __init__(self):
        self.descriptor = None

    def open_file(self, root, key, flags):
        self.descriptor = os.open(
            f"{self.name}/{key}", os.O_RDWR | os.O_CREAT | flags, dir_fd=root
        )

    def sync_file(self, root, key):
        os.fsync(self.descriptor)

    def close_file(self, root, key):
        descriptor, self.descriptor = self.descriptor, None
        os.close(descriptor)

    def append_cell(self, root, key, value):
        # FUSE does not pass RWF_APPEND on, so only O_APPEND appends across nodes.
        fcntl.fcntl(self.descriptor, fcntl.F_SETFL, os.O_APPEND)
        os.write(self.descriptor, encode_value(value, self.cell_size))
        fcntl.fcntl(self.descriptor, fcntl.F_SETFL, 0)

    def read_cells(self, root, key, index):
        size = self.get_read_limit() * self.cell_size
        return decode_cells(
            os.pread(self.descriptor, size, index * self.cell_size), self.cell_size
        )

    def read_final(self, root, key):
        try:
            with open_descriptor(f"{self.name}/{key}", os.O_RDONLY, root) as descriptor:
                return decode_cells(read_all(descriptor), self.cell_size)
        except FileNotFoundError:
            return []

    def get_read_limit(self):
        return self.MAX_READ_SIZE // self.cell_size

    def run_session(self, client, key, flags, calls):
        """Returns the last result. The session ends at the first error that retries do not clear."""
        for call in [("open_file", flags), *calls]:
            # close(2) releases the descriptor even if it fails.
            is_close = call[0] == "close_file"
            record_call = (
                client.record_call if is_close else client.record_call_with_retries
            )
            result = record_call(self, key, *call)
            if isinstance(result, str):
                break
        if self.descriptor is not None:
            close_quietly(self.descriptor)
            self.descriptor = None
        return result


def split_sessions(operations):
    """Returns (operations, whether fsync or close succeeded) for each session."""
    sessions = []
    current_sessions = {}
    for operation in operations:
        if operation.function in ("open_file", "read_final"):
            sessions.append([])
            current_sessions[operation.client] = sessions[-1]
        current_sessions[operation.client].append(operation)
    durable_functions = ("sync_file", "close_file", "read_final")
    return [
        (
            session,
            any(
                call.function in durable_functions and call.is_success
                for call in session
            ),
        )
        for session in sessions
    ]


def find_session_errors(operations):
    return [
        f"unexpected error: {operation}"
        for operation in operations
        if not operation.is_success and operation.result not in FAULT_ERRORS
    ]


class OverwriteWorkload(SessionWorkload, LinearizableWorkload):
    """Unaligned overwrites, appends, truncations, holes, reads and fstat on a shared file."""

    name = "overwrite"
    directories = ("overwrite",)
    read_functions = ("read_cells", "count_cells", "read_final")
    initial_state = ()
    cell_size = 3000
    DURABLE_FUNCTIONS = ("open_file", "truncate_file", "punch_hole")

    def write_cells(self, root, key, index, count, value):
        data = encode_value(value, self.cell_size) * count
        os.pwrite(self.descriptor, data, index * self.cell_size)

    def truncate_file(self, root, key, count):
        os.ftruncate(self.descriptor, count * self.cell_size)

    def punch_hole(self, root, key, index, count):
        punch_hole(self.descriptor, index * self.cell_size, count * self.cell_size)

    def count_cells(self, root, key):
        return os.fstat(self.descriptor).st_size / self.cell_size

    def choose_call(self):
        return random.choice(
            [
                (
                    "write_cells",
                    random.randrange(4),
                    random.randint(1, 3),
                    generate_value(),
                ),
                ("write_cells", 0, 4, generate_value()),
                ("append_cell", generate_value()),
                ("truncate_file", random.randrange(6)),
                ("punch_hole", random.randrange(4), random.randint(1, 3)),
                ("count_cells",),
                *[("read_cells", 0)] * 3,
            ]
        )

    def run_step(self, client):
        calls = [self.choose_call() for _ in range(random.randint(1, 5))]
        calls.append(random.choice([("sync_file",), ("close_file",)]))
        self.run_session(client, client.choose_key(), 0, calls)

    def apply(self, state, operation):
        match operation.function, *operation.arguments:
            case "write_cells", index, count, value:
                prefix = (state + (HOLE,) * index)[:index]
                return prefix + (value,) * count + state[index + count :], [None]
            case "append_cell", value:
                return (*state, value), [None]
            case "open_file", _:
                return (), [None]
            case "truncate_file", count:
                return (state + (HOLE,) * count)[:count], [None]
            case "punch_hole", index, count:
                hole = (HOLE,) * len(state[index : index + count])
                return state[:index] + hole + state[index + count :], [None]
            case ("count_cells",):
                return state, [len(state)]
            case "read_cells", index:
                return state, [state[index : index + self.get_read_limit()]]
            case _:
                return state, [state]

    def find_violations(self, operations):
        violations = find_session_errors(operations)
        selected = []
        for session, is_synced in split_sessions(operations):
            for operation in session:
                if isinstance(operation.result, tuple) and CORRUPT in operation.result:
                    violations.append(f"corrupt data: {operation}")
                if operation.function in ("sync_file", "close_file") or (
                    operation.function == "open_file"
                    and not operation.arguments[0] & os.O_TRUNC
                ):
                    continue
                is_durable = is_synced or operation.function in self.DURABLE_FUNCTIONS
                if not is_durable and operation.is_success:
                    # The writes may be lost, and the reads may have seen them.
                    operation = dataclasses.replace(operation, result="UNANSWERED")
                selected.append(operation)
        return violations or linearizability.find_violations(
            ObservedCellsModel(self, selected), selected
        )


class ObservedCellsModel:
    """An OverwriteWorkload's model that does not try each order of concurrent appends.

    Values are unique and cells never move. So a value that a read has returned was stored at that
    index, and values that no read has returned need not be told apart.
    """

    UNOBSERVED = "unobserved"

    def __init__(self, workload, operations):
        self.workload = workload
        self.initial_state = workload.initial_state
        self.read_functions = workload.read_functions
        self.observed_indexes = {
            value: index
            for read in operations
            if read.function in ("read_cells", "read_final") and read.is_success
            for index, value in enumerate(read.result, *read.arguments)
        }

    def apply(self, state, operation):
        next_state, results = self.workload.apply(state, operation)
        if operation.function not in ("append_cell", "write_cells"):
            return next_state, results
        value = operation.arguments[-1]
        if value not in self.observed_indexes:
            return tuple(
                self.UNOBSERVED if cell == value else cell for cell in next_state
            ), results
        if operation.function == "append_cell" and self.observed_indexes[value] != len(
            state
        ):
            return state, []
        return next_state, results


class RewriteWorkload(OverwriteWorkload):
    """Rewrites a file in place with O_TRUNC, and starts again after an error."""

    name = "rewrite"
    directories = ("rewrite",)

    def run_step(self, client):
        calls = [
            ("write_cells", 0, random.randint(1, 3), generate_value()),
            ("sync_file",),
        ]
        self.run_session(client, client.choose_key(), os.O_TRUNC, calls)


class AppendWorkload(SessionWorkload):
    """Every node appends to one file with O_APPEND and follows it as it grows.

    O_SYNC, fsync, link or rename makes the appends durable.
    """

    name = "append"
    directories = ("append",)
    cell_size = 1000
    SYNC_FUNCTIONS = ("sync_file", "link_file", "rename_link")

    def __init__(self):
        super().__init__()
        self.followed_counts = collections.Counter()

    def append_cell(self, root, key, value):
        os.write(self.descriptor, encode_value(value, self.cell_size))

    def link_file(self, root, key, value):
        os.link(
            f"append/{key}", f"append/link-{value}", src_dir_fd=root, dst_dir_fd=root
        )

    def rename_link(self, root, key, value):
        rename_with_flags(root, f"append/link-{value}", f"append/renamed-{value}", 0)

    def run_step(self, client):
        key = str(client.epoch // 2)
        calls = [("append_cell", generate_value()) for _ in range(random.randint(0, 4))]
        link_value = generate_value()
        calls = random.choice(
            [
                *[[*calls, ("sync_file",)]] * 2,
                [*calls, ("link_file", link_value)],
                [("link_file", link_value), *calls, ("rename_link", link_value)],
            ]
        )
        calls.append(("read_cells", self.followed_counts[key]))
        flags = os.O_APPEND | random.choice([0, 0, os.O_SYNC])
        result = self.run_session(client, key, flags, calls)
        if isinstance(result, list):
            self.followed_counts[key] += len(result)

    def find_violations(self, operations):
        final = next(
            call.result
            for call in reversed(operations)
            if call.function == "read_final"
        )
        appends = {
            call.arguments[0]: call
            for call in operations
            if call.function == "append_cell" and call.result not in RETRYABLE_ERRORS
        }
        if len(set(final)) != len(final) or not appends.keys() >= set(final):
            return [
                "the file has a duplicate cell, zeros, or a cell that no append wrote"
            ]
        # first_ends[index]: when the first append of a cell at `index` or later returned.
        first_ends = [math.inf] * (len(final) + 1)
        violations = find_session_errors(operations)
        for index in reversed(range(len(final))):
            append = appends[final[index]]
            if first_ends[index + 1] < append.start:
                violations.append(f"stored before an earlier append: {append}")
            first_ends[index] = min(first_ends[index + 1], append.end)
        violations += self.find_lost_appends(operations, set(final))
        violations += self.find_unreported_losses(operations, set(final))
        for read in operations:
            if read.function == "read_cells" and read.is_success:
                start, end = read.arguments[0], read.arguments[0] + len(read.result)
                if end > len(final) or read.result != final[start:end]:
                    violations.append(f"read cells that the final file lacks: {read}")
                elif (
                    len(read.result) < self.get_read_limit()
                    and first_ends[end] < read.start
                ):
                    violations.append(f"missed a completed append: {read}")
        return violations

    def find_lost_appends(self, operations, stored_values):
        for session, _ in split_sessions(operations):
            lost_append = None
            for call in session:
                if (
                    call.function == "append_cell"
                    and call.result not in RETRYABLE_ERRORS
                ):
                    if call.arguments[0] in stored_values:
                        if lost_append:
                            yield f"lost although a later append survived: {lost_append}"
                    elif call.is_success and session[0].arguments[0] & os.O_SYNC:
                        yield f"lost despite O_SYNC: {call}"
                    else:
                        lost_append = call
                elif (
                    lost_append
                    and call.function in self.SYNC_FUNCTIONS
                    and call.is_success
                ):
                    yield f"lost after {call.function}: {lost_append}"

    def find_unreported_losses(self, operations, stored_values):
        """After a lost append, link and rename fail until a node has reported the loss and stored
        an append. The first fsync fails through each descriptor that was open before.
        """
        sessions = [session for session, _ in split_sessions(operations)]
        appends = [call for call in operations if call.function == "append_cell"]
        stored_appends = [
            call for call in appends if call.arguments[0] in stored_values
        ]

        def may_follow_report(append, loss_start):
            return any(
                call.function in self.SYNC_FUNCTIONS
                and not call.is_success
                and call.node_index == append.node_index
                and call.end > loss_start
                and call.start < append.end
                for call in operations
            )

        def must_fail(call, session, writer_appends):
            # A node accepts appends after its takeover, so the loss may precede the first lost one.
            loss_start = writer_appends[0].start
            if call.function != "sync_file":
                return not any(
                    other.end > loss_start
                    and other.start < call.end
                    and other not in writer_appends
                    and may_follow_report(other, loss_start)
                    for other in stored_appends
                )
            return session[0].end < loss_start and not any(
                other.function == "sync_file"
                and other.result == "EIO"
                and other.end < call.start
                for other in session
            )

        for writer_session in sessions:
            calls = [call for call in writer_session if call.function == "append_cell"]
            losses = [
                call
                for call in calls
                if call.is_success and call.arguments[0] not in stored_values
            ]
            for session in sessions if losses else ():
                for call in session:
                    if (
                        call.function in self.SYNC_FUNCTIONS
                        and call.is_success
                        and call.start > losses[0].end
                        and must_fail(call, session, calls)
                    ):
                        yield f"{call} did not report the loss of {losses[0]}"
