#!/usr/bin/env python3
"""Runs a load program or the regression cases on istgt, beside faults of paths. See README.md."""

import collections
import contextlib
import os
import pathlib
import random
import runpy
import sys
import time

sys.dont_write_bytecode = True
DIRECTORY = pathlib.Path(__file__).resolve().parent
TESTS_DIRECTORY = DIRECTORY.parents[1]
sys.path += [
    str(TESTS_DIRECTORY / name) for name in ("regression", "coherence", "istgt")
]

import case_cluster
import run_regressions

# isort: split
from harness import wait_until
from hosts import CONFIGURATION, TARGET_NAME, Host, find_free_ports, is_listening

PATH_COUNT = int(os.environ.get("SCSI_PATH_COUNT", "2"))
FAULT_NAMES = os.environ.get(
    "SCSI_FAULTS",
    "late_request,late_reply,timeout,busy,task_set_full,unit_attention,not_ready,lost_request,"
    "lost_reply,aborted,short_read,requeue",
).split(",")
MAX_DELAY_MILLISECONDS = int(os.environ.get("SCSI_MAX_DELAY_MILLISECONDS", "300"))
os.environ.setdefault(
    "ISCSI_PRELOAD_LIBRARY",
    str(TESTS_DIRECTORY.parent / "build/tests/istgt/libiscsi_preload.so"),
)


def repeat_faults(host_directory):
    """Gives one fault at a time to one path of the host, or with a low probability to all."""
    paths = sorted(pathlib.Path(host_directory, "dev").glob("iscsi?"))
    while True:
        time.sleep(random.uniform(0.1, 2))
        name, milliseconds = (
            random.choice(FAULT_NAMES),
            random.randrange(MAX_DELAY_MILLISECONDS),
        )
        selected, probability = random.choice(
            [
                (random.sample(paths, 1), 1),
                (random.sample(paths, 1), 0.1),
                (paths, 0.02),
            ]
        )
        print(
            f"{time.strftime('%T')} {name} {probability} {milliseconds} ms", flush=True
        )
        for path in selected:
            path.with_suffix(".fault").write_text(
                f"{name} {probability} {milliseconds}"
            )
        time.sleep(random.uniform(0.1, 2))
        for path in selected:
            path.with_suffix(".fault").unlink()


class IstgtCluster(case_cluster.CaseCluster):
    def start_server(self, *_arguments, **_settings):
        control_port, *ports = find_free_ports(1 + PATH_COUNT)
        # Without its write cache, istgt writes synchronously.
        directory = pathlib.Path(self.directory, "target")
        directory.mkdir()
        self.run_command("mount", "-t", "tmpfs", "tmpfs", directory).check_returncode()
        portals = "\n".join(f"  Portal port{port} 127.0.0.1:{port}" for port in ports)
        (directory / "istgt.conf").write_text(
            CONFIGURATION.format(
                directory=directory,
                control_port=control_port,
                portals=portals,
                target_name=TARGET_NAME,
            )
        )
        self.server_process_id = self.start_process(
            "/usr/sbin/istgt",
            "-D",
            "-c",
            directory / "istgt.conf",
            log_name="target/istgt",
        )
        wait_until(lambda: is_listening(control_port), "istgt listens")
        library = f"{self.directory}/path_faults.so"
        self.run_command(
            "cc", "-shared", "-fPIC", "-o", library, DIRECTORY / "path_faults.c"
        ).check_returncode()
        self.preload = f"{library}:{os.environ['ISCSI_PRELOAD_LIBRARY']}"
        self.urls = [f"iscsi://127.0.0.1:{port}/{TARGET_NAME}/0" for port in ports]
        self.hosts, self.fault_process_ids = {}, {}
        self.add_host("admin", self.urls[:1])
        # run_load.py creates a proxy for this address, which no node uses.
        self.device = f"tcp://127.0.0.1:{ports[0]}"

    def add_host(self, name, urls):
        self.hosts[name] = Host(pathlib.Path(self.directory, "hosts", name), urls)

    @contextlib.contextmanager
    def select_host(self, name):
        """Sets `device`, and yields the command that runs a program on the host `name`."""
        directory = self.hosts[name].directory
        previous_device, self.device = self.device, f"{directory}/device"
        yield ["env", f"LD_PRELOAD={self.preload}", f"ISCSI_HOST_DIRECTORY={directory}"]
        self.device = previous_device

    def run_tool(self, name, *arguments, check=True, timeout=120):
        if name == "mkfs":
            arguments += ("--accept-quarantine",)
        with self.select_host("admin") as prefix:
            result = self.run_command(
                *prefix, self.binary, name, self.device, *arguments, timeout=timeout
            )
        if check and result.returncode != 0:
            raise RuntimeError(
                f"{name} exited with {result.returncode}: {result.stderr}"
            )
        return result

    def inject_fault(self, *_arguments):
        """Only the disk server has these faults."""

    def clear_faults(self):
        """Only the disk server has these faults."""

    def mount_node(self, name, mount_options="", prefix=(), **process_options):
        if name not in self.hosts:
            self.add_host(name, self.urls)
        mount_options = ",".join(
            filter(None, [mount_options, "allow_unsupported_host"])
        )
        with self.select_host(name) as host_prefix:
            prefix = [*prefix, *host_prefix]
            path = super().mount_node(name, mount_options, prefix, **process_options)
        if FAULT_NAMES != [""] and name not in self.fault_process_ids:
            self.fault_process_ids[name] = self.start_process(
                *[sys.executable, __file__, "faults", self.hosts[name].directory],
                log_name=f"hosts/{name}/faults",
            )
        return path

    def stop_nodes(self):
        counts = collections.Counter()
        for name in self.fault_process_ids:
            lines = self.read_log(f"hosts/{name}/faults").splitlines()
            counts.update(line.split()[1] for line in lines)
        print("faults of paths:", dict(counts))
        return super().stop_nodes()


def main():
    if sys.argv[1] == "faults":
        repeat_faults(sys.argv[2])
    case_cluster.CaseCluster = run_regressions.CaseCluster = IstgtCluster
    sys.argv = sys.argv[1:]
    sys.path.insert(0, os.path.dirname(os.path.abspath(sys.argv[0])))
    with contextlib.suppress(KeyboardInterrupt):
        runpy.run_path(os.path.abspath(sys.argv[0]), run_name="__main__")


if __name__ == "__main__":
    main()
