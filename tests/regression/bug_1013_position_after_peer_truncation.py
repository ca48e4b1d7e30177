"""Any writable descriptor can append, and so needs the size that a peer's truncation has left."""

import fcntl
import os

from harness import expect_equal, read_file, register_case


@register_case("rwf_append", "f_setfl")
def check_file_with_pages(cluster, variant):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    descriptor = os.open(f"{node}/file", os.O_RDWR | os.O_CREAT)
    os.write(descriptor, b"0123456789")
    os.sendfile(os.open(os.devnull, os.O_WRONLY), descriptor, 0, 10)
    os.truncate(f"{peer}/file", 2)
    if variant == "f_setfl":
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    os.pwritev(descriptor, [b"A"], -1, os.RWF_APPEND if variant == "rwf_append" else 0)
    expect_equal(os.lseek(descriptor, 0, os.SEEK_CUR), 3, "the position")
    expect_equal(read_file(f"{peer}/file"), b"01A", "the contents")
