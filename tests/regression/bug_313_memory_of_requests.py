"""A node's memory must not grow with the number of asynchronous requests in flight."""

import ctypes
import os
import re
import struct

from harness import expect_true, read_file, register_case, write_file
from system_calls import get_address, invoke_optional_syscall, invoke_syscall

REQUEST_COUNT = 800
REQUEST_SIZE = 1 << 20


def transfer_concurrently(is_write, descriptor):
    """Submits REQUEST_COUNT transfers of one buffer at offset 0, and waits for them."""
    context, buffer = ctypes.c_ulong(0), bytearray(REQUEST_SIZE)
    invoke_optional_syscall("io_setup", REQUEST_COUNT, ctypes.byref(context))
    fields = (int(is_write), descriptor, get_address(buffer), REQUEST_SIZE)
    control_block = ctypes.create_string_buffer(struct.pack("=16xH2xIQQ24x", *fields))
    pointers = (ctypes.c_void_p * REQUEST_COUNT)(*[ctypes.addressof(control_block)] * REQUEST_COUNT)
    assert invoke_syscall("io_submit", context, REQUEST_COUNT, pointers) == REQUEST_COUNT
    events = ctypes.create_string_buffer(32 * REQUEST_COUNT)
    invoke_syscall("io_getevents", context, REQUEST_COUNT, REQUEST_COUNT, events, None)
    assert set(struct.iter_unpack("=16xq8x", events.raw)) == {(REQUEST_SIZE,)}


def expect_bounded_memory(cluster, is_write):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    write_file(f"{peer}/file", bytes(REQUEST_SIZE))
    descriptor = os.open(f"{node}/file", os.O_DIRECT | (os.O_WRONLY if is_write else os.O_RDONLY))
    cluster.inject_fault("--stall", "--duration", "3s")
    transfer_concurrently(is_write, descriptor)
    status = read_file(f"/proc/{cluster.node_process_ids['node']}/status")
    peak_mib = int(re.search(rb"VmHWM:\s*(\d+)", status)[1]) >> 10
    expect_true(peak_mib < 512, f"the node's peak memory is {peak_mib} MiB")


@register_case()
def check_asynchronous_reads(cluster):
    expect_bounded_memory(cluster, is_write=False)


@register_case(wrong_result=r"the node's peak memory is \d+ MiB", is_intermittent=True)
def check_asynchronous_writes(cluster):
    expect_bounded_memory(cluster, is_write=True)
