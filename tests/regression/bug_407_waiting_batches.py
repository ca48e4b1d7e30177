"""More asynchronous writes wait for batch memory than the mount has background requests."""

import ctypes
import fcntl
import os
import struct

from harness import BackgroundCall, expect_equal, register_case, set_user
from system_calls import invoke_optional_syscall, invoke_syscall

# From src/base/publish_protocol.h.
OPEN_CHANNEL_COMMAND = 0xDB70
BATCH_HEADER = ctypes.create_string_buffer(struct.pack("2I", 64 << 20, 1), 8)
WRITE_COUNT = 4200


def open_channel(directory):
    descriptor = os.open(directory, os.O_TMPFILE | os.O_WRONLY | os.O_DIRECT)
    # A write that extends a file is synchronous.
    os.ftruncate(descriptor, 4096)
    fcntl.ioctl(descriptor, OPEN_CHANNEL_COMMAND)
    return descriptor


def start_batches(directory):
    set_user(1001)
    for _ in range(4):
        os.write(open_channel(directory), BATCH_HEADER)
    fields = (1, open_channel(directory), ctypes.addressof(BATCH_HEADER), len(BATCH_HEADER), 0)
    request = ctypes.create_string_buffer(struct.pack("16xH2xIQQq16x", *fields))
    requests = (ctypes.c_void_p * WRITE_COUNT)(*[ctypes.addressof(request)] * WRITE_COUNT)
    context = ctypes.c_ulong()
    invoke_optional_syscall("io_setup", WRITE_COUNT, ctypes.byref(context))
    return invoke_syscall("io_submit", context, WRITE_COUNT, requests)


@register_case()
def check_other_users_close_releases_lock(cluster):
    mount, peer = cluster.start_nodes("node", "peer", lease_seconds=60)
    os.chmod(mount, 0o1777)
    client = cluster.start_client()
    with open(f"{mount}/lock", "w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        client.start_call(start_batches, mount)
        # io_submit blocks once the background requests are used up.
        assert client.receive_outcome(timeout=10) in (WRITE_COUNT, "BLOCKED")
    call = BackgroundCall(fcntl.flock, os.open(f"{peer}/lock", os.O_RDONLY), fcntl.LOCK_EX)
    expect_equal(call.receive_outcome(timeout=30), "ok", "the peer's flock")
