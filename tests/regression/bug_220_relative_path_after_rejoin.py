"""Relative paths must stay valid if a peer has renamed the working directory during a pause."""

import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from harness import expect_equal, get_outcome, read_file, register_case, write_file


@register_case()
def check_first_calls_of_old_threads(cluster):
    node, peer = cluster.start_nodes("node", "peer", mount_options="read_leases=on")
    os.makedirs(f"{node}/out/out")
    write_file(f"{node}/out/out/file", b"data")
    os.chdir(f"{node}/out")
    calls = [(read_file, "out/file"), (socket.socket(socket.AF_UNIX).bind, "socket")]
    threads = [ThreadPoolExecutor(1) for _ in calls]
    for thread in threads:
        thread.submit(os.getpid).result()
    for _ in range(400):
        time.sleep(0.005)
        os.stat(f"{node}/out/out/file")
    cluster.pause_until_takeover("node")
    os.rename(f"{peer}/out", f"{peer}/moved")
    cluster.resume_until_rejoin("node")
    outcomes = [thread.submit(get_outcome, *call).result() for thread, call in zip(threads, calls)]
    expect_equal(outcomes, [b"data", "ok"], "the results of read and bind")
