"""An old io_uring read of another file must not fail a plain write after read and lseek.

The control omits that read.
"""

import os
import struct

from harness import expect_equal, get_outcome, register_case, write_file
from system_calls import get_address, run_io_uring_entry

IORING_OP_READV, IORING_OP_READ = 1, 22


@register_case("read", "readv", wrong_result=r"three attempts to write: \['ESPIPE', 'ESPIPE', ")
def check_update_of_second_record(cluster, variant):
    [node] = cluster.start_nodes("node", lease_seconds=20)
    write_file(f"{node}/file", b"AAABBBCCC")
    local_descriptor = os.memfd_create("local")
    buffer = bytearray(4096)
    opcode, length = (IORING_OP_READ, 4096) if variant == "read" else (IORING_OP_READV, 1)
    if not cluster.is_control:
        entry = struct.pack("=B3xiqQI", opcode, local_descriptor, -1, get_address(buffer), length)
        run_io_uring_entry(entry, keeps_ring=True)
    descriptor = os.dup2(os.open(f"{node}/file", os.O_RDWR | os.O_DIRECT), local_descriptor)

    assert [os.read(descriptor, 3), os.read(descriptor, 3)] == [b"AAA", b"BBB"]
    os.lseek(descriptor, 3, os.SEEK_SET)

    outcomes = [get_outcome(os.write, descriptor, b"xxx") for _ in range(3)]
    expect_equal(outcomes, [3, 3, 3], "three attempts to write")
