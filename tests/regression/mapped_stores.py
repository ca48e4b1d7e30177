"""Calls with which a client stores to a shared mapping."""

import os

from harness import get_outcome, wait_until
from system_calls import MIB, PAGE_SIZE, Mapping


def map_new_file(path, size=PAGE_SIZE):
    """Returns a mapping of a new sparse file, without an open descriptor."""
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_EXCL)
    os.ftruncate(descriptor, size)
    mapping = Mapping(descriptor, size)
    os.close(descriptor)
    return mapping


def store_and_sync(mapping, data):
    mapping.store_bytes(0, data)
    mapping.sync_pages()


def fill_volume(root):
    descriptor = os.open(f"{root}/filler", os.O_CREAT | os.O_WRONLY)
    for size in (MIB, PAGE_SIZE):
        while (outcome := get_outcome(os.write, descriptor, bytes(size))) != "ENOSPC":
            assert isinstance(outcome, int), outcome
    os.close(descriptor)


def free_volume(root):
    os.unlink(f"{root}/filler")
    wait_until(lambda: os.statvfs(root).f_bavail > os.statvfs(root).f_blocks / 2, "space is free")
