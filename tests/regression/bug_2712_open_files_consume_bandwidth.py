"""B13: 16 idle nodes with 5,500 open files each leave the LUN's bandwidth to the lab's load.

The lab needs 3.0 of the modest profile's 3.5 GB/s, so 64 idle nodes may read 100 MB/s, and
the reads grow with the square of the nodes. In the control, each node has 2,500 open files.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import expect_true, register_case, wait_until, write_file

NODE_COUNT = 16
SAMPLE_SECONDS = 10
HOLDER_SCRIPT = """
import os, resource, sys, time
resource.setrlimit(resource.RLIMIT_NOFILE, (8192, 8192))
for index in range(int(sys.argv[2])):
    os.open(f"{sys.argv[1]}/{index}", os.O_RDONLY)
print("opened", flush=True)
time.sleep(300)
"""


def count_read_bytes(cluster):
    counters = cluster.get_json("fault", "--counters")
    return sum(initiator["read_bytes"] for initiator in counters["initiators"].values())


@register_case()
def check_idle_nodes_read_little(cluster):
    nodes = cluster.start_nodes(
        *[f"node-{index}" for index in range(NODE_COUNT)], size="50G", lease_seconds=20
    )
    file_count = 2500 if cluster.is_control else 5500
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda index: write_file(f"{nodes[0]}/{index}", b"x"), range(file_count)))
    for node in nodes:
        cluster.start_process(
            sys.executable, "-c", HOLDER_SCRIPT, node, file_count, log_name="holders"
        )
    wait_until(
        lambda: cluster.read_log("holders").count("opened") == NODE_COUNT, "all files are open", 200
    )
    time.sleep(3)
    initial_count = count_read_bytes(cluster)
    time.sleep(SAMPLE_SECONDS)
    rate = (count_read_bytes(cluster) - initial_count) // SAMPLE_SECONDS // 1_000_000
    expect_true(rate < 100 * (NODE_COUNT / 64) ** 2, f"the idle nodes read {rate} MB/s")
