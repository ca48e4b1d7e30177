"""syncfs reports lost stores, even if their file is no longer open."""

import os
import time

from bug_116_syncfs_without_effect import call_syncfs
from harness import expect_equal, register_case
from mapped_stores import map_new_file


@register_case("during_loss", "after_loss", "after_other_report")
def check_loss_is_reported_once(cluster, variant):
    root, _ = cluster.start_nodes("node", "peer")
    client = cluster.start_client()
    directory = client.run_call(os.open, root, os.O_RDONLY)
    mapping = client.run_call(map_new_file, f"{root}/file")
    client.run_call(mapping.store_bytes, 0, b"stored")
    cluster.inject_fault("--initiator", "node", "--stall")
    client.run_call(mapping.unmap_pages)
    if variant == "during_loss":
        client.start_call(call_syncfs, directory)
    cluster.wait_for_takeover("node")
    cluster.clear_faults()
    cluster.resume_until_rejoin("node")
    if variant == "after_other_report":
        exit_codes = []
        for _ in range(2):
            exit_codes.append(cluster.run_command("sync", "--file-system", root).returncode)
            time.sleep(0.1)
        expect_equal(exit_codes, [1, 0], "the exit codes of two new processes")
    if variant != "during_loss":
        client.start_call(call_syncfs, directory)
    expect_equal(client.receive_outcome(), "EIO", "the first syncfs")
    expect_equal(client.get_outcome(call_syncfs, directory), "ok", "the second syncfs")
