"""A write by a supplementary member of the file's group keeps its set-group-ID bit."""

import os
import stat

from harness import expect_equal, register_case, write_file

USER_ID = 1000
GROUP_ID = 2000


def append_as_group_member(directory):
    os.chdir(directory)
    os.setgroups([GROUP_ID])
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    write_file("file", b"new", "ab")


@register_case()
def check_bit_survives_write(cluster):
    [node] = cluster.start_nodes("node", lease_seconds=20)
    path = f"{node}/file"
    write_file(path, b"data")
    os.chown(path, USER_ID, GROUP_ID)
    os.chmod(path, 0o2666)
    cluster.start_client().run_call(append_as_group_member, node)
    expect_equal(oct(stat.S_IMODE(os.stat(path).st_mode)), oct(0o2666), "the mode")
