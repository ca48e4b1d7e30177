"""A child closes a publisher that a thread of its parent was using at the fork."""

import os
import signal

from client_library import diskbound, load_library
from harness import BackgroundCall, expect_equal, register_case, wait_until


@register_case()
def check_child_closes_publisher(cluster):
    [mount] = cluster.start_nodes("node", lease_seconds=20)
    load_library(cluster.binary)
    with diskbound.Publisher(mount) as publisher:
        cluster.inject_fault("--kind", "write", "--latency", "2s")
        call = BackgroundCall(publisher.publish_file, "tile", bytes(32768))
        wait_until(publisher._lock.locked, "the thread publishes")
        child_id = os.fork()
        if child_id == 0:
            signal.signal(signal.SIGALRM, signal.SIG_DFL)
            signal.alarm(30)
            publisher.close()
            os._exit(0)
        expect_equal(os.waitpid(child_id, 0)[1], 0, "the child's wait status")
        expect_equal(call.receive_outcome(), "ok", "the parent's call")
