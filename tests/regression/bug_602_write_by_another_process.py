"""An open removes a mapped page that process_vm_writev has pinned. The control omits the open."""

import ctypes
import os

from harness import expect_equal, read_file, register_case, wait_until, write_file
from system_calls import PAGE_SIZE, Mapping, libc, raise_on_failure


def write_to_process(process_id, source, target):
    local, remote = ((ctypes.c_size_t * 2)(side.address, PAGE_SIZE) for side in (source, target))
    return raise_on_failure(libc.process_vm_writev(process_id, local, 1, remote, 1, 0))


def is_in_page_fault(process_id):
    stack = read_file(f"/proc/{process_id}/stack")
    return b"process_vm_" in stack and b"fault" in stack


def is_page_cached(mapping):
    status = ctypes.c_ubyte()
    raise_on_failure(libc.mincore(ctypes.c_void_p(mapping.address), PAGE_SIZE, ctypes.byref(status)))
    return bool(status.value & 1)


@register_case(wrong_result="the stored byte count: 0,")
def check_process_vm_writev_beside_open(cluster):
    node, other = cluster.start_nodes("node", "other", lease_seconds=120)
    write_file(f"{node}/source", b"x" * PAGE_SIZE)
    write_file(f"{node}/target", bytes(PAGE_SIZE))
    owner, writer = cluster.start_client(), cluster.start_client()
    target = owner.run_call(Mapping, owner.run_call(os.open, f"{node}/target", os.O_RDWR))
    descriptor = writer.run_call(os.open, f"{other}/source", os.O_RDONLY)
    source = writer.run_call(Mapping, descriptor, is_writable=False)
    # The call pins the target's page, and then waits for the source's page.
    cluster.inject_fault("--initiator", "other", "--kind", "read", "--stall")
    writer.start_call(write_to_process, owner.process_id, source, target)
    wait_until(lambda: is_in_page_fault(writer.process_id), "the call waits for its source")
    if not cluster.is_control:
        os.close(os.open(f"{node}/target", os.O_RDONLY))
        wait_until(lambda: not owner.run_call(is_page_cached, target), "the page is dropped")
    cluster.clear_faults()
    assert writer.receive_outcome() == PAGE_SIZE
    owner.run_call(target.sync_pages)
    expect_equal(read_file(f"{node}/target").count(b"x"), PAGE_SIZE, "the stored byte count")
