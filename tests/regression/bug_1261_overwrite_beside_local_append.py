"""On one node, an overwrite must succeed at its offset beside an appender and a reader."""

import os
import sys
import time

from harness import expect_equal, get_outcome, read_file, register_case, write_file
from system_calls import RWF_NOAPPEND
from transfer_calls import NO_PTRACE_PREFIX

DURATION_SECONDS = 3
APPENDER = """
import os, sys, time
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)
deadline = time.monotonic() + float(sys.argv[2])
while time.monotonic() < deadline:
    os.write(descriptor, b"a" * 64)
    time.sleep(0.0002)
"""


def repeat_call(call_name, path):
    descriptor = os.open(path, os.O_RDONLY)
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        if call_name == "pread":
            os.pread(descriptor, 64, 0)
        else:
            os.close(os.open(path, os.O_RDONLY))


@register_case("pread", "open")
def check_untraceable_overwrite(cluster, variant):
    cluster.create_volume(lease_seconds=20)
    node = cluster.mount_node("node", "allow_unsupported_host", NO_PTRACE_PREFIX)
    path = f"{node}/file"
    write_file(path, b"h" * 64)
    reader = cluster.start_client()
    descriptor = os.open(path, os.O_RDWR | os.O_APPEND)
    os.pwrite(descriptor, b"a", 64)
    cluster.start_process(sys.executable, "-c", APPENDER, path, DURATION_SECONDS)
    reader.start_call(repeat_call, variant, path)
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        get_outcome(os.pwritev, descriptor, [b"X"], 5, RWF_NOAPPEND)
        time.sleep(0.0002)
    reader.receive_outcome()
    expect_equal(read_file(path)[64:].count(b"X"), 0, "the number of misplaced writes")
