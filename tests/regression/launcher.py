"""Starts processes on behalf of a case.

A child of the case itself would close its inherited descriptors, and each close commits the file.
"""

import subprocess
from multiprocessing.managers import BaseManager


class Launcher:
    """Runs in a process of its own, which has no descriptor of a mount."""

    def __init__(self):
        self.processes = {}

    def run_command(self, command, options):
        return subprocess.run(
            command,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            errors="replace",
            check=False,
            **options,
        )

    def start_process(self, command, log_path, options):
        with open(log_path, "a") as log:
            process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, **options
            )
        self.processes[process.pid] = process
        return process.pid

    def poll_process(self, process_id):
        return self.processes[process_id].poll()


class LauncherManager(BaseManager):
    pass


LauncherManager.register("Launcher", Launcher)
