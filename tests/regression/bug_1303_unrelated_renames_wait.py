"""After a failed repetition, a thread's next rename must wait for a peer without kernel locks."""

import concurrent.futures
import os
import signal
import time

from framework import CaseSkipped
from harness import expect_true, get_outcome, register_case, write_file


def create_queue(cluster, mount_options=""):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20, mount_options=mount_options)
    for name in "queue", "done", "private_source", "private_target":
        os.mkdir(f"{node}/{name}")
    write_file(f"{node}/private_source/file", b"data")
    return node, peer


def create_used_directory(path):
    os.mkdir(path)
    for _ in range(40):
        os.listdir(path)
        time.sleep(0.1)


def check_unrelated_rename(cluster, worker, source, target):
    """Lets `worker` rename `source`, a directory that the paused peer has used."""
    root = cluster.get_mount_point("node")
    cluster.signal_node("peer", signal.SIGSTOP)
    call = worker.submit(os.rename, f"{root}/{source}", f"{root}/{target}")
    if concurrent.futures.wait([call], timeout=1).done:
        raise CaseSkipped("the rename did not wait for the peer")
    os.rename(f"{root}/private_source/file", f"{root}/private_target/file")
    has_ended = concurrent.futures.wait([call], timeout=0.5).done
    cluster.signal_node("peer", signal.SIGCONT)
    expect_true(not has_ended, "the unrelated rename ends before the takeover")
    call.result()


@register_case()
def check_rename_after_stale_open(cluster):
    node, peer = create_queue(cluster)
    write_file(f"{peer}/removed", b"data")
    descriptor = os.open(f"{node}/removed", os.O_PATH)
    os.unlink(f"{peer}/removed")
    create_used_directory(f"{peer}/queue/job")
    worker = concurrent.futures.ThreadPoolExecutor(1)
    worker.submit(get_outcome, os.open, f"/proc/self/fd/{descriptor}", os.O_RDONLY).result()
    check_unrelated_rename(cluster, worker, "queue/job", "done/job")


def lose_rename_race(cluster, mount_options=""):
    """Returns a worker whose deferred rename has given ENOENT, and the target of that rename."""
    node, peer = create_queue(cluster, mount_options)
    for name in "first", "second":
        create_used_directory(f"{peer}/queue/{name}")
    cluster.signal_node("peer", signal.SIGSTOP)
    workers = [concurrent.futures.ThreadPoolExecutor(1) for _ in range(2)]
    calls = [
        worker.submit(get_outcome, os.rename, f"{node}/queue/first", f"{node}/done/{index}")
        for index, worker in enumerate(workers)
    ]
    time.sleep(0.5)
    cluster.signal_node("peer", signal.SIGCONT)
    index = [call.result() for call in calls].index("ENOENT")
    return workers[index], f"done/{index}"


@register_case()
def check_rename_after_lost_race(cluster):
    worker, _ = lose_rename_race(cluster)
    check_unrelated_rename(cluster, worker, "queue/second", "done/second")


@register_case()
def check_rename_to_same_name_after_lost_race(cluster):
    cluster.require_call_counters()
    worker, target = lose_rename_race(cluster)
    check_unrelated_rename(cluster, worker, "queue/second", target)


@register_case(wrong_result="the unrelated rename ends before the takeover", is_intermittent=True)
def check_rename_to_same_name_without_call_counters(cluster):
    worker, target = lose_rename_race(cluster, "call_counters=off")
    check_unrelated_rename(cluster, worker, "queue/second", target)
