"""link must find a file while another name of it is being removed."""

import collections
import os
import time

from bug_223_rename_type_error import exchange_paths
from harness import BackgroundCall, expect_equal, get_outcome, register_case, set_user
from system_calls import UNPRIVILEGED_ID
from transfer_calls import NO_PTRACE_PREFIX

FILE_COUNT = 1000

# The check of fs.protected_hardlinks queries the attributes of any file without the set-user-ID bit.
UNQUERIED_MODE = 0o4600


def link_published_files(directory, consumer_index):
    os.chdir(directory)
    outcomes = collections.Counter()
    for index in range(FILE_COUNT):
        while not os.path.exists(f"store/{index}"):
            pass
        outcomes[get_outcome(os.link, f"store/{index}", f"{consumer_index}/{index}")] += 1
    return outcomes


def publish_files(directory):
    os.chdir(directory)
    set_user(UNPRIVILEGED_ID)
    for index in range(FILE_COUNT):
        os.mknod(f"temporary/{index}", 0o666)
        os.link(f"temporary/{index}", f"store/{index}")
        os.unlink(f"temporary/{index}")


def run_link_race(cluster, node):
    os.chdir(node)
    os.umask(0)
    for name in ("temporary", "store", "0", "1"):
        os.mkdir(name)
    consumers = [cluster.start_client() for _ in range(2)]
    for index, consumer in enumerate(consumers):
        consumer.start_call(link_published_files, node, index)
    publisher = cluster.start_client(prefix=["nice"])
    publisher.start_call(publish_files, node)
    for consumer in consumers:
        expect_equal(consumer.receive_outcome(), {"ok": FILE_COUNT}, "the results of link")
    assert publisher.receive_outcome() == "ok"


@register_case("default", "untraceable_caller")
def check_link_finds_published_file(cluster, variant):
    prefix = () if variant == "default" else NO_PTRACE_PREFIX
    cluster.create_volume(lease_seconds=20)
    options = "read_leases=on" + (",allow_unsupported_host" if prefix else "")
    run_link_race(cluster, cluster.mount_node("node", options, prefix))


def occupy_processor():
    while True:
        pass


def link_target(source, target):
    # With a directory descriptor, Python calls linkat(2) with AT_SYMLINK_FOLLOW.
    os.link(source, target, src_dir_fd=0)


def wait_for_link_count(path, link_count):
    while os.stat(path).st_nlink != link_count:
        pass


@register_case("path", "descriptor")
def check_link_added_by_peer_during_unlink(cluster, variant):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    for name in ("first", "second", "third"):
        os.mkdir(f"{peer}/{name}")
    # The remover applies its reply late, because a busy process has priority on its processor.
    remover, busy_client = cluster.start_client(), cluster.start_client()
    for client in (remover, busy_client):
        os.sched_setaffinity(client.process_id, {min(os.sched_getaffinity(0))})
    busy_client.start_call(occupy_processor)
    cluster.inject_fault("--initiator", "node", "--kind", "caw", "--latency", "200ms")
    for index in range(5):
        os.mknod(f"{peer}/first/{index}")
        descriptor = os.open(f"{node}/first/{index}", os.O_PATH)
        source = f"{node}/second/{index}" if variant == "path" else f"/proc/self/fd/{descriptor}"
        remover.start_call(os.unlink, f"{node}/first/{index}")
        time.sleep(0.05)
        if get_outcome(os.link, f"{peer}/first/{index}", f"{peer}/second/{index}") == "ok":
            os.sched_setscheduler(remover.process_id, os.SCHED_IDLE, os.sched_param(0))
            # Waits for the inode lock, which the remover holds until its decrement.
            link = BackgroundCall(link_target, source, f"{node}/third/{index}")
            query = BackgroundCall(wait_for_link_count, source, 1)
            query.receive_outcome(2)
            os.sched_setscheduler(remover.process_id, os.SCHED_OTHER, os.sched_param(0))
            expect_equal(link.receive_outcome(), "ok", f"the result of link {index}")
            os.unlink(f"{peer}/third/{index}")
            assert query.receive_outcome() == "ok"
        assert remover.receive_outcome() == "ok"


@register_case("unlink", "rename")
def check_link_without_query_after_link_by_peer(cluster, variant):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    for name in ("first", "second", "third"):
        os.mkdir(f"{peer}/{name}")
    cluster.inject_fault("--initiator", "node", "--kind", "caw", "--latency", "200ms")
    race_count = 0
    for index in range(3):
        path = f"{node}/first/{index}"
        os.mknod(f"{peer}/first/{index}", UNQUERIED_MODE)
        os.mknod(f"{peer}/first/new_{index}")
        descriptor = os.open(path, os.O_PATH)
        if variant == "unlink":
            removal = BackgroundCall(os.unlink, path)
        else:
            removal = BackgroundCall(os.rename, f"{node}/first/new_{index}", path)
        time.sleep(0.05)
        get_outcome(os.link, f"{peer}/first/{index}", f"{peer}/second/{index}")
        assert removal.receive_outcome() == "ok"
        status = get_outcome(os.stat, f"{peer}/second/{index}")
        if status != "ENOENT" and status.st_nlink == 1:
            race_count += 1
            target = f"{node}/third/{index}"
            outcome = get_outcome(link_target, f"/proc/self/fd/{descriptor}", target)
            expect_equal(outcome, "ok", f"the result of link {index}")
    assert race_count > 0


@register_case("unlink", "rename", "rename_to_free_name", "rename_to_same_file")
def check_link_after_move_by_peer_during_removal(cluster, variant):
    """Bug 1903: the kernel decrements the count of the file that it has looked up."""
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    for name in ("first", "second", "third"):
        os.mkdir(f"{peer}/{name}")
    cluster.inject_fault("--initiator", "node", "--kind", "caw", "--latency", "200ms")
    race_count = 0
    for index in range(3):
        name, moved_name, source_name = f"first/{index}", f"second/{index}", f"first/new_{index}"
        for new_name in (name, moved_name, source_name):
            os.mknod(f"{peer}/{new_name}", UNQUERIED_MODE)
        if variant == "rename_to_same_file":
            os.unlink(f"{peer}/{moved_name}")
            os.link(f"{peer}/{source_name}", f"{peer}/{moved_name}")
        descriptor = os.open(f"{node}/{name}", os.O_PATH)
        inode_number = os.fstat(descriptor).st_ino
        if variant == "unlink":
            removal = BackgroundCall(os.unlink, f"{node}/{name}")
        else:
            removal = BackgroundCall(os.rename, f"{node}/{source_name}", f"{node}/{name}")
        time.sleep(0.05)
        move = os.rename if variant == "rename_to_free_name" else exchange_paths
        get_outcome(move, f"{peer}/{name}", f"{peer}/{moved_name}")
        assert removal.receive_outcome() == "ok"
        if os.stat(f"{peer}/{moved_name}").st_ino == inode_number:
            race_count += 1
            target = f"{node}/third/{index}"
            outcome = get_outcome(link_target, f"/proc/self/fd/{descriptor}", target)
            expect_equal(outcome, "ok", f"the result of link {index}")
            expect_equal(os.fstat(descriptor).st_nlink, 2, "the link count")
    assert race_count > 0
