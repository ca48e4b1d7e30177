"""An empty file that was closed just before its node's crash must not be marked."""

import os
import signal

from harness import expect_equal, expect_true, get_outcome, register_case


@register_case("close", "redirection")
def check_closed_empty_file_is_renamed(cluster, variant):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=10)
    if variant == "close":
        os.close(os.open(f"{node}/file", os.O_WRONLY | os.O_CREAT))
    else:
        cluster.run_command("sh", "-c", f": >{node}/file").check_returncode()
    cluster.stop_node("node", signal.SIGKILL)
    cluster.wait_for_takeover("node")
    expect_equal(get_outcome(os.rename, f"{peer}/file", f"{peer}/renamed"), "ok", "the rename")


@register_case()
def check_redirection_keeps_write_lock(cluster):
    """A file takes 3 compare-and-writes, or 7 if the shell's first close releases its lock."""
    file_count = 100
    (node,) = cluster.start_nodes("node", lease_seconds=60)

    def read_caw_count():
        return cluster.get_json("fault", "--counters")["initiators"]["node"]["caws"]

    initial_count = read_caw_count()
    script = f"for index in $(seq {file_count}); do echo data >{node}/$index; done"
    cluster.run_command("sh", "-c", script).check_returncode()
    count = read_caw_count() - initial_count
    expect_true(count < 6 * file_count, f"{count} compare-and-writes for {file_count} files")
