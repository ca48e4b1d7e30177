"""Runs `diskbound restore`, and prepares and compares its trees."""

import os
import pathlib
import stat

from harness import expect_equal, get_outcome, read_file
from lun_file import SECTORS_PER_BLOCK, get_inode_sector

INODE_INDEX, STATE_INDEX, ROOT_BUCKET_INDEX = 0, 1, 2


def run_restore(cluster, root, *options, prefix=(), hook=None, **process_options):
    """Restores /tiles. `hook` is HOOKED_CALL and HOOK_COMMAND of call_hook.c."""
    if hook:
        library = f"{cluster.directory}/call_hook.so"
        source = pathlib.Path(__file__).with_name("call_hook.c")
        assert cluster.run_command("cc", "-shared", "-fPIC", "-o", library, source).returncode == 0
        prefix = ["env", f"LD_PRELOAD={library}", "ASAN_OPTIONS=verify_asan_link_order=0"]
        prefix += [f"HOOKED_CALL={hook[0]}", f"HOOK_COMMAND={hook[1]}"]
    paths = f"{cluster.directory}/backup/tiles", f"{root}/tiles"
    return cluster.run_command(
        *prefix, cluster.binary, "restore", *options, *paths, **process_options
    )


def expect_restore_succeeds(cluster, root, *options, **keywords):
    result = run_restore(cluster, root, *options, **keywords)
    expect_equal(result.returncode, 0, f"the exit code after {result.stderr[:1000]!r}")
    return result


def create_directory(cluster):
    root, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    os.makedirs(f"{root}/tiles/7")
    return root, peer


def create_backup(cluster, root):
    assert cluster.run_command("cp", "-a", root, f"{cluster.directory}/backup").returncode == 0


def damage_and_repair(cluster, root, record_index):
    sector = get_inode_sector(f"{root}/tiles") + record_index
    cluster.inject_fault("--fail", "--sectors", sector)
    assert [item["path"] for item in cluster.get_json("scrub")["problems"]] == ["/tiles"]
    assert cluster.run_command(cluster.binary, "repair", f"{root}/tiles").returncode == 0


def damage_block(cluster, path, description_part="offset"):
    """Fails the first block after the inode of `path` for which scrub reports `description_part`."""
    inode_sector = get_inode_sector(path)
    for block_index in range(1, 500):
        sector = inode_sector + block_index * SECTORS_PER_BLOCK
        cluster.inject_fault("--fail", "--kind", "read", "--sectors", sector)
        for problem in cluster.get_json("scrub")["problems"]:
            if path.endswith(problem["path"]) and description_part in problem["description"]:
                return sector
        cluster.clear_faults()
    raise RuntimeError(f"no such block of {path} follows its inode")


def describe_tree(top):
    """Returns all that a copy preserves, apart from access times and holes, by relative path."""
    entries, paths_by_inode = {}, {}
    for parent, directory_names, file_names, descriptor in os.fwalk(top):
        for name in [".", *directory_names, *file_names]:
            path = f"/proc/self/fd/{descriptor}/{name}"
            status = os.lstat(path)
            relative_path = os.path.relpath(f"{parent}/{name}", top)
            linked_paths = paths_by_inode.setdefault(status.st_ino, set())
            linked_paths.add(relative_path)
            entries[relative_path] = (
                *(oct(status.st_mode), status.st_uid, status.st_gid, status.st_mtime_ns),
                *(status.st_rdev, linked_paths, get_outcome(os.readlink, path)),
                {
                    key: os.getxattr(path, key, follow_symlinks=False)
                    for key in os.listxattr(path, follow_symlinks=False)
                },
                stat.S_ISREG(status.st_mode) and read_file(path),
            )
    return entries


def expect_equal_to_backup(cluster, root):
    actual = describe_tree(f"{root}/tiles")
    expected = describe_tree(f"{cluster.directory}/backup/tiles")
    for path in actual.keys() | expected.keys():
        expect_equal(actual.get(path), expected.get(path), ascii(path[-100:]))
