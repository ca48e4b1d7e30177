"""The registry of cases, their verdicts and the directories in which they run."""

import contextlib
import errno
import multiprocessing
import os
import signal
import threading
import time
from collections.abc import Callable

CASES: dict[str, Callable] = {}


class CaseSkipped(Exception):
    """The environment does not allow the case."""


class CallRefused(Exception):
    """The call under test failed with an accepted errno."""


def register_case(function):
    """Registers `function`, which takes a Context and returns (expected, actual)."""
    CASES[function.__name__.removeprefix("check_")] = function
    return function


@contextlib.contextmanager
def accept_errors(*error_codes):
    """Converts an OSError whose errno is in `error_codes` to the verdict REFUSED."""
    try:
        yield
    except OSError as error:
        if error.errno in error_codes:
            raise CallRefused(errno.errorcode[error.errno]) from error
        raise


def run_concurrently(function, thread_count):
    """Calls function(index) in `thread_count` threads and re-raises the first exception."""
    barrier = threading.Barrier(thread_count)
    errors = []

    def run_thread(index):
        barrier.wait()
        try:
            function(index)
        except Exception as error:  # noqa: BLE001
            errors.append(error)

    threads = [threading.Thread(target=run_thread, args=(index,)) for index in range(thread_count)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    if errors:
        raise errors[0]


@contextlib.contextmanager
def repeat_in_background(function):
    """Calls `function` in a loop on another thread until the block ends."""
    is_stopping = threading.Event()
    errors = []

    def run_loop():
        try:
            while not is_stopping.is_set():
                function()
        except Exception as error:  # noqa: BLE001
            errors.append(error)

    thread = threading.Thread(target=run_loop)
    thread.start()
    try:
        yield
    finally:
        is_stopping.set()
        thread.join()
    if errors:
        raise errors[0]


class Context:
    """One case's directory on each mount. Descriptors close when the case's process exits.

    `cluster` is None if the mounts are not those of a local cluster.
    """

    def __init__(self, mount_points, cluster, directory_name):
        self.mount_points = mount_points
        self.cluster = cluster
        self.mount_count = len(mount_points)
        self.directories = [os.path.join(mount, directory_name) for mount in mount_points]

    def get_path(self, mount_index, name="file"):
        return os.path.join(self.directories[mount_index], name)

    def open_file(self, mount_index, flags=os.O_RDWR, name="file"):
        try:
            return os.open(self.get_path(mount_index, name), flags, 0o644)
        except OSError as error:
            if flags & os.O_DIRECT and error.errno == errno.EINVAL:
                raise CaseSkipped("the filesystem does not support O_DIRECT") from error
            raise

    def create_file(self, data):
        with open(self.get_path(1), "wb") as file:
            file.write(data)

    def write_on_peer(self, data, offset):
        """Writes `data` through mount 1, then calls fsync and close."""
        descriptor = self.open_file(1)
        os.pwrite(descriptor, data, offset)
        os.fsync(descriptor)
        os.close(descriptor)

    def read_file(self):
        """Returns the file's contents as the last mount reads them."""
        with open(self.get_path(-1), "rb") as file:
            return file.read()

    def get_cluster(self):
        if self.cluster is None:
            raise CaseSkipped("stops a node or fills the volume, which needs a local cluster")
        return self.cluster

    def get_server_pid(self):
        """Returns the process id of mount 0's node."""
        return int((self.get_cluster().directory / "run/node-0.pid").read_text())

    def kill_and_remount(self, server_pid, open_descriptors=()):
        # The id of a process that has ended may belong to another one by now.
        with contextlib.suppress(ProcessLookupError):
            if self.cluster.is_running(0):
                os.kill(server_pid, signal.SIGKILL)
        while self.cluster.is_running(0):
            time.sleep(0.01)
        for descriptor in open_descriptors:
            with contextlib.suppress(OSError):
                os.close(descriptor)
        self.cluster.control_member("restart", 0)


def run_in_processes(function, process_count):
    """Returns function(index) for each of `process_count` processes.

    Threads would not do, because a page fault does not release the interpreter's lock.
    """
    results = multiprocessing.SimpleQueue()
    barrier = multiprocessing.Barrier(process_count)

    def run_process(index):
        barrier.wait()
        results.put((index, function(index)))

    processes = [
        multiprocessing.get_context("fork").Process(target=run_process, args=(index,))
        for index in range(process_count)
    ]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    exit_codes = [process.exitcode for process in processes]
    if any(exit_codes):
        raise ChildProcessError(f"the processes have the exit codes {exit_codes}")
    return [result for _, result in sorted(results.get() for _ in processes)]


def add_guest_options(mount_options):
    """Appends the mount options that run_in_guest.sh requires, if it has started this process."""
    return ",".join(filter(None, [mount_options, os.environ.get("GUEST_MOUNT_OPTIONS")]))
