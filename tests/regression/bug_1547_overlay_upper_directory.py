"""overlayfs keeps its upper directory on the volume, and another node can continue with it."""

import os
import stat

from harness import expect_equal, read_file, register_case, write_file


@register_case()
def check_overlay_keeps_changes(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    lower, merged = f"{cluster.directory}/lower", f"{cluster.directory}/merged"
    for directory in f"{lower}/tree", merged, f"{node}/upper", f"{node}/work":
        os.makedirs(directory)
    for name in "changed", "moved", "removed", "tree/file":
        write_file(f"{lower}/{name}", b"old")

    def run_in_overlay(mount, script):
        options = f"lowerdir={lower},upperdir={mount}/upper,workdir={mount}/work"
        script = (
            f"mount -t overlay -o {options} overlay {merged} && cd {merged} && {script}"
        )
        result = cluster.run_command("unshare", "-m", "sh", "-c", script)
        expect_equal((result.returncode, result.stderr), (0, ""), "the result")
        return result.stdout

    run_in_overlay(node, "echo new >> changed && mv moved target && rm -r removed tree")
    status = os.stat(f"{peer}/upper/moved")
    expect_equal((status.st_mode, status.st_rdev), (stat.S_IFCHR, 0), "the whiteout")
    expect_equal(
        run_in_overlay(peer, "ls && cat *"),
        "changed\ntarget\noldnew\nold",
        "the overlay",
    )
    expect_equal(read_file(f"{lower}/changed"), b"old", "the lower file")
