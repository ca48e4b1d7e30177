"""Uses files of removed trees that fill the orphan queue, so that some are spilled. See README.md."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import expect_equal, get_outcome, read_file, register_case, write_file
from snapshot_commands import expect_clean_volume, run_diskbound

TREE_COUNT = 21000
FILE_STRIDE = 10
WATCH_STRIDE = 30
WATCH_SECONDS = 40


def make_contents(name):
    return f"{name}|".encode() * 200


def create_tree(root, index):
    os.makedirs(f"{root}/{index}/output")
    os.close(os.open(f"{root}/{index}/empty", os.O_CREAT))
    if index % FILE_STRIDE == 0:
        for name in ("log", "output/tile"):
            write_file(f"{root}/{index}/{name}", make_contents(f"{index}/{name}"))


def watch_trees(cluster, directories, peer, kills_remover):
    """Creates a file in each directory that a spill has linked again, and moves another out."""
    handles, moved_indexes, removed_indexes = {}, [], set()
    deadline = time.monotonic() + WATCH_SECONDS
    while time.monotonic() < deadline:
        for index, directory in directories.items():
            flags = os.O_RDWR | os.O_CREAT
            descriptor = get_outcome(os.open, "new", flags, dir_fd=directory)
            if isinstance(descriptor, str):
                removed_indexes.add(index)
            elif index in removed_indexes and index not in handles:
                handles[index] = descriptor
                if (
                    get_outcome(
                        os.rename, "log", f"{peer}/{index}", src_dir_fd=directory
                    )
                    == "ok"
                ):
                    moved_indexes.append(index)
            else:
                os.close(descriptor)
        if kills_remover and handles:
            kills_remover = False
            cluster.stop_node("remover", signal.SIGKILL)
            cluster.mount_node("remover")
    return handles, moved_indexes


@register_case("snapshot", "snapshot_kill", "kill")
def check_spilled_trees(cluster, variant):
    binary, cluster.binary = cluster.binary, os.environ["OLD_BINARY"]
    (root,) = cluster.start_nodes("remover", lease_seconds=20)
    os.makedirs(f"{root}/p/jobs")
    run_diskbound(cluster, "project", "create", f"{root}/p")
    with ThreadPoolExecutor(8) as pool:
        list(
            pool.map(
                lambda index: create_tree(f"{root}/p/jobs", index), range(TREE_COUNT)
            )
        )
    if "snapshot" in variant:
        run_diskbound(cluster, "snapshot", "create", f"{root}/p@before")
    # In a counted project, the recount after each call would limit their rate.
    os.rename(f"{root}/p/jobs", f"{root}/jobs")
    old_binary, cluster.binary = cluster.binary, binary
    peer = cluster.mount_node("peer")
    indexes = range(0, TREE_COUNT, WATCH_STRIDE)
    directories = {
        index: os.open(f"{peer}/jobs/{index}", os.O_RDONLY) for index in indexes
    }
    open_files = {
        index: os.open(f"{peer}/jobs/{index}/output/tile", os.O_RDWR)
        for index in indexes
    }
    result = cluster.run_command(
        old_binary, "remove-tree", *range(TREE_COUNT), cwd=f"{root}/jobs", timeout=200
    )
    print("remove-tree:", result.returncode, result.stderr, flush=True)
    cluster.stop_node("remover")
    cluster.mount_node("remover")
    handles, moved_indexes = watch_trees(cluster, directories, peer, "kill" in variant)
    print(
        f"{len(handles)} files created and {len(moved_indexes)} moved after a spill",
        flush=True,
    )
    write_file(f"{root}/filler", bytes(100 << 20))
    os.unlink(f"{root}/filler")
    for index, descriptor in open_files.items():
        contents = get_outcome(os.pread, descriptor, 9999, 0)
        expect_equal(
            contents, make_contents(f"{index}/output/tile"), f"open file {index}"
        )
    for descriptor in [*handles.values(), *open_files.values()]:
        outcomes = (
            get_outcome(os.pwrite, descriptor, b"x", 0),
            get_outcome(os.close, descriptor),
        )
        expect_equal(outcomes, (1, "ok"), "a write to an open file, and close")
    for index in moved_indexes:
        contents = get_outcome(read_file, f"{root}/{index}")
        expect_equal(contents, make_contents(f"{index}/log"), f"moved file {index}")
    for index in range(0, TREE_COUNT if "snapshot" in variant else 0, FILE_STRIDE):
        path = f"{root}/p/.snapshots/before/jobs/{index}"
        names = get_outcome(lambda path=path: sorted(os.listdir(path)))
        expect_equal(names, ["empty", "log", "output"], path)
        for name in ("log", "output/tile"):
            contents = get_outcome(read_file, f"{path}/{name}")
            expect_equal(contents, make_contents(f"{index}/{name}"), f"{path}/{name}")
    for directory in directories.values():
        os.close(directory)
    print("inodes:", os.statvfs(root).f_files - os.statvfs(root).f_ffree, flush=True)
    expect_clean_volume(cluster)
