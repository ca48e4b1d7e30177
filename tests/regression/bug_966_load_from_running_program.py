"""A load from a mapping succeeds while a peer executes the file."""

import os
import shutil

from harness import expect_equal, register_case
from system_calls import Mapping


@register_case(wrong_result="the load: 'SIGBUS',")
def check_load_through_read_write_descriptor(cluster):
    root, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    program = shutil.copy(shutil.which("sleep"), peer)
    client = cluster.start_client()
    descriptor = client.run_call(os.open, f"{root}/sleep", os.O_RDWR)
    cluster.start_process(program, 600)
    mapping = client.run_call(Mapping, descriptor, is_writable=False)
    expect_equal(client.get_outcome(mapping.load_bytes, 0, 4), b"\x7fELF", "the load")
