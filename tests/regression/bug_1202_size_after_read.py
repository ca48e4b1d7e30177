"""Once a read has returned the record of a running append, sendfile must return it too."""

import os

from direct_sendfile import require_direct_sendfile
from harness import BackgroundCall, expect_equal, register_case, wait_until, write_file
from stalled_peers import get_request_list_sector

HEADER = b"header"
RECORD = b"record"


def expect_record_in_sendfile(cluster, reader_name, sender_name):
    names = ["writer", "follower"]
    nodes = dict(zip(names, cluster.start_nodes(*names, lease_seconds=20), strict=True))
    if reader_name != sender_name:
        require_direct_sendfile(cluster)
    paths = {name: f"{node}/log" for name, node in nodes.items()}
    write_file(paths["writer"], HEADER)
    descriptors = {name: os.open(path, os.O_RDONLY) for name, path in paths.items()}
    appender = os.open(paths["writer"], os.O_WRONLY | os.O_APPEND)
    # The first request is the recall that precedes the commit.
    cluster.inject_fault(
        *["--initiator", "writer", "--kind", "caw", "--skip", 1, "--latency", "2s"],
        *["--sectors", get_request_list_sector(cluster, "follower")],
    )
    append = BackgroundCall(os.write, appender, RECORD)
    wait_until(
        lambda: os.pread(descriptors[reader_name], 100, len(HEADER)) == RECORD,
        "the read returns the record",
    )
    size = os.sendfile(os.memfd_create("copy"), descriptors[sender_name], len(HEADER), 100)
    cluster.clear_faults()
    assert append.receive_outcome() == len(RECORD)
    expect_equal(size, len(RECORD), "the result of sendfile")


@register_case("writer", "follower")
def check_sendfile_after_local_read(cluster, variant):
    expect_record_in_sendfile(cluster, reader_name=variant, sender_name=variant)


@register_case("writer", "follower")
def check_sendfile_after_peer_read(cluster, variant):
    reader_name = "follower" if variant == "writer" else "writer"
    expect_record_in_sendfile(cluster, reader_name, sender_name=variant)
