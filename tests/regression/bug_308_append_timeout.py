"""An append that times out without an effect must give a retryable error."""

import os

from harness import expect_equal, get_outcome, read_file, register_case, write_file
from stalled_peers import stall_writer


@register_case()
def check_append_beside_stalled_writer(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=10)
    write_file(f"{peer}/file", b"old")
    appender = os.open(f"{node}/file", os.O_WRONLY | os.O_APPEND)
    stall_writer(cluster, "peer", f"{peer}/file")
    expect_equal(get_outcome(os.write, appender, b"x"), "ETIMEDOUT", "the append")
    cluster.clear_faults()
    os.write(appender, b"x")
    expect_equal(read_file(f"{node}/file"), b"newx", "the contents after the repetition")
