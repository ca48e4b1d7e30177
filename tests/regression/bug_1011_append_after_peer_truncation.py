"""An append must overwrite nothing, although its offset is from a size that existed only briefly."""

import os
import signal

from harness import expect_equal, read_file, register_case, write_file
from system_calls import RWF_APPEND
from transfer_calls import map_first_page, start_node_and_peer, transfer_synchronously


@register_case("traceable_caller", "untraceable_caller")
def check_append_beside_regrowth(cluster, variant):
    node, peer = start_node_and_peer(cluster, variant)
    source_node = cluster.mount_node("source")
    write_file(f"{peer}/source", b"A")
    client = cluster.start_client()
    address = client.run_call(map_first_page, f"{source_node}/source")
    open_flags, flags = (
        (os.O_APPEND, 0) if variant == "untraceable_caller" else (0, RWF_APPEND)
    )
    descriptor = client.run_call(
        os.open, f"{node}/file", os.O_RDWR | os.O_CREAT | open_flags
    )
    # Twice, because the node inspects every write that repeats the previous offset.
    for _ in range(2):
        client.run_call(os.write, descriptor, b"old")
    os.truncate(f"{peer}/file", 0)
    assert client.run_call(os.lseek, descriptor, 0, os.SEEK_END) == 0
    # The page fault in the buffer delays the request after the kernel has chosen its offset.
    cluster.signal_node("source", signal.SIGSTOP)
    client.start_call(transfer_synchronously, True, descriptor, address, 1, -1, flags)
    assert client.receive_outcome(0.5) == "BLOCKED"
    write_file(f"{peer}/file", b"BBBB", "ab")
    cluster.signal_node("source", signal.SIGCONT)
    expect_equal(client.receive_outcome(), 1, "the append")
    expect_equal(read_file(f"{peer}/file"), b"BBBBA", "the contents")
