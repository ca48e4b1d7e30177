"""Calls wait for a peer or the LUN: outside the directory locks, and until a fatal signal."""

import concurrent.futures
import contextlib
import fcntl
import itertools
import mmap
import os
import platform
import shutil
import signal
import socket
import subprocess
import sys
import time
import unittest

from client import open_descriptor
from cluster import TIMEOUT_SECONDS, start_file_holder, start_process, wait_until
from cluster_test_case import (
    ClusterTestCase,
    call_with_retries,
    get_error_name,
    publish_file,
    write_file,
)

# Long enough that no test's pause leads to a takeover on a busy machine.
LONG_LEASE_PERIOD = 60
HAS_SHARED_MAPPINGS = (
    tuple(map(int, platform.release().split(".")[:2])) >= (6, 6) and os.geteuid() == 0
)
# Makes one call without Python's repetition after EINTR, once it has read a line.
CALLER_PROGRAM = """
import ctypes, os, signal, sys
signal.signal(signal.SIGUSR1, lambda *_: None)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR2])
libc, path, buffer = ctypes.CDLL(None), os.fsencode(sys.argv[1]), ctypes.create_string_buffer(4)
descriptor = os.open(path, os.O_RDWR)
print(flush=True)
input()
os._exit(eval(sys.argv[2]) < 0)
"""
READ_CALL = "libc.read(descriptor, buffer, 4)"


class WaitTestCase(ClusterTestCase):
    def setUp(self):
        self.call_in_holder = self.enterContext(start_file_holder())
        self.call_in_holder(os.getpid)
        self.stack = contextlib.ExitStack()
        self.executor = concurrent.futures.ThreadPoolExecutor(32)

    def tearDown(self):
        self.cluster.end_faults()
        self.executor.shutdown()
        self.stack.close()
        super().tearDown()

    def start_call(self, function, *arguments):
        """Returns a future for the name of the call's error."""
        return self.executor.submit(get_error_name, function, *arguments)

    def write_unsynced(self, path, is_open_on_peer=False):
        """Appends without a commit. Returns a descriptor of the holder process.

        With `is_open_on_peer`, an extending write would commit, so only the data is buffered.
        """
        flags = os.O_WRONLY | os.O_CREAT | (0 if is_open_on_peer else os.O_APPEND)
        descriptor = self.call_in_holder(os.open, path, flags)
        self.stack.callback(self.call_in_holder, os.close, descriptor)
        if is_open_on_peer:
            size = self.call_in_holder(os.lseek, descriptor, 0, os.SEEK_END)
            self.call_in_holder(os.ftruncate, descriptor, size + len(b"unsynced"))
        self.call_in_holder(os.write, descriptor, b"unsynced")
        return descriptor

    def assert_waiting(self, futures):
        self.assertEqual([future.result() for future in futures if future.done()], [])

    def assert_succeed(self, futures):
        self.assertEqual([future.result() for future in futures], [None] * len(futures))


class PeerWaitTest(WaitTestCase):
    def start_with_stalled_writer(self, lease_period=LONG_LEASE_PERIOD):
        """Returns one directory as each node sees it. Node 0 cannot commit file data."""
        directories = [
            path / "staging" for path in self.start_nodes(lease_period=lease_period)
        ]
        directories[1].mkdir()
        for name in ("first", "second"):
            write_file(directories[1] / name, b"")
        self.cluster.run_fault_command(0, "--stall", *self.cluster.select_data_writes())
        return directories

    def test_rename_and_link_wait_without_blocking_the_directory(self):
        writer, local = self.start_with_stalled_writer()
        descriptor = self.write_unsynced(writer / "first")
        self.write_unsynced(writer / "second")
        directory = self.stack.enter_context(open_descriptor(local, os.O_PATH))
        calls = [
            self.start_call(shutil.move, local / "first", local / "moved"),
            self.start_call(
                lambda: os.link(
                    "second", "linked", src_dir_fd=directory, dst_dir_fd=directory
                )
            ),
        ]
        time.sleep(2)
        publish_file(local / "tile", b"tile")
        self.assert_waiting(calls)
        self.cluster.end_faults()
        self.assert_succeed(calls)
        self.call_in_holder(os.write, descriptor, b" and later")
        self.assertEqual((local / "moved").read_bytes(), b"unsynced and later")
        self.assertEqual((local / "linked").read_bytes(), b"unsynced")

    def test_append_waits_in_open_without_blocking_the_directory(self):
        writer, local = self.start_with_stalled_writer()
        reader = self.stack.enter_context((local / "first").open("rb"))
        self.write_unsynced(writer / "first", is_open_on_peer=True)
        self.check_waiting_appends(local, reader)

    def test_append_waits_in_open_for_a_buffered_extension(self):
        writer, local = self.start_with_stalled_writer()
        reader = self.stack.enter_context((writer / "first").open("rb"))
        self.write_unsynced(writer / "first")
        self.check_waiting_appends(local, reader)

    def check_waiting_appends(self, local, reader):
        def append_line():
            # As fopen does. lseek holds the inode lock that unlink needs.
            with open_descriptor(
                local / "first", os.O_WRONLY | os.O_APPEND
            ) as descriptor:
                os.lseek(descriptor, 0, os.SEEK_END)
                os.write(descriptor, b" line")

        calls = [self.start_call(append_line) for _ in range(2)]
        time.sleep(2)
        os.unlink(local / "first")
        self.assert_waiting(calls)
        self.cluster.end_faults()
        self.assert_succeed(calls)
        self.assertEqual(reader.read(), b"unsynced line line")

    def test_rename_and_read_time_out_behind_a_live_writer(self):
        writer, local = self.start_with_stalled_writer(lease_period=4)
        file = self.stack.enter_context((local / "first").open("rb"))
        self.write_unsynced(writer / "first", is_open_on_peer=True)
        calls = [
            self.start_call(os.rename, local / "first", local / "moved"),
            self.start_call(file.readlines),
        ]
        self.assertEqual([call.result() for call in calls], ["ETIMEDOUT"] * 2)
        self.cluster.end_faults()
        self.assertEqual(file.read(), b"unsynced")
        self.assertFalse((local / "moved").exists())

    def test_calls_time_out_behind_a_buffered_extension(self):
        writer, local = self.start_with_stalled_writer(lease_period=4)
        # Only a descriptor with these flags lets a peer buffer an extension.
        descriptor = self.stack.enter_context(
            open_descriptor(local / "first", os.O_WRONLY)
        )
        self.write_unsynced(writer / "first")
        calls = [
            self.start_call(os.rename, local / "first", local / "moved"),
            self.start_call((local / "first").read_bytes),
            self.start_call(os.fstat, descriptor),
        ]
        self.assertEqual([call.result() for call in calls], ["ETIMEDOUT"] * 3)
        self.cluster.end_faults()
        self.assertEqual((local / "first").read_bytes(), b"unsynced")
        self.assertFalse((local / "moved").exists())

    @unittest.skipUnless(HAS_SHARED_MAPPINGS, "MAP_SHARED needs Linux 6.6 and root")
    def test_stores_survive_a_stalled_writer(self):
        writer, local = self.start_nodes(lease_period=2)
        write_file(local / "file", b"old ")
        descriptor = self.stack.enter_context(
            open_descriptor(local / "file", os.O_RDWR)
        )
        mapping = self.stack.enter_context(mmap.mmap(descriptor, 4))
        # Before the store, because a child that closes `descriptor` writes the page back.
        self.cluster.run_fault_command(
            0, "--stall", *self.cluster.select_data_writes(), "--duration", "6s"
        )
        mapping[:] = b"new "
        self.write_unsynced(writer / "file", is_open_on_peer=True)
        # The peer has recalled the page. What remains is fsync's bounded wait for a live writer.
        call_with_retries(mapping.flush)
        self.assertEqual((writer / "file").read_bytes(), b"new unsynced")

    def sync_stores_during_outage(self, sync_mapping):
        peer, local = self.start_nodes(lease_period=2, options=["-o", "io_timeout=1s"])
        write_file(local / "file", b"old ")
        descriptor = self.stack.enter_context(
            open_descriptor(local / "file", os.O_RDWR)
        )
        mapping = self.stack.enter_context(mmap.mmap(descriptor, 4))
        self.assertEqual(mapping[:], b"old ")
        self.cluster.run_fault_command(None, "--stall", "--duration", "6s")
        mapping[:] = b"new "
        sync_mapping(mapping)
        self.assertEqual(call_with_retries((peer / "file").read_bytes), b"new ")

    @unittest.skipUnless(HAS_SHARED_MAPPINGS, "MAP_SHARED needs Linux 6.6 and root")
    def test_repeated_msync_keeps_stores(self):
        self.sync_stores_during_outage(lambda mapping: call_with_retries(mapping.flush))

    @unittest.skipUnless(HAS_SHARED_MAPPINGS, "MAP_SHARED needs Linux 6.6 and root")
    def test_page_writeback_outlasts_every_timeout(self):
        def sync_behind_stalled_commit(mapping):
            # The node buffers the page. The fsync times out, and its commit keeps the file's mutex.
            mapping[:] = b"next"
            self.assertEqual(get_error_name(mapping.flush), "ETIMEDOUT")
            mapping[:] = b"new "
            mapping.flush()

        self.sync_stores_during_outage(sync_behind_stalled_commit)

    def test_creation_waits_for_space_without_blocking_the_directory(self):
        _, local = self.start_nodes(
            lease_period=LONG_LEASE_PERIOD, options=["--size", "128M"]
        )
        for name in ("staging/empty", "sockets"):
            (local / name).mkdir(parents=True)
        with open_descriptor(
            local / "filler", os.O_WRONLY | os.O_CREAT | os.O_SYNC
        ) as filler:
            while get_error_name(os.write, filler, bytes(1 << 18)) is None:
                pass
        for index in itertools.count():
            if get_error_name(os.mkdir, local / str(index)) is not None:
                break
        self.cluster.control_member("pause", 0)
        try:
            listener = self.stack.enter_context(socket.socket(socket.AF_UNIX))
            calls = [
                self.start_call(os.mkdir, local / "staging/directory"),
                self.start_call(os.symlink, "target", local / "staging/symlink"),
                self.start_call(write_file, local / "staging/file", b""),
                # The kernel does not repeat bind after ESTALE.
                self.start_call(listener.bind, str(local / "sockets/socket")),
            ]
            time.sleep(2)
            os.rmdir(local / "staging/empty")
            self.assert_waiting(calls)
        finally:
            self.cluster.control_member("resume", 0)
        self.assertLessEqual({call.result() for call in calls}, {None, "ENOSPC"})


class OutageTest(WaitTestCase):
    def test_outage_fails_no_call(self):
        local, peer = self.start_nodes(lease_period=2)
        write_file(peer / "input", b"line\n" * 1000)
        file = self.stack.enter_context((local / "input").open("rb"))
        self.cluster.run_fault_command(None, "--stall")
        # Until the read lease has ended, the node answers from memory.
        time.sleep(self.cluster.lease_period / 4)
        lines = self.executor.submit(file.readlines)
        publication = self.start_call(publish_file, local / "tile", b"tile")
        time.sleep(3 * self.cluster.lease_period)
        self.assert_waiting([lines, publication])
        self.cluster.end_faults()
        self.assertEqual(lines.result(), [b"line\n"] * 1000)
        self.assert_succeed([publication])
        self.assertEqual((peer / "tile").read_bytes(), b"tile")

    def test_node_that_is_cut_off_serves_no_page_after_its_takeover(self):
        local, peer = self.start_nodes(lease_period=4)
        write_file(peer / "file", b"old")
        descriptor = self.stack.enter_context(
            open_descriptor(local / "file", os.O_RDONLY)
        )

        def read_through_page_cache():
            sender, receiver = socket.socketpair()
            with sender, receiver:
                os.sendfile(sender.fileno(), descriptor, 0, 3)
                return receiver.recv(3)

        self.assertEqual(read_through_page_cache(), b"old")
        self.cluster.run_fault_command(0, "--stall")
        with open_descriptor(peer / "file", os.O_WRONLY | os.O_SYNC) as writer:
            call_with_retries(os.pwrite, writer, b"new", 0)
        contents = self.executor.submit(read_through_page_cache)
        time.sleep(1)
        self.assert_waiting([contents])
        self.cluster.end_faults()
        self.assertEqual(contents.result(), b"new")

    def test_io_timeout_gives_etimedout(self):
        (local,) = self.start_nodes(1, 20, ["-o", "io_timeout=1s"])
        functions = {
            "read": lambda descriptor: os.read(descriptor, 4),
            "write": lambda descriptor: os.write(descriptor, b"x"),
            "fstat": os.fstat,
            "fsync": os.fsync,
            "ftruncate": lambda descriptor: os.ftruncate(descriptor, 1),
            "setxattr": lambda descriptor: os.setxattr(descriptor, "user.name", b""),
            "flock": lambda descriptor: fcntl.flock(
                descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB
            ),
            "lookup": lambda _: os.stat(local / "absent"),
        }
        descriptors = {}
        for name in functions:
            write_file(local / name, b"data")
            descriptors[name] = self.stack.enter_context(
                open_descriptor(local / name, os.O_RDWR)
            )
        self.cluster.run_fault_command(None, "--stall")
        calls = {
            name: self.start_call(functions[name], descriptors[name])
            for name in functions
        }
        errors = {name: call.result() for name, call in calls.items()}
        self.assertEqual(errors, dict.fromkeys(functions, "ETIMEDOUT"))
        self.cluster.end_faults()
        self.assertEqual({(local / name).read_bytes() for name in functions}, {b"data"})

    def start_callers(self, calls, lease_period=LONG_LEASE_PERIOD):
        """Returns a file per call, and a process that is blocked in that call by an outage."""
        (local,) = self.start_nodes(1, lease_period)
        paths = [local / str(index) / "file" for index in range(len(calls))]
        processes = []
        for path, call in zip(paths, calls, strict=True):
            path.parent.mkdir()
            write_file(path, b"data")
            command = [sys.executable, "-Sc", CALLER_PROGRAM, path, call]
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
            processes.append(self.stack.enter_context(start_process(*command, **pipes)))
            processes[-1].stdout.readline()
        self.cluster.run_fault_command(None, "--stall")
        for process in processes:
            print(file=process.stdin, flush=True)
        time.sleep(1)
        return paths, processes

    def test_fatal_signal_ends_a_wait_without_an_effect(self):
        calls = [READ_CALL, "libc.write(descriptor, b'late', 4)", "libc.unlink(path)"]
        numbers = [signal.SIGKILL] * len(calls) + [signal.SIGTERM] * len(calls)
        paths, processes = self.start_callers(calls * 2)
        # The kernel reports only a request's first signal.
        processes[0].send_signal(signal.SIGUSR1)
        time.sleep(0.5)
        for process, number in zip(processes, numbers, strict=True):
            process.send_signal(number)
        exit_codes = [process.wait(TIMEOUT_SECONDS // 4) for process in processes]
        self.assertEqual(exit_codes, [-number for number in numbers])
        self.cluster.end_faults()
        time.sleep(1)
        self.assertEqual({path.read_bytes() for path in paths}, {b"data"})

    def test_other_signals_do_not_end_a_wait(self):
        _, (process,) = self.start_callers([READ_CALL])
        for number in (signal.SIGUSR1, signal.SIGUSR2, signal.SIGSTOP, signal.SIGCONT):
            process.send_signal(number)
            time.sleep(0.5)
        self.assertIsNone(process.poll())
        self.cluster.end_faults()
        self.assertEqual(process.wait(TIMEOUT_SECONDS), 0)

    def test_stopped_node_does_not_wait_for_the_end_of_an_outage(self):
        _, (process,) = self.start_callers([READ_CALL], lease_period=2)
        process_id = int((self.cluster.directory / "run/node-0.pid").read_text())
        os.kill(process_id, signal.SIGTERM)
        self.assertEqual(process.wait(TIMEOUT_SECONDS), 1)
        wait_until(lambda: not self.cluster.is_running(0), "the node has exited")
        self.cluster.end_faults()
        self.cluster.control_member("restart", 0)
