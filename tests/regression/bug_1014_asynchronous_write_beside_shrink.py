"""The kernel does not raise its size for an asynchronous write that started within the file."""

import os
import signal

from harness import expect_equal, register_case, write_file
from system_calls import PAGE_SIZE, submit_aio
from transfer_calls import map_first_page


@register_case()
def check_size_after_write(cluster):
    node, peer, source_node = cluster.start_nodes(
        "node", "peer", "source", lease_seconds=20
    )
    write_file(f"{peer}/source", b"AAA")
    write_file(f"{peer}/file", b"old data")
    client = cluster.start_client()
    address = client.run_call(map_first_page, f"{source_node}/source")
    writer = client.run_call(os.open, f"{node}/file", os.O_WRONLY | os.O_DIRECT)
    reader = os.open(f"{node}/file", os.O_RDONLY)
    # The page fault in the buffer delays the request after the kernel has compared the sizes.
    cluster.signal_node("source", signal.SIGSTOP)
    client.start_call(submit_aio, True, writer, address, 3, 0)
    assert client.receive_outcome(0.5) == "BLOCKED"
    os.truncate(f"{peer}/file", 0)
    cluster.signal_node("source", signal.SIGCONT)
    expect_equal(client.receive_outcome(), 3, "the write")
    sink = os.open(os.devnull, os.O_WRONLY)
    expect_equal(
        os.sendfile(sink, reader, 0, PAGE_SIZE), 3, "the size that sendfile copies"
    )
