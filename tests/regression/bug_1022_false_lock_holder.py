"""A process that only reads a locked file has not lost the lock."""

import os
from concurrent.futures import ThreadPoolExecutor

from harness import expect_equal, register_case
from lock_calls import open_locked_file, revoke_locks


def open_in_exiting_thread(path):
    with ThreadPoolExecutor() as pool:
        return pool.submit(os.open, path, os.O_RDONLY).result()


@register_case("before_loss", "after_loss")
def check_reader_keeps_working(cluster, variant):
    node, _ = cluster.start_nodes("node", "peer")
    holder, reader = cluster.start_client(), cluster.start_client()
    holder.run_call(open_locked_file, f"{node}/log")
    if variant == "before_loss":
        reader.run_call(open_in_exiting_thread, f"{node}/log")
    revoke_locks(cluster, "node")
    if variant == "after_loss":
        reader.run_call(open_in_exiting_thread, f"{node}/log")
    expect_equal(reader.get_outcome(os.mkdir, f"{node}/output"), "ok", "the reader's mkdir")
