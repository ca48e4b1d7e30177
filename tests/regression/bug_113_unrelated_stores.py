"""A lost lock does not cost other processes their mapped stores."""

import sys

from harness import BackgroundCall, expect_equal, read_file, register_case, write_file
from lock_calls import open_locked_file, revoke_locks
from mapped_stores import map_new_file, store_and_sync

STORE_SCRIPT = """
import mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
mapping[:] = b"newer"
os.execv("/bin/true", ["true"]) if sys.argv[2] == "execve" else os._exit(0)
"""


def call_in_thread(function, *arguments):
    return BackgroundCall(function, *arguments).receive_outcome()


@register_case()
def check_exited_threads(cluster):
    root, peer = cluster.start_nodes("node", "peer")
    holder, writer = cluster.start_client(), cluster.start_client()
    holder.run_call(call_in_thread, open_locked_file, f"{root}/lock")
    mappings = {"earlier": writer.run_call(call_in_thread, map_new_file, f"{root}/earlier")}
    revoke_locks(cluster, "node")
    mappings["later"] = writer.run_call(map_new_file, f"{root}/later")
    for name, mapping in mappings.items():
        expect_equal(writer.get_outcome(store_and_sync, mapping, b"x"), "ok", f"msync of {name}")
        expect_equal(read_file(f"{peer}/{name}")[:1], b"x", name)


def expect_stores_of_job(cluster, lock_name, ending):
    root, peer = cluster.start_nodes("node", "peer")
    write_file(f"{peer}/data", b"older")
    cluster.start_client().run_call(open_locked_file, f"{root}/lock")
    revoke_locks(cluster, "node")
    job = [sys.executable, "-c", STORE_SCRIPT, f"{root}/data", ending]
    cluster.run_command("flock", f"{root}/{lock_name}", *job).check_returncode()
    expect_equal(read_file(f"{peer}/data"), b"newer", "the job's file")


@register_case("execve", "exit")
def check_unsynced_stores_of_other_job(cluster, variant):
    expect_stores_of_job(cluster, "other_lock", variant)


@register_case("execve", "exit")
def check_unsynced_stores_of_successor(cluster, variant):
    expect_stores_of_job(cluster, "lock", variant)
