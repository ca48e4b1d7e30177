"""A stopping node abandoned its writes after two lease periods of an outage."""

import os
import signal

from harness import expect_equal, read_file, register_case, write_file
from system_calls import MIB, Mapping


@register_case("umount", "sigterm")
def check_stop_waits_for_device(cluster, variant):
    writer, peer = cluster.start_nodes("writer", "peer", lease_seconds=10)
    # The stores before SIGTERM exceed the node's buffers, so their writeback needs the device too.
    size = 65536 if variant == "umount" else 64 * MIB
    write_file(f"{writer}/file", b"o" * size)
    descriptor = os.open(f"{writer}/file", os.O_RDWR)
    mapping = Mapping(descriptor, size)
    os.close(descriptor)
    mapping.store_bytes(0, b"n" * size)
    os.kill(cluster.server_process_id, signal.SIGSTOP)
    resume_script = f"sleep {5.5 * cluster.lease_seconds}; kill -CONT {cluster.server_process_id}"
    cluster.start_process("sh", "-c", resume_script)
    if variant == "umount":
        mapping.unmap_pages()
        cluster.run_command("umount", "--no-canonicalize", writer).check_returncode()
    else:
        cluster.signal_node("writer", signal.SIGTERM)
    exit_code = cluster.wait_for_exit(cluster.node_process_ids["writer"])
    expect_equal(read_file(f"{peer}/file").count(b"n"), size, "the number of stored bytes")
    expect_equal(exit_code, 0, "the node's exit code")
