#!/usr/bin/env python3
"""Checks that a peer's permission change applies at once beside a load, and times the calls.

Usage, as root: permission_changes.py MOUNT PEER_MOUNT SECONDS [LOAD...]
"""

import contextlib
import ctypes
import mmap
import multiprocessing
import os
import struct
import sys
import time

USER_ID = 4321
ACL_NAME = "system.posix_acl_access"
libc = ctypes.CDLL(None, use_errno=True)


def encode_acl(user_bits):
    entries = [
        (1, 7, -1),
        (2, user_bits, USER_ID),
        (4, 0, -1),
        (16, 7, -1),
        (32, 0, -1),
    ]
    return struct.pack("<I", 2) + b"".join(
        struct.pack("<HHi", *entry) for entry in entries
    )


CHANGES = {
    "mode": lambda path, is_allowed: os.chmod(path, 0o777 if is_allowed else 0o770),
    "owner": lambda path, is_allowed: os.chown(path, USER_ID if is_allowed else 0, -1),
    "group": lambda path, is_allowed: os.chown(path, -1, USER_ID if is_allowed else 0),
    "acl": lambda path, is_allowed: os.setxattr(
        path, ACL_NAME, encode_acl(7 * is_allowed)
    ),
}


def store_to_mapping(descriptor):
    with mmap.mmap(descriptor, 4096) as mapping:
        mapping[0] = 1
        mapping.flush()


def link_and_unlink(path):
    os.link(path, f"{path}.{os.getpid()}")
    os.unlink(f"{path}.{os.getpid()}")


def create_and_remove(path):
    os.mkdir(f"{path}/{os.getpid()}")
    os.rmdir(f"{path}/{os.getpid()}")


def write_by_path(path):
    descriptor = os.open(path, os.O_WRONLY)
    os.write(descriptor, b"x")
    os.close(descriptor)


# A name's prefix selects a directory, a closed file, or a file that is open for appending.
LOADS = {
    "write": lambda descriptor: os.pwrite(descriptor, b"x", 0),
    "append": lambda descriptor: os.write(descriptor, b"x"),
    "append_on_both": lambda descriptor: os.write(descriptor, b"x"),
    "truncate": lambda descriptor: os.ftruncate(descriptor, time.monotonic_ns() % 9999),
    "truncate_on_both": lambda descriptor: os.ftruncate(
        descriptor, time.monotonic_ns() % 9999
    ),
    "allocate": lambda descriptor: os.posix_fallocate(descriptor, 0, 8192),
    "store": store_to_mapping,
    "read": lambda descriptor: os.pread(descriptor, 1, 0),
    "fstat": os.fstat,
    "closed_stat": os.stat,
    "closed_utime": os.utime,
    "closed_link": link_and_unlink,
    "closed_write": write_by_path,
    "directory_stat": os.stat,
    "directory_list": os.listdir,
    "directory_create": create_and_remove,
    "directory_utime": os.utime,
}


def run_load(name, path, deadline, results):
    target = path
    if not name.startswith(("closed", "directory")):
        target = os.open(
            path, os.O_RDWR | (os.O_APPEND if name.startswith("append") else 0)
        )
    max_seconds, errors = 0, set()
    while (start_time := time.monotonic()) < deadline:
        try:
            LOADS[name](target)
        except OSError as error:
            errors.add(error.errno)
        max_seconds = max(max_seconds, time.monotonic() - start_time)
    results.put((max_seconds, errors))


def is_readable(path, uses_open):
    libc.setfsgid(USER_ID)
    libc.setfsuid(USER_ID)
    try:
        if not uses_open:
            return os.access(path, os.R_OK, effective_ids=True)
        with contextlib.suppress(PermissionError):
            os.close(os.open(path, os.O_RDONLY))
            return True
        return False
    finally:
        libc.setfsuid(0)
        libc.setfsgid(0)


def check_load(mount, peer, seconds, load, change):
    name = f"{load}-{change}-{os.getpid()}"
    path, peer_path = f"{mount}/{name}", f"{peer}/{name}"
    if load.startswith("directory"):
        os.mkdir(peer_path)
    else:
        with open(peer_path, "wb") as file:
            file.write(bytes(8192))
    os.chmod(peer_path, 0o770)
    deadline = time.monotonic() + seconds
    results = multiprocessing.Queue()
    workers = [
        multiprocessing.Process(target=run_load, args=(load, target, deadline, results))
        for target in (path, peer_path if load.endswith("both") else path)
    ]
    for worker in workers:
        worker.start()
    # Only the lookup-free path shows the effect of a GETATTR alone.
    descriptor = os.open(path, os.O_PATH)
    paths = (path, f"/proc/self/fd/{descriptor}")
    step_count, wrong_results, max_check_seconds = 0, [], 0
    while time.monotonic() < deadline:
        is_allowed, uses_open, path_index = (step_count >> bit & 1 for bit in range(3))
        CHANGES[change](peer_path, is_allowed)
        start_time = time.monotonic()
        if is_readable(paths[path_index], uses_open) != is_allowed:
            wrong_results.append((is_allowed, uses_open, path_index))
        max_check_seconds = max(max_check_seconds, time.monotonic() - start_time)
        step_count += 1
    outcomes = [results.get() for _ in workers]
    os.close(descriptor)
    print(
        f"{load} {change}: {step_count} steps, {len(wrong_results)} wrong {set(wrong_results) or ''}",
        f"check {max_check_seconds:.2f} s, load {max(outcome[0] for outcome in outcomes):.2f} s",
        set().union(*(outcome[1] for outcome in outcomes)) or "",
        flush=True,
    )
    return not wrong_results


def main():
    mount, peer, seconds, *loads = sys.argv[1:]
    os.setgroups([])
    results = [
        check_load(mount, peer, float(seconds), load, change)
        for load in loads or LOADS
        for change in os.environ.get("CHANGES", " ".join(CHANGES)).split()
    ]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
