"""After a second copy of a volume to a larger LUN, grow added the group records of the first copy.

The first copy has been grown and used, as in a rehearsal of the array's replacement.
"""

import os
import signal

from harness import expect_equal, get_outcome, register_case, write_file

# The size of the new LUN at mkfs decides whether regions have maps of their groups.
SIZES = {"small_regions": ("1G", 32, 80), "mapped_groups": ("40G", 272, 340)}


def change_lun(cluster, lun_size, *command):
    """Runs `command` while the disk server is stopped, after a restart has emptied its log."""
    for is_log_empty in (False, True):
        os.kill(cluster.server_process_id, signal.SIGTERM)
        cluster.wait_for_exit(cluster.server_process_id)
        if is_log_empty:
            cluster.run_command(*command).check_returncode()
        cluster.start_server(size=lun_size, is_persistent=True)


def grow_and_fill(cluster, megabytes):
    cluster.run_tool("grow", "--size", f"{megabytes}MiB")
    mount = cluster.mount_node("node")
    for index in range(megabytes):
        if get_outcome(write_file, f"{mount}/{index}", bytes(1_500_000)) != "ok":
            break
    cluster.stop_nodes()


@register_case(*SIZES)
def check_second_copy_can_grow(cluster, variant):
    lun_size, old_megabytes, new_megabytes = SIZES[variant]
    lun, image = f"{cluster.directory}/lun/segment-000", f"{cluster.directory}/old-lun"
    cluster.start_server(size=lun_size, is_persistent=True)
    cluster.run_tool(
        *["mkfs", "--lease-period", "4s", "--slots", 4, "--incarnations", 200],
        *["--size", f"{old_megabytes}MiB"],
    )
    change_lun(cluster, lun_size, "cp", lun, image)
    os.truncate(image, old_megabytes << 20)
    if not cluster.is_control:
        grow_and_fill(cluster, new_megabytes)
    change_lun(cluster, lun_size, "dd", f"if={image}", f"of={lun}", "bs=1M", "conv=notrunc")
    cluster.run_tool("fsck")

    grow_and_fill(cluster, new_megabytes)

    result = cluster.run_tool("fsck", check=False)
    kinds = sorted({problem["type"] for problem in cluster.get_json("fsck")["problems"]})
    expect_equal(result.returncode, 0, f"the exit code of fsck ({', '.join(kinds)})")
