"""A denied stat must not detach the mounts below that name. Linux 6.12 and older showed the bug."""

import os

from harness import expect_equal, register_case, set_user, write_file
from system_calls import libc, raise_on_failure


@register_case()
def check_mount_survives(cluster):
    [node] = cluster.start_nodes("node", lease_seconds=20)
    path = f"{node}/private/scratch"
    os.makedirs(path)
    os.chmod(f"{node}/private", 0o700)
    raise_on_failure(libc.mount(b"none", os.fsencode(path), b"tmpfs", 0, None))
    write_file(f"{path}/file", b"")
    client = cluster.start_client()
    client.run_call(set_user, 1000)
    expect_equal(client.get_outcome(os.stat, path), "EACCES", "stat by another user")
    expect_equal(os.listdir(path), ["file"], "the entries of the nested mount")
