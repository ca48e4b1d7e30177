"""An AIO write must not take RWF_APPEND from its submitter's next system call."""

import os

from harness import expect_equal, read_file, register_case, write_file
from system_calls import submit_aio
from transfer_calls import write_data


@register_case("other_file", "same_file")
def check_write_keeps_offset(cluster, variant):
    node, peer = cluster.start_nodes(
        "node", "peer", lease_seconds=20, server_arguments=("--latency", "2ms")
    )
    log = os.open(f"{node}/log", os.O_WRONLY | os.O_CREAT | os.O_DSYNC)
    for index in range(10):
        write_file(f"{node}/{index}", b"....")
        descriptor = os.open(f"{node}/{index}", os.O_RDWR | os.O_DIRECT)
        target = descriptor if variant == "same_file" else log

        def append_record(_event_descriptor, target=target):
            os.pwritev(target, [b"BB"], 0, os.RWF_APPEND)

        assert write_data(submit_aio, descriptor, b"AA", 0, on_submission=append_record) == 2
        os.close(descriptor)
        expected = b"AA..BB" if variant == "same_file" else b"AA.."
        expect_equal(read_file(f"{peer}/{index}"), expected, f"the contents of file {index}")
