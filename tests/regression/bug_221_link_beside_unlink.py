"""link must find a file while another name of it is being removed."""

import collections
import os

from harness import expect_equal, get_outcome, register_case

FILE_COUNT = 1000


def link_published_files(directory, consumer_index):
    os.chdir(directory)
    outcomes = collections.Counter()
    for index in range(FILE_COUNT):
        while not os.path.exists(f"store/{index}"):
            pass
        outcomes[get_outcome(os.link, f"store/{index}", f"{consumer_index}/{index}")] += 1
    return outcomes


@register_case()
def check_link_finds_published_file(cluster):
    [node] = cluster.start_nodes("node", mount_options="read_leases=on", lease_seconds=20)
    os.chdir(node)
    for name in ("temporary", "store", "0", "1"):
        os.mkdir(name)
    consumers = [cluster.start_client() for _ in range(2)]
    for index, consumer in enumerate(consumers):
        consumer.start_call(link_published_files, node, index)
    for index in range(FILE_COUNT):
        os.mknod(f"temporary/{index}")
        os.link(f"temporary/{index}", f"store/{index}")
        os.unlink(f"temporary/{index}")
    for consumer in consumers:
        expect_equal(consumer.receive_outcome(), {"ok": FILE_COUNT}, "the results of link")
