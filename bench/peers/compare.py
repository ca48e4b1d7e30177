"""Runs the same loads on Diskbound, OCFS2 and GFS2 in qemu guests. See docs/manual/peers.md.

Prints one JSON line per measurement.
"""

import argparse
import json
import os
import secrets
import tempfile
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import iscsi
from filesystems import MOUNT_FUNCTIONS
from guests import KERNEL_ARGUMENTS, Guest, GuestError, Network, map_concurrently
from load import UNLIMITED_COUNT, Load, create_directories

DISK_SIZE = 8 << 30
THREAD_COUNT = 4
DISK_SERVER_ADDRESS = "10.77.0.254"


def start_guests(
    network: Network, node_count: int, qemu_arguments: Sequence[str] = ()
) -> list[Guest]:
    guests = [network.start_guest(f"node{index}", qemu_arguments) for index in range(node_count)]
    map_concurrently(Guest.configure_network, guests)
    return guests


def start_guests_with_lio(network: Network, node_count: int) -> tuple[list[Guest], str]:
    target_guest = network.start_guest("target", ["-smp", "2", "-m", "6144"])
    guests = start_guests(network, node_count)
    target_guest.configure_network()
    target = iscsi.LioTarget(target_guest)
    lun = target.add_user_space_lun(DISK_SIZE)
    for guest in guests:
        target.admit_initiator(guest)

    def connect_guest(guest: Guest) -> str:
        iscsi.start_initiator(guest, detects_path_loss=False)
        iscsi.log_in(guest, target_guest.get_address())
        return iscsi.find_disks(guest, lun, 1)[0]

    [device] = set(map_concurrently(connect_guest, guests))
    return guests, device


def start_guests_with_virtio(network: Network, node_count: int) -> tuple[list[Guest], str]:
    disk = Path(
        network.enter_context(
            tempfile.TemporaryDirectory(prefix="diskbound-peers-", dir="/dev/shm")
        ),
        "disk",
    )
    disk.touch()
    os.truncate(disk, DISK_SIZE)
    guests = start_guests(
        network,
        node_count,
        [
            "-blockdev",
            f"driver=file,node-name=disk,filename={disk},locking=off",
            "-device",
            "virtio-blk-pci,drive=disk,share-rw=on,write-cache=off",
        ],
    )
    map_concurrently(lambda guest: guest.run_command("modprobe virtio_blk"), guests)
    return guests, "/dev/vda"


def start_guests_with_disk_server(
    network: Network, node_count: int, binary: Path
) -> tuple[list[Guest], str]:
    address = f"{DISK_SERVER_ADDRESS}:7000"
    network.run_command(f"ip address add {DISK_SERVER_ADDRESS}/24 dev bridge0")
    # A bridge otherwise takes the address of its lowest port, which changes as guests join.
    network.run_command("ip link set bridge0 address 52:54:00:00:00:fe")
    token = f"DISKBOUND_TOKEN={secrets.token_hex()}"
    server_options = ["--listen", address, "--size", str(DISK_SIZE), "--memory"]
    network.start_process(["env", token, str(binary), "disk-server", *server_options])
    # The kernel passes an argument that it does not know to process 1 as an environment variable.
    return start_guests(
        network, node_count, ["-append", f"{KERNEL_ARGUMENTS} {token}"]
    ), f"tcp://{address}"


def read_counters(guests: Sequence[Guest]) -> Counter[str]:
    """Returns the guests' total CPU ticks, and their SCSI commands if they have a SCSI disk."""
    script = "head -n 1 /proc/stat; cat /sys/block/sda/device/iodone_cnt 2>/dev/null || echo 0"
    counters: Counter[str] = Counter()
    for output in map_concurrently(lambda guest: guest.run_command(script), guests):
        _, *ticks, command_count = output.split()
        counters.update(
            total_ticks=sum(map(int, ticks)),
            idle_ticks=int(ticks[3]) + int(ticks[4]),
            commands=int(command_count, 0),
        )
    return counters


def run_workloads(guests: Sequence[Guest], seconds: float, labels: dict[str, object]) -> None:
    def measure_operation(
        operation: str, directory: str, counts: Sequence[Sequence[int]], owner_offset: int = 0
    ) -> list[list[int]]:
        """Guest i works on the files of guest i + owner_offset, up to that owner's `counts`."""

        def prepare_load(index: int) -> Load:
            owner = (index + owner_offset) % len(guests)
            return Load(guests[index], operation, directory, owner, counts[owner], seconds)

        loads = map_concurrently(prepare_load, range(len(guests)))
        initial_counters = read_counters(guests)
        # A guest that boots on a busy host can miscalibrate its clock, so rates use the host's.
        start_time = time.monotonic()
        results = map_concurrently(Load.run_operations, loads)
        elapsed_s = time.monotonic() - start_time
        counters = read_counters(guests) - initial_counters
        if errors := [error for result in results for error in result.errors]:
            raise GuestError(f"{operation} failed: {errors}")
        latencies_us = sorted(
            value for result in results for thread in result.latencies_us for value in thread
        )
        measurement = {
            "operation": operation,
            "count": len(latencies_us),
            "per_second": round(len(latencies_us) / elapsed_s, 1),
            "host_elapsed_s": round(elapsed_s, 1),
            "guest_elapsed_s": max(result.elapsed_s for result in results),
            "p99_ms": round(latencies_us[len(latencies_us) * 99 // 100] / 1000),
            "guest_idle_percent": 100 * counters["idle_ticks"] // counters["total_ticks"],
            "scsi_commands_per_operation": round(counters["commands"] / len(latencies_us), 1)
            or None,
            "host_load": round(os.getloadavg()[0]),
        }
        print(json.dumps(labels | measurement), flush=True)
        return [result.counts for result in results]

    for directory in ("/mnt/direct", "/mnt/staged"):
        create_directories(guests[0], directory, len(guests))
    unlimited = [[UNLIMITED_COUNT] * THREAD_COUNT] * len(guests)
    tile_counts = measure_operation("publish", "/mnt/direct", unlimited)
    # Opposite neighbours, so that no guest unlinks files that it has just read.
    measure_operation("read", "/mnt/direct", tile_counts, owner_offset=-1)
    measure_operation("publish-staged", "/mnt/staged", unlimited)
    measure_operation("create", "/mnt/direct", [[UNLIMITED_COUNT]] * len(guests))
    # Last, because a filesystem may free the space in the background.
    measure_operation("unlink", "/mnt/direct", tile_counts, owner_offset=1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=Path, default=Path("build"))
    parser.add_argument("--disk", choices=["lio", "memory"], default="lio")
    parser.add_argument(
        "--filesystems", nargs="+", choices=MOUNT_FUNCTIONS, default=list(MOUNT_FUNCTIONS)
    )
    parser.add_argument("--nodes", type=int, choices=range(3, 33), default=16, metavar="3..32")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=10, help="time limit of each workload")
    options = parser.parse_args()
    image_directory = options.build_directory / "guest-image"
    for run in range(options.runs):
        for filesystem in options.filesystems:
            with Network(
                image_directory, image_directory / "logs" / f"{filesystem}-{options.disk}-{run}"
            ) as network:
                if options.disk == "lio":
                    guests, device = start_guests_with_lio(network, options.nodes)
                elif filesystem == "diskbound":
                    guests, device = start_guests_with_disk_server(
                        network, options.nodes, options.build_directory / "diskbound"
                    )
                else:
                    guests, device = start_guests_with_virtio(network, options.nodes)
                MOUNT_FUNCTIONS[filesystem](guests, device)
                labels = {
                    "filesystem": filesystem,
                    "disk": options.disk,
                    "nodes": options.nodes,
                    "run": run,
                }
                run_workloads(guests, options.seconds, labels)


if __name__ == "__main__":
    main()
