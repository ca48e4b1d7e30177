"""No append may take its position from the size that the watchdog has raised."""

import fcntl
import os
import resource
import signal
import time

from harness import BackgroundCall, expect_equal, register_case, write_file
from transfer_calls import transfer_synchronously, write_data


def append_record(path, descriptor):
    """Returns the file position after the append."""
    if descriptor is None:
        descriptor = os.open(path, os.O_WRONLY)
        write_data(transfer_synchronously, descriptor, b"new", -1, flags=os.RWF_APPEND)
    else:
        # Repeats the call after EINTR.
        os.pwritev(descriptor, [b"new"], -1, os.RWF_APPEND)
    return os.lseek(descriptor, 0, os.SEEK_CUR)


def expect_position_after_pause(cluster, client, *append_call):
    """`append_call` starts during a pause of the node, and returns the file position."""
    time.sleep(1)
    cluster.signal_node("node", signal.SIGSTOP)
    time.sleep(0.8 * cluster.lease_seconds)
    client.start_call(*append_call)
    time.sleep(0.5)
    cluster.signal_node("node", signal.SIGCONT)
    expect_equal(client.receive_outcome(), 6, "the file position")


@register_case("new_descriptor", "old_descriptor")
def check_position_after_pause(cluster, variant):
    (root,) = cluster.start_nodes(
        "node", lease_seconds=10, server_arguments=["--latency", "1ms"]
    )
    write_file(f"{root}/file", b"old")
    client = cluster.start_client()
    client.run_call(os.open, f"{root}/file", os.O_RDONLY)
    descriptor = None
    if variant == "old_descriptor":
        descriptor = client.run_call(os.open, f"{root}/file", os.O_WRONLY)
    expect_position_after_pause(cluster, client, append_record, f"{root}/file", descriptor)


def append_after_delay(path):
    descriptor = os.open(path, os.O_WRONLY)
    # Exceeds the interval at which the watchdog repeats its raise.
    time.sleep(0.3)
    write_data(transfer_synchronously, descriptor, b"new", -1, flags=os.RWF_APPEND)
    return os.lseek(descriptor, 0, os.SEEK_CUR)


@register_case()
def check_open_before_first_heartbeat(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=10)
    write_file(f"{root}/file", b"old")
    client = cluster.start_client()
    client.run_call(os.open, f"{root}/file", os.O_RDONLY)
    cluster.inject_fault("--initiator", "node", "--kind", "caw", "--latency", "100ms")
    expect_position_after_pause(cluster, client, append_after_delay, f"{root}/file")


def expect_append_within_limit(cluster, is_limit_set_before_open):
    (root,) = cluster.start_nodes("node", lease_seconds=10)
    write_file(f"{root}/file", b"old")
    client = cluster.start_client()
    limit_call = (resource.setrlimit, resource.RLIMIT_FSIZE, (1 << 30, 1 << 30))
    if is_limit_set_before_open:
        client.run_call(*limit_call)
    descriptor = client.run_call(os.open, f"{root}/file", os.O_RDWR)
    client.run_call(*limit_call)
    expect_position_after_pause(cluster, client, append_record, f"{root}/file", descriptor)


@register_case()
def check_append_with_file_size_limit(cluster):
    expect_append_within_limit(cluster, is_limit_set_before_open=True)


@register_case()
def check_limit_set_after_open(cluster):
    expect_append_within_limit(cluster, is_limit_set_before_open=False)


def write_record(descriptor):
    """Returns the file position after the write."""
    os.write(descriptor, b"new")
    return os.lseek(descriptor, 0, os.SEEK_CUR)


@register_case(wrong_result="the file position: 72057594037927939,")
def check_append_mode_set_after_open(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=10)
    write_file(f"{root}/file", b"old")
    client = cluster.start_client()
    flags = os.O_RDWR | (os.O_APPEND if cluster.is_control else 0)
    descriptor = client.run_call(os.open, f"{root}/file", flags)
    client.run_call(fcntl.fcntl, descriptor, fcntl.F_SETFL, os.O_APPEND)
    expect_position_after_pause(cluster, client, write_record, descriptor)


def open_in_thread(path):
    return BackgroundCall(os.open, path, os.O_RDWR).receive_outcome()


def append_record_without_signal(path, descriptor):
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    return append_record(path, descriptor)


@register_case(wrong_result="the file position: 'EFBIG',", is_intermittent=True)
def check_limit_set_after_opener_has_ended(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=10)
    path = f"{root}/file"
    write_file(path, b"old")
    client = cluster.start_client()
    descriptor = client.run_call(open_in_thread, path)
    if not cluster.is_control:
        client.run_call(resource.setrlimit, resource.RLIMIT_FSIZE, (1 << 30, 1 << 30))
    expect_position_after_pause(cluster, client, append_record_without_signal, path, descriptor)
