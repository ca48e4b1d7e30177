"""A batch that waits for its user's batch memory times out in an outage, and ignores SIGKILL.

The control runs that batch as another user, who has memory of its own.
"""

import os
import signal
import time

from client_library import diskbound, load_library
from harness import expect_equal, read_file, register_case, set_user, wait_until

LEASE_SECONDS = 4
MIB = 1 << 20
# As in /proc/PID/syscall: kCommitCommand, and pwritev on x86-64 and on AArch64.
COMMIT_COMMAND = b" 0x8800db71 "
PWRITEV_NUMBERS = (b"296 ", b"70 ")
# Of a client's process.
publishers = []


def open_publisher(binary, directory, user_id):
    load_library(binary)
    set_user(user_id)
    publishers.append(diskbound.Publisher(directory))


def publish_file(size):
    publishers[0].publish_file(str(os.getpid()), bytes(size))


def start_publisher(cluster, mount, user_id=0):
    """Precedes the stall, since opening a file writes its key."""
    client = cluster.start_client()
    client.run_call(open_publisher, cluster.binary, mount, user_id)
    return client


def read_call(client):
    return read_file(f"/proc/{client.process_id}/syscall")


def is_committing(client):
    return COMMIT_COMMAND in read_call(client)


def is_waiting(client):
    """Returns whether the client stays in one ioctl or pwritev for half a second."""
    call = read_call(client)
    time.sleep(0.5)
    return call == read_call(client) and (
        COMMIT_COMMAND in call or call.startswith(PWRITEV_NUMBERS)
    )


def start_batches(cluster, mount):
    """Takes 200 of root's 256 MiB, in batches whose writes stall. Returns a further batch's client."""
    large_client = start_publisher(cluster, mount, int(cluster.is_control))
    clients = [start_publisher(cluster, mount) for _ in range(4)]
    cluster.inject_fault("--kind", "write", "--stall")
    for client in clients:
        client.start_call(publish_file, 50 * MIB)
        wait_until(lambda client=client: is_committing(client), "the batch has its memory")
    large_client.start_call(publish_file, 64 * MIB)
    return large_client


def start_node(cluster, lease_seconds):
    [mount] = cluster.start_nodes("node", lease_seconds=lease_seconds, size="8G")
    os.chmod(mount, 0o777)
    return mount


@register_case()
def check_batch_waits_for_lun(cluster):
    mount = start_node(cluster, LEASE_SECONDS)
    client = start_batches(cluster, mount)
    wait_until(lambda: is_waiting(client) or client.channel.poll(), "the batch waits")
    time.sleep(1.5 * LEASE_SECONDS)
    cluster.clear_faults()
    expect_equal(client.receive_outcome(), "ok", "the batch after the outage")


@register_case()
def check_fatal_signal_ends_wait(cluster):
    mount = start_node(cluster, 20)
    client = start_batches(cluster, mount)
    wait_until(lambda: is_waiting(client), "the batch waits")
    client.send_signal(signal.SIGKILL)
    expect_equal(client.receive_outcome(8), "SIGKILL", "the killed publisher after 8 s")


@register_case()
def check_small_batch_waits_behind_large_one(cluster):
    """The small batch would fit, and such batches could keep the large one waiting for ever."""
    mount = start_node(cluster, 20)
    small_client = start_publisher(cluster, mount)
    large_client = start_batches(cluster, mount)
    wait_until(lambda: is_waiting(large_client), "the large batch waits")
    small_client.start_call(publish_file, 20 * MIB)
    wait_until(lambda: is_waiting(small_client), "the small batch waits")
    has_memory = is_committing(small_client)
    cluster.clear_faults()
    outcomes = [client.receive_outcome() for client in (large_client, small_client)]
    expect_equal((has_memory, outcomes), (False, ["ok", "ok"]), "the results")
