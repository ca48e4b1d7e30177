"""Read leases were the default on physical hosts, and a pause that the clock misses outlasts them."""

import os
import signal
import struct
import time

from harness import expect_equal, register_case, write_file


def build_clock_library(cluster):
    """Returns the environment of a process whose clocks are behind by the file `clock-offset`."""
    source = os.path.join(os.path.dirname(__file__), "offset_clock.c")
    library = f"{cluster.directory}/offset_clock.so"
    cluster.run_command("gcc", "-shared", "-fPIC", "-o", library, source).check_returncode()
    write_file(f"{cluster.directory}/clock-offset", bytes(8))
    return [f"LD_PRELOAD={library}", f"CLOCK_OFFSET_PATH={cluster.directory}/clock-offset"]


@register_case()
def check_missed_pause_on_physical_host(cluster):
    (writer,) = cluster.start_nodes("writer")
    write_file(f"{cluster.directory}/cpuinfo", b"processor\t: 0\nflags\t\t: fpu\n")
    script = f'mount --bind {cluster.directory}/cpuinfo /proc/cpuinfo && exec env "$@"'
    prefix = ["unshare", "--mount", "sh", "-c", script, "sh", *build_clock_library(cluster)]
    mount_point = cluster.mount_node("reader", prefix=prefix)
    reader = f"/proc/{cluster.node_process_ids['reader']}/root{mount_point}"

    write_file(f"{writer}/file", b"old")
    client = cluster.start_client()
    descriptor = client.run_call(os.open, f"{reader}/file", os.O_RDONLY)
    # A contents key is taken only for a file that has been unchanged for half a lease period.
    for _ in range(100):
        client.run_call(os.pread, descriptor, 3, 0)
        time.sleep(cluster.lease_seconds / 100)
    cluster.inject_fault("--initiator", "reader", "--latency", "50ms")
    cluster.signal_node("reader", signal.SIGSTOP, includes_children=True)
    start_time = time.monotonic_ns()
    cluster.wait_for_takeover("reader")
    write_file(f"{writer}/file", b"new", "r+b")
    client.start_call(os.pread, descriptor, 3, 0)
    time.sleep(0.1)
    offset = struct.pack("=q", time.monotonic_ns() - start_time)
    write_file(f"{cluster.directory}/clock-offset", offset, "r+b")
    cluster.signal_node("reader", signal.SIGCONT, includes_children=True)
    expect_equal(client.receive_outcome(), b"new", "the result of pread")
