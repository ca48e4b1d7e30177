"""Runs the operator's commands, and counts them."""

import collections
import signal
import time

from case_cluster import signal_processes
from harness import expect_true


class ToolCalls:
    def __init__(self, cluster, random):
        self.cluster = cluster
        self.random = random
        self.counts = collections.Counter()

    def run_tool(self, *arguments, exit_codes=(0,)):
        """Returns a CompletedProcess."""
        result = self.cluster.run_command(self.cluster.binary, *arguments, timeout=400)
        self.counts[arguments[0]] += 1
        expect_true(
            result.returncode in exit_codes,
            f"{arguments} exited with {result.returncode}: {result.stdout} {result.stderr}",
        )
        return result

    def interrupt_tool(self, *arguments, max_seconds=0.3):
        """Sends SIGKILL after a random delay."""
        process_id = self.cluster.start_process(self.cluster.binary, *arguments)
        time.sleep(self.random.uniform(0, max_seconds))
        if self.cluster.poll_process(process_id) is None:
            signal_processes([process_id], signal.SIGKILL)
            self.counts["interruptions"] += 1
        self.cluster.wait_for_exit(process_id)

    def repeat_tool(self, *arguments, max_seconds=0.3):
        """Interrupts the command up to twice, and then runs it to its end."""
        for _ in range(self.random.randrange(3)):
            self.interrupt_tool(*arguments, max_seconds=max_seconds)
        return self.run_tool(*arguments)

    def check_volume(self):
        """Returns the output of fsck."""
        result = self.run_tool("fsck", self.cluster.device, "--verify-data")
        return result.stdout + result.stderr
