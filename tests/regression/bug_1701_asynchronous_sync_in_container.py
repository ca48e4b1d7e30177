"""A node in its own PID namespace serves an AIO sync, which a kernel thread sends with pid 0."""

import os

from bug_1641_caller_namespaces import make_container_prefix, start_node_in_container
from harness import expect_equal, read_file, register_case
from system_calls import submit_aio

AIO_OPCODES = {"fsync": 2, "fdatasync": 3}


@register_case(*AIO_OPCODES)
def check_aio_sync(cluster, variant):
    node, peer = start_node_in_container(cluster)
    client = cluster.start_client(make_container_prefix(cluster))
    file = client.run_call(os.open, f"{node}/file", os.O_RDWR)
    directory = client.run_call(os.open, node, os.O_RDONLY)
    client.run_call(os.pwrite, file, b"next", 0)
    for name, descriptor in (("file", file), ("directory", directory)):
        outcome = client.get_outcome(submit_aio, AIO_OPCODES[variant], descriptor, 0, 0, 0)
        expect_equal(outcome, 0, f"the {variant} of the {name}")
    expect_equal(read_file(f"{peer}/file"), b"next", "the contents")
