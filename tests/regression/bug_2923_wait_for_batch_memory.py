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


def publish_file(binary, directory, size, user_id=0):
    load_library(binary)
    set_user(user_id)
    with diskbound.Publisher(directory) as publisher:
        publisher.publish_file(str(os.getpid()), bytes(size))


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
    """Takes 200 of root's 256 MiB, in batches whose writes stall."""
    cluster.inject_fault("--kind", "write", "--stall")
    for client in [cluster.start_client() for _ in range(4)]:
        client.start_call(publish_file, cluster.binary, mount, 50 * MIB)
        wait_until(lambda client=client: is_committing(client), "the batch has its memory")


def start_large_batch(cluster, mount):
    client = cluster.start_client()
    client.start_call(publish_file, cluster.binary, mount, 64 * MIB, int(cluster.is_control))
    return client


def start_node(cluster, lease_seconds):
    [mount] = cluster.start_nodes("node", lease_seconds=lease_seconds, size="8G")
    os.chmod(mount, 0o777)
    return mount


@register_case(wrong_result=r"the batch after the outage: 'ETIMEDOUT'")
def check_batch_waits_for_lun(cluster):
    mount = start_node(cluster, LEASE_SECONDS)
    start_batches(cluster, mount)
    client = start_large_batch(cluster, mount)
    wait_until(lambda: is_waiting(client) or client.channel.poll(), "the batch waits")
    time.sleep(1.5 * LEASE_SECONDS)
    cluster.clear_faults()
    expect_equal(client.receive_outcome(), "ok", "the batch after the outage")


@register_case(wrong_result=r"the killed publisher after 8 s: 'BLOCKED'")
def check_fatal_signal_ends_wait(cluster):
    mount = start_node(cluster, 20)
    start_batches(cluster, mount)
    client = start_large_batch(cluster, mount)
    wait_until(lambda: is_waiting(client), "the batch waits")
    client.send_signal(signal.SIGKILL)
    expect_equal(client.receive_outcome(8), "SIGKILL", "the killed publisher after 8 s")
