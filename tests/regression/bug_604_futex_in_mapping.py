"""A futex in a mapping wakes only the waiters of its own kernel inode."""

import ctypes
import os
import time

from harness import expect_equal, register_case, write_file
from system_calls import PAGE_SIZE, Mapping, libc, raise_on_failure


def call_semaphore_function(name, mapping, *arguments):
    raise_on_failure(getattr(libc, name)(ctypes.c_void_p(mapping.address), *arguments))


@register_case(wrong_result="sem_wait: 'BLOCKED',")
def check_semaphore_wakes_peer(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    write_file(f"{node}/semaphore", bytes(PAGE_SIZE))
    mapping = Mapping(os.open(f"{node}/semaphore", os.O_RDWR))
    call_semaphore_function("sem_init", mapping, 1, 0)
    waiter = cluster.start_client()
    descriptor = waiter.run_call(os.open, f"{peer}/semaphore", os.O_RDWR)
    waiter.start_call(call_semaphore_function, "sem_wait", waiter.run_call(Mapping, descriptor))
    time.sleep(2)
    call_semaphore_function("sem_post", mapping)
    expect_equal(waiter.receive_outcome(5), "ok", "sem_wait")
