"""A publisher under RLIMIT_FSIZE, and in a chroot that contains the volume."""

import os
import resource

from client_library import load_library, publish_files
from harness import expect_equal, read_file, register_case


@register_case()
def check_file_size_limit_applies_to_each_file(cluster):
    [mount] = cluster.start_nodes("node", lease_seconds=20)
    limit = 1 << 20
    files = {str(index): os.urandom(32768) for index in range(100)} | {"exact": os.urandom(limit)}
    client = cluster.start_client()
    client.run_call(load_library, cluster.binary)
    client.run_call(resource.setrlimit, resource.RLIMIT_FSIZE, (limit, limit))
    outcome = client.get_outcome(publish_files, mount, {"large": bytes(limit + 1)} | files)
    expect_equal(outcome, ["EFBIG"] + ["ok"] * len(files), "the batch")
    contents = {name: read_file(f"{mount}/{name}") for name in os.listdir(mount)}
    expect_equal(contents, files, "the published files")


@register_case()
def check_name_of_outer_mount_is_accepted(cluster):
    [mount] = cluster.start_nodes("tiles", lease_seconds=20)
    os.mkdir(f"{mount}/tiles")
    client = cluster.start_client()
    client.run_call(load_library, cluster.binary)
    client.run_call(os.chroot, cluster.directory)
    expect_equal(client.get_outcome(publish_files, "/tiles", {"tiles/1": b"1"}), ["ok"], "the batch")
