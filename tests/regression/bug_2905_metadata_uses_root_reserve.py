"""Another user's changes of attributes take blocks of root's reserve."""

import os

from harness import expect_true, get_outcome, register_case, set_user
from snapshot_commands import run_diskbound

USER_ID = 1234
FILE_COUNT = 1000


def change_files(directory, variant):
    set_user(USER_ID)
    for entry in os.scandir(directory):
        if variant == "setxattr":
            outcome = get_outcome(os.setxattr, entry, "user.checksum", b"value")
        elif variant == "chmod":
            outcome = get_outcome(os.chmod, entry, 0o600)
        else:
            outcome = get_outcome(os.mkdir, f"{entry.path}.directory")
        if outcome != "ok":
            break


def get_free_bytes(root):
    status = os.statvfs(root)
    return status.f_bfree * status.f_frsize


@register_case("setxattr", "chmod")
def check_reserve_is_only_for_root(cluster, variant):
    (root,) = cluster.start_nodes("node", size="1300M", lease_seconds=20)
    os.mkdir(f"{root}/p")
    os.chown(f"{root}/p", USER_ID, USER_ID)
    for index in range(FILE_COUNT):
        os.mknod(f"{root}/p/{index}")
        os.chown(f"{root}/p/{index}", USER_ID, USER_ID)
    if variant == "chmod":
        run_diskbound(cluster, "project", "create", f"{root}/p")
        run_diskbound(cluster, "snapshot", "create", f"{root}/p@first")
    # The reserve is 2% of the volume, or over 20 MB.
    with open(f"{root}/filler", "wb", buffering=0) as file:
        write_count = (get_free_bytes(root) - 15_000_000) >> 20
        file.writelines([bytes(1 << 20)] * write_count)
    free_bytes = get_free_bytes(root)
    client = cluster.start_client()
    client.run_call(change_files, f"{root}/p", "mkdir" if cluster.is_control else variant)
    used_bytes = free_bytes - get_free_bytes(root)
    expect_true(used_bytes < 1_000_000, f"the user has taken {used_bytes} bytes of root's reserve")
