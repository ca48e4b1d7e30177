"""A process with a lost lock cannot overwrite its successor's data through a mapping."""

import os
import pathlib

from harness import (
    expect_equal,
    get_outcome,
    read_file,
    register_case,
    wait_until,
    write_file,
)
from lock_calls import open_locked_file, revoke_locks
from mapped_stores import map_new_file, store_and_sync


def start_orphaned_holder(mapping, lock_path, control_directory):
    """The orphan inherits `mapping`, and unless `lock_path` is set, a lock."""
    if os.fork() != 0:
        os.wait()
        return
    try:
        if os.fork() == 0:
            if lock_path:
                open_locked_file(lock_path)
            (control_directory / "ready").touch()
            wait_until((control_directory / "start").exists, "the lock is lost")
            get_outcome(store_and_sync, mapping, b"stale")
            (control_directory / "done").touch()
    finally:
        os._exit(0)


def start_mapper(cluster):
    root, peer = cluster.start_nodes("node", "peer")
    client = cluster.start_client()
    return root, peer, client, client.run_call(map_new_file, f"{root}/catalog")


@register_case("inherited_lock", "own_lock")
def check_orphaned_holder(cluster, variant):
    root, peer, client, mapping = start_mapper(cluster)
    control_directory = pathlib.Path(cluster.directory)
    lock_path = f"{root}/lock"
    lock = client.run_call(open_locked_file, lock_path) if variant == "inherited_lock" else None
    client.run_call(start_orphaned_holder, mapping, None if lock else lock_path, control_directory)
    wait_until((control_directory / "ready").exists, "the orphan has the lock")
    revoke_locks(cluster, "node")
    write_file(f"{peer}/catalog", b"newer", "r+b")
    if lock:
        client.get_outcome(os.close, lock)
    (control_directory / "start").touch()
    wait_until((control_directory / "done").exists, "the orphan has stored")
    expect_equal(read_file(f"{peer}/catalog")[:5], b"newer", "the catalog")


@register_case()
def check_holder_that_closed_a_duplicate(cluster):
    root, peer, client, mapping = start_mapper(cluster)
    lock = client.run_call(open_locked_file, f"{root}/lock")
    duplicate = client.run_call(os.dup, lock)
    revoke_locks(cluster, "node")
    write_file(f"{peer}/catalog", b"newer", "r+b")
    client.get_outcome(os.close, duplicate)
    client.run_call(mapping.store_bytes, 0, b"stale")
    client.get_outcome(os.close, lock)
    client.run_call(mapping.unmap_pages)
    expect_equal(read_file(f"{peer}/catalog")[:5], b"newer", "the catalog")
