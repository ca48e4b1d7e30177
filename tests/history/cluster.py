"""A local cluster, controlled through the diskbound command. DISKBOUND_BINARY selects the binary."""

import concurrent.futures
import contextlib
import json
import os
import pathlib
import shutil
import subprocess
import tempfile
import time

SOURCE_DIRECTORY = pathlib.Path(__file__).resolve().parent
BINARY = os.environ.get(
    "DISKBOUND_BINARY", str(SOURCE_DIRECTORY.parents[1] / "build/diskbound")
)
TIMEOUT_SECONDS = 120
# docs/internals/format.md: the slot table, with the default of 256 slots.
FIRST_SLOT_SECTOR = 256
SECTORS_AFTER_SLOT_TABLE = f"{FIRST_SLOT_SECTOR + 256}-{1 << 60}"


def run_diskbound(*arguments, exit_code=0):
    command = [BINARY, *map(str, arguments)]
    process = subprocess.run(
        command, capture_output=True, text=True, check=False, timeout=600
    )
    if process.returncode != exit_code:
        output = process.stdout + process.stderr
        raise AssertionError(
            f"{command} exited with {process.returncode}: {output[-4000:]}"
        )
    return process.stdout


def run_test_program(name, *arguments):
    program = pathlib.Path(BINARY).parent / "tests/history" / name
    return subprocess.check_output([program, *map(str, arguments)], text=True)


def wait_until(predicate, description):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not predicate():
        if time.monotonic() > deadline:
            raise AssertionError(
                f"timeout after {TIMEOUT_SECONDS} s waiting until {description}"
            )
        time.sleep(0.02)


def get_node_name(node_index):
    return f"node-{node_index}"


class Cluster:
    """A member is a node index, or None for the disk server."""

    def __init__(self, directory, node_count, lease_period):
        self.directory = directory
        self.lease_period = lease_period
        self.mount_points = [
            directory / "mnt" / str(index) for index in range(node_count)
        ]
        self.device = (directory / "device").read_text().strip()

    def control_member(self, action, member):
        target = ["--disk-server"] if member is None else ["--node", member]
        run_diskbound("cluster", action, "--directory", self.directory, *target)

    def is_running(self, member):
        name = "disk-server" if member is None else get_node_name(member)
        try:
            process_id = int((self.directory / "run" / f"{name}.pid").read_text())
            status = pathlib.Path(f"/proc/{process_id}/stat").read_text()
        except (FileNotFoundError, ProcessLookupError):
            return False
        return status.rpartition(")")[2].split()[0] != "Z"

    def run_fault_command(self, node_index, *arguments):
        """Applies to every node if `node_index` is None."""
        initiator = (
            [] if node_index is None else ["--initiator", get_node_name(node_index)]
        )
        return json.loads(
            run_diskbound("fault", self.device, "--json", *initiator, *arguments)
        )

    def end_faults(self):
        self.run_fault_command(None, "--clear")
        self.run_fault_command(None, "--release")

    def evict_node(self, node_index):
        run_diskbound("evict", self.device, get_node_name(node_index))

    def list_held_commands(self):
        return self.run_fault_command(None)["held"]

    def list_slots(self):
        """Returns the slots that are not free."""
        return json.loads(run_diskbound("status", self.device, "--json"))["nodes"]

    def find_slot(self, node_index):
        """Returns the slot of the node's latest incarnation, or None if that slot is free."""
        slots = [
            slot
            for slot in self.list_slots()
            if slot["name"] == get_node_name(node_index)
        ]
        return max(slots, key=lambda slot: slot["incarnation"], default=None)

    def find_slot_sector(self, node_index):
        return FIRST_SLOT_SECTOR + self.find_slot(node_index)["slot"]

    def read_key_table_layout(self):
        """Returns the key table's first sector, its end and the slot count."""
        return map(int, run_test_program("print_key_table", self.device).split())

    def list_key_sectors(self, node_index):
        first_sector, end_sector, slot_count = self.read_key_table_layout()
        return range(
            first_sector + self.find_slot(node_index)["slot"], end_sector, slot_count
        )

    def select_data_writes(self):
        """Returns the options of a fault for all plain writes except those of key lists."""
        _, end_sector, _ = self.read_key_table_layout()
        return ["--kind", "write", "--sectors", f"{end_sector}-{1 << 60}"]

    def wait_for_recovery(self, node_index):
        def is_recovered():
            slot = self.find_slot(node_index)
            return slot is None or slot["state"] == "quarantined"

        wait_until(is_recovered, f"node {node_index} has been taken over")

    def stop_nodes(self):
        run_diskbound(
            "cluster",
            "down",
            "--directory",
            self.directory,
            "--keep-disk-server",
            "--strict",
        )

    def check_volume(self):
        """Returns the report of fsck, which must find no problem."""
        return json.loads(run_diskbound("fsck", self.device, "--json", "--verify-data"))


@contextlib.contextmanager
def start_cluster(node_count, lease_period, *arguments):
    """After a failure, keeps the directory without the LUN, and prints the ends of the logs."""
    directory = pathlib.Path(tempfile.mkdtemp(prefix="diskbound-history-"))
    # The fdatasync calls of parallel tests on the host's disk would add up to 100 ms to each write.
    lun_directory = tempfile.mkdtemp(prefix="diskbound-lun-", dir="/dev/shm")
    (directory / "data").symlink_to(lun_directory)
    try:
        try:
            run_diskbound(
                *["cluster", "up", "--directory", directory, "--nodes", node_count],
                *["--lease-period", f"{lease_period}s"],
                *[str(argument).format(directory=directory) for argument in arguments],
            )
            yield Cluster(directory, node_count, lease_period)
        finally:
            subprocess.run(
                [BINARY, "cluster", "down", "--directory", directory], check=False
            )
    except BaseException:
        for log_path in sorted(directory.glob("log/*.log")):
            lines = log_path.read_text(errors="replace").splitlines()
            print(f"== {log_path}", *lines[-8:], sep="\n", flush=True)
        raise
    finally:
        shutil.rmtree(lun_directory)
    shutil.rmtree(directory)


@contextlib.contextmanager
def start_process(*command, **options):
    """Kills the process at the end of the block if it is still running."""
    with subprocess.Popen(list(map(str, command)), text=True, **options) as process:
        try:
            yield process
        finally:
            process.kill()


@contextlib.contextmanager
def start_file_holder():
    """Yields a function that makes a call in another process, which then holds the descriptors.

    A child of this process would close inherited descriptors, and closing flushes the file.
    """
    with concurrent.futures.ProcessPoolExecutor(1) as executor:
        yield lambda *call: executor.submit(*call).result(TIMEOUT_SECONDS)
