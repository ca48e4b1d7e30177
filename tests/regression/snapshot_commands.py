"""Helpers for the cases of projects and snapshots."""

import hashlib
import os
import stat

from harness import expect_equal, read_file


def run_diskbound(cluster, *arguments, **options):
    """Returns the standard output of a command that must succeed."""
    result = cluster.run_command(cluster.binary, *arguments, **options)
    expect_equal(result.returncode, 0, f"the exit code of {arguments} ({result.stderr.strip()})")
    return result.stdout


def get_error(cluster, *arguments):
    """Returns the standard error of a command that must fail."""
    result = cluster.run_command(cluster.binary, *arguments)
    expect_equal(result.returncode, 1, f"the exit code of {arguments}")
    return result.stderr


def read_tree(directory):
    """Returns what `cp -a` preserves of each entry below `directory`, by relative path."""
    tree = {}
    for entry in os.scandir(directory):
        status = entry.stat(follow_symlinks=False)
        fields = [status.st_mode, status.st_uid, status.st_nlink, status.st_mtime_ns]
        if stat.S_ISLNK(status.st_mode):
            fields.append(os.readlink(entry.path))
        else:
            fields.append({name: os.getxattr(entry, name) for name in os.listxattr(entry)})
        if stat.S_ISREG(status.st_mode):
            fields.append(hashlib.sha256(read_file(entry.path)).hexdigest())
        elif stat.S_ISDIR(status.st_mode):
            tree |= {f"{entry.name}/{path}": value for path, value in read_tree(entry).items()}
        tree[entry.name] = fields
    return tree


def expect_clean_volume(cluster):
    cluster.stop_nodes()
    result = cluster.run_tool("fsck", "--verify-data", check=False)
    expect_equal(result.returncode, 0, f"the exit code of fsck ({result.stdout.strip()})")
