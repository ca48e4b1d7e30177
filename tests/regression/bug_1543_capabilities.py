"""A capability counts for the files over which Linux grants it, and for no others."""

import os
import pathlib

from acls import CAP_CHOWN, CAP_DAC_READ_SEARCH, set_user_with_capabilities
from client_library import load_library, publish_files
from harness import expect_equal, read_file, register_case, set_user, write_file
from system_calls import libc, raise_on_failure

USER_ID, MAPPED_ID, UNMAPPED_ID = 1001, 1002, 1003
CLONE_NEWUSER = 0x10000000


def create_private_directory(path, owner):
    os.mkdir(path, 0o700)
    write_file(f"{path}/scene", b"data")
    os.chown(path, owner, owner)


def enter_user_namespace():
    raise_on_failure(libc.unshare(CLONE_NEWUSER))


@register_case()
def check_backup_account_reads_but_cannot_write(cluster):
    [node] = cluster.start_nodes("node", lease_seconds=20)
    create_private_directory(f"{node}/private", UNMAPPED_ID)
    client = cluster.start_client()
    client.run_call(set_user_with_capabilities, USER_ID, (), [CAP_DAC_READ_SEARCH])
    expect_equal(
        client.get_outcome(os.listdir, f"{node}/private"), ["scene"], "the listing"
    )
    expect_equal(
        client.get_outcome(read_file, f"{node}/private/scene"), b"data", "the read"
    )
    expect_equal(
        client.get_outcome(os.unlink, f"{node}/private/scene"), "EACCES", "the unlink"
    )


@register_case()
def check_chown_capability_does_not_clear_set_user_id(cluster):
    """That takes CAP_FOWNER, which FUSE does not check."""
    [node] = cluster.start_nodes("node", lease_seconds=20)
    client = cluster.start_client()
    client.run_call(set_user_with_capabilities, USER_ID, (), [CAP_CHOWN])
    for mode, expected in (0o755, "ok"), (0o4755, "EPERM"):
        path = f"{node}/{mode:o}"
        write_file(path, b"data")
        os.chmod(path, mode)
        expect_equal(
            client.get_outcome(os.chown, path, USER_ID, -1), expected, f"mode {mode:o}"
        )


@register_case()
def check_user_namespace_limits_capabilities(cluster):
    """The kernel does not check the paths of a publisher, so only the node decides."""
    [node] = cluster.start_nodes("node", lease_seconds=20)
    os.chmod(node, 0o777)
    for owner in MAPPED_ID, UNMAPPED_ID:
        create_private_directory(f"{node}/{owner}", owner)
    client = cluster.start_client()
    client.run_call(load_library, cluster.binary)
    client.run_call(create_private_directory, f"{node}/own", USER_ID)
    client.run_call(set_user, USER_ID)
    client.run_call(enter_user_namespace)
    for name in "uid_map", "gid_map":
        pathlib.Path(f"/proc/{client.process_id}/{name}").write_text(f"0 {USER_ID} 2")
    files = {f"{owner}/new": b"data" for owner in ("own", MAPPED_ID, UNMAPPED_ID)}
    expect_equal(
        client.run_call(publish_files, node, files),
        ["ok", "ok", "EACCES"],
        "the outcomes",
    )
