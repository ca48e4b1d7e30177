#!/usr/bin/env python3
"""Kills one node and pauses another under a publishing load, and prints what the survivors wait.

Other options go to `diskbound cluster up`, for example --reservations or --profile flash.
"""

import argparse
import concurrent.futures
import itertools
import os
import time

from client import open_descriptor
from cluster import start_cluster, start_file_holder
from contents import encode_value, write_all

KILLED_NODE = 0
PAUSED_NODE = 1
FAULT_DELAY_SECONDS = 5
TILE_SIZE = 16_384


def publish_tiles(directory, client_index, end_time):
    """Returns (start time, duration) of each create, write, fsync, close and rename."""
    samples = []
    for count in itertools.count():
        start_time = time.monotonic()
        if start_time >= end_time:
            return samples
        path = directory / f"{client_index}-{count}"
        with open_descriptor(f"{path}.new", os.O_CREAT | os.O_WRONLY) as descriptor:
            write_all(descriptor, encode_value(count + 1, TILE_SIZE))
            os.fsync(descriptor)
        os.rename(f"{path}.new", path)
        samples.append((start_time, time.monotonic() - start_time))


def print_latencies(label, durations, period):
    durations = sorted(durations)
    print(
        f"{label}: {len(durations) / period:.0f} publishes/s, "
        f"median {durations[len(durations) // 2] * 1000:.1f} ms, "
        f"p99 {durations[len(durations) * 99 // 100] * 1000:.1f} ms, "
        f"maximum {durations[-1] * 1000:.1f} ms"
    )


def measure_dirty_file_wait(cluster):
    """Injects both faults, and reads a file that the killed node had just written."""
    with start_file_holder() as call:
        path = cluster.mount_points[KILLED_NODE] / "dirty"
        call(os.write, call(os.open, path, os.O_CREAT | os.O_WRONLY), b"dirty")
        cluster.control_member("kill", KILLED_NODE)
    start_time = time.monotonic()
    cluster.control_member("pause", PAUSED_NODE)
    contents = (cluster.mount_points[-1] / "dirty").read_bytes()
    print(
        f"read of the dirty file: {contents} after {time.monotonic() - start_time:.2f} s"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--clients-per-node", type=int, default=2)
    parser.add_argument("--lease-seconds", type=int, default=20)
    options, cluster_arguments = parser.parse_known_args()
    node_indexes = list(range(options.nodes)) * options.clients_per_node
    period = options.lease_seconds * 1.25

    with (
        concurrent.futures.ProcessPoolExecutor(len(node_indexes)) as executor,
        start_cluster(
            options.nodes, options.lease_seconds, *cluster_arguments
        ) as cluster,
    ):
        (cluster.mount_points[0] / "tiles").mkdir()
        fault_time = time.monotonic() + FAULT_DELAY_SECONDS
        futures = [
            executor.submit(
                publish_tiles,
                cluster.mount_points[node] / "tiles",
                index,
                fault_time + period,
            )
            for index, node in enumerate(node_indexes)
        ]
        time.sleep(fault_time - time.monotonic())
        measure_dirty_file_wait(cluster)
        samples = [
            sample
            for node, future in zip(node_indexes, futures, strict=True)
            if node not in (KILLED_NODE, PAUSED_NODE)
            for sample in future.result()
        ]
        before = [
            duration for start, duration in samples if start + duration < fault_time
        ]
        after = [
            duration for start, duration in samples if start + duration >= fault_time
        ]
        print_latencies("survivors before the faults", before, FAULT_DELAY_SECONDS)
        print_latencies("survivors after the faults", after, period)


if __name__ == "__main__":
    main()
