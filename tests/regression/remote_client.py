"""A process that makes calls for a case, and may block, crash or be killed."""

import contextlib
import errno
import os
import pathlib
import signal
import sys
from multiprocessing import connection

TIMEOUT_SECONDS = 90


class RemoteClient:
    """Functions, arguments and results are pickled, so a lambda or local function cannot be sent."""

    def __init__(self, cluster, process_id, channel):
        self.cluster = cluster
        self.process_id = process_id
        self.channel = channel

    def start_call(self, function, *arguments, **keywords):
        # receive_outcome reports the signal that has ended the process.
        with contextlib.suppress(BrokenPipeError):
            self.channel.send((function, arguments, keywords))

    def receive_outcome(self, timeout=TIMEOUT_SECONDS):
        """Like get_outcome, or "BLOCKED" after `timeout`, or the name of a fatal signal."""
        if not self.channel.poll(timeout):
            return "BLOCKED"
        try:
            result = self.channel.recv()
        except (EOFError, ConnectionResetError):
            return signal.Signals(-self.cluster.wait_for_exit(self.process_id)).name
        if isinstance(result, OSError):
            return errno.errorcode[result.errno]
        if isinstance(result, Exception):
            raise result
        return "ok" if result is None else result

    def get_outcome(self, function, *arguments, **keywords):
        self.start_call(function, *arguments, **keywords)
        return self.receive_outcome()

    def run_call(self, function, *arguments, **keywords):
        """Returns the result of `function`, or raises its exception."""
        self.start_call(function, *arguments, **keywords)
        if not self.channel.poll(TIMEOUT_SECONDS):
            raise RuntimeError(f"{function} did not return within {TIMEOUT_SECONDS} s")
        result = self.channel.recv()
        if isinstance(result, Exception):
            raise result
        return result

    def send_signal(self, signal_number):
        os.kill(self.process_id, signal_number)


def serve_calls(socket_path):
    channel = connection.Client(socket_path)
    sys.path[:] = channel.recv()
    with contextlib.suppress(EOFError):
        while True:
            function, arguments, keywords = channel.recv()
            try:
                result = function(*arguments, **keywords)
            except Exception as error:  # noqa: BLE001
                result = error
            channel.send(result)


def start_remote_client(cluster, prefix):
    with connection.Listener(f"{cluster.directory}/client.socket") as listener:
        program = pathlib.Path(__file__).resolve()
        process_id = cluster.start_process(*prefix, sys.executable, "-B", program, listener.address)
        channel = listener.accept()
    channel.send(sys.path)
    return RemoteClient(cluster, process_id, channel)


if __name__ == "__main__":
    serve_calls(sys.argv[1])
