"""More publishing threads must not raise the compare-and-writes of each file."""

import concurrent.futures
import os

from harness import expect_true, register_case

THREAD_COUNT = 96
FILES_PER_THREAD = 2


def publish_files(directory, thread_index):
    for index in range(FILES_PER_THREAD):
        path = f"{directory}/{thread_index}-{index}"
        descriptor = os.open(f"{path}.tmp", os.O_WRONLY | os.O_CREAT | os.O_EXCL)
        os.write(descriptor, b"data")
        os.fsync(descriptor)
        os.close(descriptor)
        os.rename(f"{path}.tmp", path)


def count_caws(cluster, directory, thread_count):
    """Returns the mean number of CAWs per file."""
    os.mkdir(directory)
    first_count = cluster.get_json("fault", "--counters")["total"]["caws"]
    with concurrent.futures.ThreadPoolExecutor(thread_count) as executor:
        list(executor.map(publish_files, [directory] * THREAD_COUNT, range(THREAD_COUNT)))
    count = cluster.get_json("fault", "--counters")["total"]["caws"] - first_count
    return count / (THREAD_COUNT * FILES_PER_THREAD)


@register_case()
def check_backlog_in_one_directory(cluster):
    expect_constant_caws(cluster)


@register_case()
def check_backlog_beyond_the_call_counters(cluster):
    """Bug 3420. A node keeps one counter for each 12 descriptors of its limit."""
    expect_constant_caws(cluster, prefix=("prlimit", "--nofile=240"))


def expect_constant_caws(cluster, prefix=()):
    cluster.require_call_counters()
    [node] = cluster.start_nodes("node", lease_seconds=120, prefix=prefix)
    cluster.inject_fault("--latency", "1ms")
    few_count = count_caws(cluster, f"{node}/few", 4)
    many_count = count_caws(cluster, f"{node}/many", THREAD_COUNT)
    expect_true(
        many_count < 1.15 * few_count,
        f"a file takes {many_count:.2f} CAWs with {THREAD_COUNT} threads, {few_count:.2f} with 4",
    )
