"""A lost lock does not cost other processes their mapped stores."""

from harness import BackgroundCall, expect_equal, read_file, register_case
from lock_calls import open_locked_file, revoke_locks
from mapped_stores import map_new_file, store_and_sync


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
