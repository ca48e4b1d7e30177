"""Permission checks must not write a directory's times, since all its users contend for them."""

import os

from harness import expect_true, register_case

FILE_COUNT = 500


def expect_two_writes_per_create(cluster, calls_stat):
    [node] = cluster.start_nodes("node", mount_options="default_permissions", lease_seconds=120)

    def get_write_count():
        counters = cluster.get_json("fault", "--counters")["initiators"]["node"]
        return counters["caws"]

    os.mkdir(f"{node}/tiles")
    start_count = get_write_count()
    for index in range(FILE_COUNT):
        if calls_stat:
            os.path.exists(f"{node}/tiles/{index}")
        os.mknod(f"{node}/tiles/{index}")
    mean_count = (get_write_count() - start_count) / FILE_COUNT
    expect_true(mean_count < 3, f"a create takes {mean_count} compare-and-writes instead of 2")


@register_case()
def check_creates_send_no_more_writes(cluster):
    expect_two_writes_per_create(cluster, calls_stat=False)


@register_case()
def check_stat_of_entry_sends_no_write(cluster):
    cluster.require_call_counters()
    expect_two_writes_per_create(cluster, calls_stat=True)
