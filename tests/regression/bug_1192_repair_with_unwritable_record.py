"""`repair` of a directory whose rebuild needs a record that is readable but refuses writes."""

import os

from bug_703_late_directory_time import DIRECTORY_STATE_INDEX
from harness import expect_equal, get_outcome, read_file, register_case, write_file
from lun_file import SECTORS_PER_BLOCK, LunFile, get_inode_sector

# The root bucket splits, and none of its children does.
FILE_COUNT = 40
ROOT_BUCKET_INDEX = 2


@register_case("root_bucket", "leaf", "lost_and_found", "grandparent")
def check_files_stay_readable(cluster, variant):
    lun = LunFile(cluster)
    root = cluster.mount_node("node")
    directory = f"{root}/grandparent/parent/tiles"
    os.mkdir(f"{root}/lost+found", 0o700)
    os.makedirs(directory)
    paths = [f"{directory}/{index}" for index in range(FILE_COUNT)]
    for path in paths:
        write_file(path, b"data")
    cluster.stop_nodes()
    lun.restart_server(cluster)
    cluster.mount_node("node")

    def run_repair(expected_exit_code):
        result = cluster.run_command(cluster.binary, "repair", directory)
        expect_equal(result.returncode, expected_exit_code, "the exit code of the repair")
        expect_equal({get_outcome(read_file, path) for path in paths}, {b"data"}, "the files")

    inode_sector = get_inode_sector(directory)
    root_bucket = lun.read_record_body(inode_sector + ROOT_BUCKET_INDEX)
    children_block = int.from_bytes(root_bucket[1:7], "little")
    unwritable_sector = {
        "root_bucket": inode_sector + ROOT_BUCKET_INDEX,
        "leaf": children_block * SECTORS_PER_BLOCK,
        "lost_and_found": get_inode_sector(f"{root}/lost+found"),
        "grandparent": get_inode_sector(f"{root}/grandparent"),
    }[variant]
    cluster.inject_fault("--fail", "--kind", "caw", "--sectors", unwritable_sector)
    for expected_exit_code in (1, 0):
        cluster.inject_fault("--fail", "--sectors", inode_sector + DIRECTORY_STATE_INDEX)
        run_repair(expected_exit_code)
        cluster.clear_faults()


def create_damaged_directory(cluster):
    """Returns a directory with an unreadable state and the entry "file", and its root bucket."""
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    directory = f"{root}/tiles"
    os.mkdir(directory)
    write_file(f"{directory}/file", b"data")
    inode_sector = get_inode_sector(directory)
    cluster.stop_nodes()
    cluster.mount_node("node")
    cluster.inject_fault("--fail", "--sectors", inode_sector + DIRECTORY_STATE_INDEX)
    return directory, inode_sector + ROOT_BUCKET_INDEX


@register_case(wrong_result="the exit code after .*Input/output error.*: 1,")
def check_rebuild_with_unwritable_bucket(cluster):
    directory, bucket_sector = create_damaged_directory(cluster)
    if not cluster.is_control:
        cluster.inject_fault("--fail", "--kind", "caw", "--sectors", bucket_sector)
    result = cluster.run_command(cluster.binary, "repair", directory)
    expect_equal(result.returncode, 0, f"the exit code after {result.stderr!r}")


@register_case(wrong_result=r"the file after \d+ successful CAWs: 'EIO',")
def check_bucket_fails_after_its_seal(cluster):
    directory, bucket_sector = create_damaged_directory(cluster)
    # Each iteration starts the fault one CAW later.
    for skip_count in range(20):
        cluster.inject_fault(
            "--fail", "--kind", "caw", "--sectors", bucket_sector, "--skip", skip_count
        )
        result = cluster.run_command(cluster.binary, "repair", directory)
        outcome = get_outcome(read_file, f"{directory}/file")
        expect_equal(outcome, b"data", f"the file after {skip_count} successful CAWs")
        if result.returncode == 0:
            return
        cluster.clear_faults()
        state_sector = bucket_sector - ROOT_BUCKET_INDEX + DIRECTORY_STATE_INDEX
        cluster.inject_fault("--fail", "--sectors", state_sector)
