"""A disk server, nodes and clients as separate processes, with the product's default settings."""

import contextlib
import json
import os
import pathlib
import re
import signal

from framework import CaseSkipped
from harness import read_file, wait_until
from remote_client import start_remote_client
from system_calls import libc


def list_descendants(process_id):
    """Returns process ids, parents first."""
    process_ids = []
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for thread in pathlib.Path(f"/proc/{process_id}/task").iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                for child_id in map(int, (thread / "children").read_text().split()):
                    process_ids += [child_id, *list_descendants(child_id)]
    return process_ids


def signal_processes(process_ids, signal_number):
    for process_id in process_ids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(process_id, signal_number)


def list_mount_points():
    return [os.fsdecode(line.split()[1]) for line in read_file("/proc/self/mounts").splitlines()]


def detach_mount(path):
    force_and_detach = 3
    libc.umount2(os.fsencode(path), force_and_detach)


class CaseCluster:
    """The runner ends every process and removes every mount below `directory` after the case."""

    def __init__(self, launcher, directory, options):
        self.launcher = launcher
        self.directory = directory
        self.options = options
        self.binary = options.binary
        self.is_control = options.control
        self.device = None
        self.server_process_id = None
        self.lease_seconds = None
        self.node_process_ids = {}

    def run_command(self, *command, timeout=120, **options):
        """Returns a CompletedProcess. `options` are those of subprocess.run, such as cwd or user."""
        return self.launcher.run_command(list(map(str, command)), options | {"timeout": timeout})

    def start_process(self, *command, log_name="processes", **options):
        """Returns the process id."""
        log_path = f"{self.directory}/{log_name}.log"
        return self.launcher.start_process(list(map(str, command)), log_path, options)

    def poll_process(self, process_id):
        """Returns the exit code, or None while the process runs."""
        return self.launcher.poll_process(process_id)

    def wait_for_exit(self, process_id, timeout=90):
        wait_until(
            lambda: self.poll_process(process_id) is not None, f"{process_id} has exited", timeout
        )
        return self.poll_process(process_id)

    def read_log(self, log_name):
        path = pathlib.Path(f"{self.directory}/{log_name}.log")
        return path.read_text(errors="replace") if path.exists() else ""

    def start_service(self, log_name, ready_pattern, *command, **options):
        """Returns the process id and the match, when the process has logged `ready_pattern`."""
        log_offset = len(self.read_log(log_name))
        process_id = self.start_process(*command, log_name=log_name, **options)

        def find_message():
            exit_code = self.poll_process(process_id)
            log = self.read_log(log_name)[log_offset:]
            if exit_code is not None:
                raise RuntimeError(f"{log_name} exited with {exit_code}: {log[-1000:]}")
            return re.search(ready_pattern, log)

        return process_id, wait_until(find_message, f"{log_name} has started")

    def start_server(self, *arguments, size="2G", is_persistent=False):
        """A second call reuses the address, so the first server must have ended."""
        storage = ["--data-directory", f"{self.directory}/lun"] if is_persistent else ["--memory"]
        if self.options.reservations and "--reservations" not in arguments:
            arguments += ("--reservations",)
        address = (self.device or "127.0.0.1:0").removeprefix("tcp://")
        self.server_process_id, match = self.start_service(
            *["disk-server", r"(tcp://\S+)\n", self.binary, "disk-server", "--listen", address],
            *["--size", size, "--threads", 2, *storage, *arguments],
        )
        self.device = match[1]

    def create_volume(self, size="2G", lease_seconds=4, server_arguments=(), mkfs_arguments=()):
        self.start_server(*server_arguments, size=size)
        self.lease_seconds = max(lease_seconds, self.options.min_lease_seconds)
        self.run_tool("mkfs", "--lease-period", f"{self.lease_seconds}s", *mkfs_arguments)

    def start_nodes(self, *names, mount_options="", prefix=(), **volume_settings):
        """Creates a volume, and returns the mount points of the nodes `names`."""
        self.create_volume(**volume_settings)
        return [self.mount_node(name, mount_options, prefix) for name in names]

    def run_tool(self, name, *arguments, check=True, timeout=120):
        """Runs `diskbound NAME DEVICE ARGUMENTS`, and returns a CompletedProcess."""
        result = self.run_command(self.binary, name, self.device, *arguments, timeout=timeout)
        if check and result.returncode != 0:
            output = result.stdout + result.stderr
            raise RuntimeError(f"{name} {arguments} exited with {result.returncode}: {output}")
        return result

    def get_json(self, name, *arguments):
        return json.loads(self.run_tool(name, "--json", *arguments, check=False).stdout)

    def inject_fault(self, *arguments):
        self.run_tool("fault", *arguments)

    def clear_faults(self):
        self.run_tool("fault", "--clear")

    def require_call_counters(self):
        if "call_counters=off" in self.options.mount_options:
            raise CaseSkipped("the case needs call counters")

    def get_mount_point(self, name):
        return f"{self.directory}/{name}"

    def mount_node(self, name, mount_options="", prefix=(), **process_options):
        """Returns the mount point. `prefix` is a command such as unshare(1) that runs the node."""
        path = self.get_mount_point(name)
        os.makedirs(path, exist_ok=True)
        mount_options = ",".join(filter(None, ["rw", self.options.mount_options, mount_options]))
        self.node_process_ids[name], _ = self.start_service(
            *[name, r" mounted \S+ at ", *prefix, self.binary, "mount", self.device, path],
            *["--foreground", "--node-name", name, "-o", mount_options],
            **process_options,
        )
        return path

    def signal_node(self, name, signal_number, includes_children=False):
        process_id = self.node_process_ids[name]
        children = list_descendants(process_id) if includes_children else []
        signal_processes([process_id, *children], signal_number)

    def stop_node(self, name, signal_number=signal.SIGTERM):
        """Returns the node's exit code, after detaching its mount."""
        self.signal_node(name, signal_number)
        exit_code = self.wait_for_exit(self.node_process_ids.pop(name))
        detach_mount(self.get_mount_point(name))
        return exit_code

    def stop_nodes(self):
        return {name: self.stop_node(name) for name in list(self.node_process_ids)}

    def list_slot_states(self, name):
        return [slot["state"] for slot in self.get_json("status")["nodes"] if slot["name"] == name]

    def wait_for_takeover(self, name):
        wait_until(
            lambda: set(self.list_slot_states(name)) <= {"quarantined"}, f"{name} is taken over"
        )

    def pause_until_takeover(self, name):
        self.signal_node(name, signal.SIGSTOP)
        self.wait_for_takeover(name)

    def resume_until_rejoin(self, name):
        self.signal_node(name, signal.SIGCONT, includes_children=True)
        wait_until(lambda: "live" in self.list_slot_states(name), f"{name} has rejoined")

    def start_client(self, prefix=()):
        """Returns a RemoteClient. `prefix` is a command such as unshare(1) that runs it."""
        return start_remote_client(self, prefix)
