"""link must find a file while another name of it is being removed."""

import collections
import os

from harness import expect_equal, get_outcome, register_case, set_user
from system_calls import UNPRIVILEGED_ID
from transfer_calls import start_node_and_peer

FILE_COUNT = 1000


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
    prefix = [] if variant == "default" else ["setpriv", "--bounding-set=-sys_ptrace"]
    cluster.create_volume(lease_seconds=20)
    run_link_race(cluster, cluster.mount_node("node", "read_leases=on", prefix))


@register_case(is_open=True)
def check_link_beside_hidden_caller(cluster):
    run_link_race(cluster, start_node_and_peer(cluster, "hidden_caller")[0])
