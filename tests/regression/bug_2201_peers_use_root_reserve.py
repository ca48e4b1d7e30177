"""Users on two nodes write between two heartbeats, and must leave root's reserve."""

import os

from harness import expect_true, get_outcome, register_case, set_user, write_file

USER_ID = 1234


def write_as_user(path):
    set_user(USER_ID)
    get_outcome(write_file, path, bytes(15 << 20))


def get_free_bytes(root):
    status = os.statvfs(root)
    return status.f_bfree * status.f_frsize


@register_case()
def check_reserve_is_only_for_root(cluster):
    # The reserve has 26 MB, and a heartbeat interval is 3 s.
    (root,) = cluster.start_nodes("filler", size="1300M", lease_seconds=60)
    os.chmod(root, 0o777)
    with open(f"{root}/filler", "wb", buffering=0) as file:
        file.writelines([bytes(1 << 20)] * ((get_free_bytes(root) - 50_000_000) >> 20))
    cluster.stop_node("filler")
    mounts = [cluster.mount_node(name) for name in ("first", "second")]
    for index, mount in enumerate(mounts[: 1 if cluster.is_control else 2]):
        cluster.start_client().run_call(write_as_user, f"{mount}/{index}")
    cluster.stop_node("second")
    free_bytes = get_free_bytes(mounts[0])
    expect_true(free_bytes > 25_000_000, f"{free_bytes} bytes of root's reserve are left")
