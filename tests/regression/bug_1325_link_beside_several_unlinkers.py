"""link must find a file whose other names several local processes add and remove."""

import collections
import os
import random
import time

from harness import expect_true, get_outcome, register_case, write_file

DURATION_SECONDS = 15


def cycle_link(directory):
    os.mkdir(directory)
    os.chdir(directory)
    outcomes = collections.Counter()
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        outcomes[get_outcome(os.link, "../file", "link")] += 1
        get_outcome(os.unlink, "link")
        # The thread stays runnable after its unlink, which delays the replies to lookups.
        sum(range(random.randrange(150_000)))
    return outcomes


@register_case()
def check_link_finds_file(cluster):
    [node] = cluster.start_nodes("node", lease_seconds=20)
    write_file(f"{node}/file", b"data")
    # For any other file, the check of fs.protected_hardlinks would update the kernel's link count.
    os.chmod(f"{node}/file", 0o4644)
    clients = [cluster.start_client() for _ in range(4)]
    for index, client in enumerate(clients):
        client.start_call(cycle_link, f"{node}/{index}")
    outcomes = sum((client.receive_outcome() for client in clients), collections.Counter())
    expect_true(set(outcomes) == {"ok"}, f"the outcomes of link are {dict(outcomes)}")
