"""A restore must report a target or a source that is marked as having lost writes."""

import os
import signal

from harness import expect_equal, expect_true, read_file, register_case, write_file
from restores import expect_restore_succeeds, run_restore


def create_marked_file(cluster):
    """Returns the mount point of a node whose peer has failed while writing /tiles/scene."""
    writer, peer = cluster.start_nodes("writer", "peer")
    os.mkdir(f"{writer}/tiles")
    write_file(f"{writer}/tiles/scene", b"synced")
    client = cluster.start_client()
    descriptor = client.run_call(os.open, f"{writer}/tiles/scene", os.O_WRONLY)
    client.run_call(os.pwrite, descriptor, b" unsynced", 6)
    cluster.pause_until_takeover("writer")
    cluster.stop_node("writer", signal.SIGKILL)
    return peer


@register_case("single_link", "hard_links")
def check_marked_target_is_reported(cluster, variant):
    root = create_marked_file(cluster)
    source = f"{cluster.directory}/backup/tiles"
    os.makedirs(source)
    write_file(f"{source}/scene", b"backup")
    if variant == "hard_links":
        os.link(f"{source}/scene", f"{source}/link")
    result = run_restore(cluster, root)
    expect_equal(result.returncode, 1, "the exit code")
    expect_true("it may have lost unsynced writes" in str(result.stderr), "the cause is reported")
    expect_equal(read_file(f"{root}/tiles/scene")[:6], b"synced", "the kept contents")
    os.unlink(f"{root}/tiles/scene")
    expect_restore_succeeds(cluster, root)
    expect_equal(read_file(f"{root}/tiles/scene"), b"backup", "the restored contents")


@register_case()
def check_marked_source_is_reported(cluster):
    root = create_marked_file(cluster)
    write_file(f"{root}/tiles/intact", b"data")
    command = cluster.binary, "restore", f"{root}/tiles", f"{root}/copy"
    result = cluster.run_command(*command)
    expect_equal(result.returncode, 1, "the exit code")
    expect_true("its source may have lost" in str(result.stderr), "the cause is reported")
    expect_equal(os.listdir(f"{root}/copy"), ["intact"], "the copied names")
    os.removexattr(f"{root}/tiles/scene", "user.diskbound.lost_writes")
    expect_equal(cluster.run_command(*command).returncode, 0, "the exit code without the mark")
    expect_equal(read_file(f"{root}/copy/scene"), read_file(f"{root}/tiles/scene"), "the copy")


@register_case()
def check_unreadable_marked_target_is_reported(cluster):
    root = create_marked_file(cluster)
    os.chmod(f"{root}/tiles/scene", 0o600)
    os.makedirs(f"{cluster.directory}/backup/tiles")
    write_file(f"{cluster.directory}/backup/tiles/scene", b"backup")
    prefix = ["setpriv", "--reuid=1000", "--regid=1000", "--clear-groups"]
    result = run_restore(cluster, root, "--no-owner", prefix=prefix)
    expect_equal(result.returncode, 1, "the exit code")
    expect_true("it may have lost unsynced writes" in str(result.stderr), "the cause is reported")
