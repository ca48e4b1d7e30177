"""Callers in a container below the node work, and those outside its PID namespace are refused."""

import os

from harness import expect_equal, get_outcome, read_file, register_case, write_file
from transfer_calls import start_node_and_peer


@register_case()
def check_hidden_caller_is_refused(cluster):
    node, peer = start_node_and_peer(cluster, "hidden_caller")
    write_file(f"{peer}/file", b"data")
    expect_equal(get_outcome(read_file, f"{node}/file"), "EACCES", "the read")
    expect_equal(get_outcome(os.unlink, f"{node}/file"), "EACCES", "the unlink")
    expect_equal(os.statvfs(node).f_blocks, os.statvfs(peer).f_blocks, "f_blocks")


@register_case("root", "user_namespace")
def check_container_below_node(cluster, variant):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    options = ["--user", "--map-root-user"] if variant == "user_namespace" else []
    script = "cp /bin/echo program && ./program data >draft && mv draft file"
    command = ["unshare", *options, "--pid", "--fork", "--mount", "sh", "-c", script]
    result = cluster.run_command(*command, cwd=node)
    expect_equal(result.returncode, 0, f"the exit code ({result.stderr})")
    expect_equal(read_file(f"{peer}/file"), b"data\n", "the contents")


@register_case()
def check_loop_mount_of_image(cluster):
    """A kernel thread reads the image, as for a container image of Apptainer."""
    (node,) = cluster.start_nodes("node", lease_seconds=20)
    script = (
        "mkdir tree image && echo data >tree/file && mkfs.ext4 -q -d tree $0/image 8M && "
        "mount -o loop,ro $0/image image && cat image/file && umount image"
    )
    result = cluster.run_command("sh", "-c", script, node, cwd=cluster.directory)
    expect_equal(result.stdout.split()[-1:], ["data"], f"the output ({result.stderr})")
