"""A handle that only a mapping keeps must not hide a lost lock, whichever thread closed it."""

import os
from concurrent.futures import ThreadPoolExecutor

from harness import expect_equal, get_outcome, register_case, write_file
from lock_calls import open_locked_file, revoke_locks
from system_calls import Mapping

CLIENT_STATE = {}


def close_in_thread(descriptor):
    with ThreadPoolExecutor() as pool:
        pool.submit(get_outcome, os.close, descriptor)


def map_and_lock_file(path):
    descriptor = os.open(path, os.O_RDONLY)
    CLIENT_STATE["mapping"] = Mapping(descriptor, is_writable=False)
    close_in_thread(descriptor)
    CLIENT_STATE["descriptor"] = open_locked_file(path)


def close_duplicate():
    close_in_thread(os.dup(CLIENT_STATE["descriptor"]))


@register_case()
def check_holder_is_refused(cluster):
    node, _ = cluster.start_nodes("node", "peer")
    write_file(f"{node}/file", b"data")
    client = cluster.start_client()
    client.run_call(map_and_lock_file, f"{node}/file")
    revoke_locks(cluster, "node")
    client.run_call(close_duplicate)
    expect_equal(client.get_outcome(os.mkdir, f"{node}/output"), "EIO", "the holder's mkdir")
