"""Without reservations, each failed node keeps its slot until an operator releases it."""

import signal

from harness import expect_true, register_case

SLOT_COUNT = 3


def quarantine_unused_slots(cluster):
    names = [f"victim{index}" for index in range(SLOT_COUNT - 1)]
    cluster.start_nodes("survivor", *names, mkfs_arguments=("--slots", SLOT_COUNT))
    for name in names:
        cluster.stop_node(name, signal.SIGKILL)
    for name in names:
        cluster.wait_for_takeover(name)


def expect_mount(cluster, name):
    try:
        cluster.mount_node(name)
    except RuntimeError as error:
        expect_true("slots are live or quarantined" not in str(error), str(error))
        raise


@register_case(wrong_result="replacement exited with 1: .*slots are live or quarantined")
def check_mount_under_new_name(cluster):
    quarantine_unused_slots(cluster)
    expect_mount(cluster, "replacement")


@register_case()
def check_rejoin_without_free_slot(cluster):
    quarantine_unused_slots(cluster)
    expect_mount(cluster, "victim0")
    cluster.pause_until_takeover("survivor")
    cluster.resume_until_rejoin("survivor")
