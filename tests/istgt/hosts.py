"""An istgt target on loopback, and hosts that reach it through iscsi_preload.cc."""

import contextlib
import os
import socket
import subprocess

from cluster import BINARY, TIMEOUT_SECONDS, start_process, wait_until

PATH_COUNT = 4
TARGET_NAME = "iqn.2027-01.test:lun"
# A paused node answers neither NOP-In nor R2T, so the first is disabled and every write fits in its
# command PDU.
CONFIGURATION = """
[Global]
  NodeBase iqn.2027-01.test
  PidFile {directory}/istgt.pid
  AuthFile /dev/null
  MediaDirectory {directory}
  DiscoveryAuthMethod None
  NopInInterval 0
  Timeout 900
  MaxSessions 128
  FirstBurstLength 262144
  MaxRecvDataSegmentLength 262144
[UnitControl]
  AuthMethod None
  Portal control 127.0.0.1:{control_port}
  Netmask 127.0.0.1
[PortalGroup1]
{portals}
[InitiatorGroup1]
  InitiatorName ALL
  Netmask 127.0.0.1
[LogicalUnit1]
  TargetName {target_name}
  Mapping PortalGroup1 InitiatorGroup1
  AuthMethod None
  UnitType Disk
  QueueDepth 64
  LUN0 Storage {directory}/lun 8GB
  LUN0 Option WriteCache Disable
"""


def find_free_ports(count):
    with contextlib.ExitStack() as stack:
        servers = [
            stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)
        ]
        return [server.getsockname()[1] for server in servers]


def is_listening(port):
    with socket.socket() as client:
        return client.connect_ex(("127.0.0.1", port)) == 0


@contextlib.contextmanager
def start_target(directory):
    """Yields the LUN's URL at each of PATH_COUNT portals."""
    control_port, *ports = find_free_ports(1 + PATH_COUNT)
    configuration_path = directory / "istgt.conf"
    configuration_path.write_text(
        CONFIGURATION.format(
            directory=directory,
            control_port=control_port,
            portals="\n".join(f"  Portal port{port} 127.0.0.1:{port}" for port in ports),
            target_name=TARGET_NAME,
        )
    )
    command = ["/usr/sbin/istgt", "-D", "-c", configuration_path]
    with (
        open(directory / "istgt.log", "w") as log,
        start_process(*command, stdout=log, stderr=log) as process,
    ):
        wait_until(
            lambda: process.poll() is not None or is_listening(control_port),
            "istgt listens",
        )
        assert process.poll() is None, "istgt has exited"
        yield [f"iscsi://127.0.0.1:{port}/{TARGET_NAME}/0" for port in ports]


class Host:
    def __init__(self, directory, urls):
        self.name = directory.name
        self.directory = directory
        self.mount_point = directory / "mnt"
        self.mount_point.mkdir(parents=True)
        self.node = None
        self.environment = os.environ | {
            "LD_PRELOAD": os.environ["ISCSI_PRELOAD_LIBRARY"],
            "ISCSI_HOST_DIRECTORY": str(directory),
        }
        self.write_file("device", "")
        self.write_file("clears_wce", "")
        self.write_file("map/dm/uuid", "mpath-istgt")
        for index, url in enumerate(urls):
            disk = f"map/slaves/iscsi{index}"
            address = f"{index}:0:0:0"
            self.write_file(f"dev/iscsi{index}", url)
            self.write_file(f"{disk}/queue/max_hw_sectors_kb", "256")
            self.write_file(f"{disk}/queue/max_segments", "128")
            self.write_file(f"{address}/queue_depth", "16")
            (directory / disk / "device").symlink_to(directory / address)

    def write_file(self, relative_path, text):
        path = self.directory / relative_path
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)

    def fail_path(self, index):
        self.write_file(f"dev/iscsi{index}.is_down", "")

    def run_command(self, name, *arguments, exit_code=0, prefix=(), checks_host=False):
        """Runs a subcommand on the LUN under the command `prefix`. Returns the completed process.

        The test may lack root, or run on a kernel that the host check refuses.
        """
        if name == "mount" and not checks_host:
            arguments += ("-o", "allow_unsupported_host")
        if name == "probe" and not checks_host:
            arguments += ("--allow-unsupported-host",)
        process = subprocess.run(
            [*prefix, BINARY, name, self.directory / "device", *arguments],
            env=self.environment,
            capture_output=True,
            text=True,
            timeout=TIMEOUT_SECONDS,
            check=False,
        )
        assert process.returncode == exit_code, process
        return process

    def trace_command(self, name, *arguments):
        """Returns the opcode and the timeout in milliseconds of each SCSI command that it sends."""
        log_path = self.directory / "commands"
        log_path.touch()
        self.run_command(name, *arguments)
        lines = log_path.read_text().splitlines()
        log_path.unlink()
        return [tuple(map(int, line.split())) for line in lines]

    def mount_volume(self, prefix=()):
        command = [
            *prefix,
            BINARY,
            "mount",
            self.directory / "device",
            self.mount_point,
            "--foreground",
        ]
        with open(self.directory.with_suffix(".log"), "a") as log:
            self.node = subprocess.Popen(
                [*command, "--node-name", self.name, "-o", "allow_unsupported_host"],
                env=self.environment,
                stdout=log,
                stderr=log,
            )
        wait_until(
            lambda: self.node.poll() is not None or self.mount_point.is_mount(),
            f"{self.name} has mounted",
        )
        assert self.node.poll() is None, f"{self.name} has exited"

    def stop_node(self, signal_number):
        """Returns the exit code of the node, or None if it was not started."""
        if self.node is None:
            return None
        self.node.send_signal(signal_number)
        exit_code = self.node.wait(TIMEOUT_SECONDS)
        subprocess.run(["fusermount3", "-uzq", self.mount_point], check=False)
        self.node = None
        return exit_code
