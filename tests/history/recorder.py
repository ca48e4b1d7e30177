#!/usr/bin/env python3
"""Runs the workloads on one mount and reports every operation to a collector."""

import argparse
import concurrent.futures
import contextlib
import os
import random
import signal
import threading

from cache_workloads import (
    DelegatedLockWorkload,
    MappingWorkload,
    PermissionWorkload,
    RareOverwriteWorkload,
    RareReplaceWorkload,
    TemporaryNameListingWorkload,
    TemporaryNameWorkload,
)
from client import ROOT_NAME, Client
from contents_workloads import (
    QueuedLockWorkload,
    SettledDirectoryReadWorkload,
    SettledDirectoryWorkload,
)
from file_workloads import (
    AppendWorkload,
    FillWorkload,
    LockWorkload,
    OverwriteWorkload,
    ReplaceWorkload,
    RewriteWorkload,
    SceneWorkload,
    TileWorkload,
)
from history import load_history
from namespace_workloads import (
    AttributeWorkload,
    MoveWorkload,
    NameListingWorkload,
    NameWorkload,
    SubtreeWorkload,
)
from publish_workloads import LibraryWorkload, UnnamedFileWorkload
from shared_workloads import AppendLockWorkload, FollowedLogWorkload, FollowerWorkload

WORKLOADS = {
    workload.name: workload
    for workload in (
        NameWorkload,
        AttributeWorkload,
        SubtreeWorkload,
        MoveWorkload,
        ReplaceWorkload,
        TileWorkload,
        SceneWorkload,
        UnnamedFileWorkload,
        LibraryWorkload,
        OverwriteWorkload,
        RewriteWorkload,
        AppendWorkload,
        LockWorkload,
    )
}
LISTING_WORKLOAD = NameListingWorkload
# These replace the others, because they need root and Linux 6.6.
if os.environ.get("HISTORY_WORKLOADS") == "caches":
    WORKLOADS = {
        workload.name: workload
        for workload in (
            TemporaryNameWorkload,
            MappingWorkload,
            PermissionWorkload,
            RareReplaceWorkload,
            RareOverwriteWorkload,
            DelegatedLockWorkload,
        )
    }
    LISTING_WORKLOAD = TemporaryNameListingWorkload
elif os.environ.get("HISTORY_WORKLOADS") == "contents":
    WORKLOADS = {
        workload.name: workload
        for workload in (SettledDirectoryWorkload, QueuedLockWorkload)
    }
    LISTING_WORKLOAD = SettledDirectoryReadWorkload
elif os.environ.get("HISTORY_WORKLOADS") == "shared":
    WORKLOADS = {
        workload.name: workload
        for workload in (FollowedLogWorkload, AppendLockWorkload)
    }
    LISTING_WORKLOAD = FollowerWorkload


def create_directories(mount_point):
    previous_umask = os.umask(0)
    for workload in WORKLOADS.values():
        for directory in workload.directories:
            os.makedirs(os.path.join(mount_point, ROOT_NAME, directory))
        if hasattr(workload, "create_files"):
            workload().create_files(os.path.join(mount_point, ROOT_NAME))
    os.umask(previous_umask)


def run_concurrently(function, arguments):
    with concurrent.futures.ThreadPoolExecutor(len(arguments)) as executor:
        return list(executor.map(function, arguments))


def record_load(collector_address, mount_point, node_index, node_count, fills_volume):
    """Runs one client per workload, and two that only list, until SIGTERM."""
    stop_event = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop_event.set())

    def run_client(workload_class):
        workload = workload_class()
        client = Client(collector_address, mount_point, node_index, node_count)
        with contextlib.closing(client):
            while not stop_event.is_set():
                if client.open_root():
                    workload.run_step(client)
                else:
                    stop_event.wait(0.05)

    workload_classes = [*WORKLOADS.values(), LISTING_WORKLOAD, LISTING_WORKLOAD]
    if fills_volume:
        workload_classes.append(FillWorkload)
    run_concurrently(run_client, workload_classes)


def record_final_reads(collector_address, mount_points, history_path):
    """Reads every key of the history once. No other client may be running."""
    history = load_history(history_path)
    keys = sorted(
        {(call.workload, call.key) for call in history if call.workload in WORKLOADS}
    )
    client_count = max(8, len(mount_points))

    def read_keys(index):
        client = Client(
            collector_address, mount_points[index % len(mount_points)], "final", 1
        )
        with contextlib.closing(client):
            if not client.open_root():
                raise RuntimeError(f"cannot open {ROOT_NAME} in {client.mount_point}")
            for workload_name, key in keys[index::client_count]:
                client.record_call(WORKLOADS[workload_name](), key, "read_final")

    run_concurrently(read_keys, range(client_count))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mount_point")
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("prepare", help="create the directories, once per volume")
    load = commands.add_parser("load", help="run until SIGTERM")
    load.add_argument("collector", metavar="HOST:PORT")
    load.add_argument("node_index", type=int)
    load.add_argument("node_count", type=int)
    load.add_argument(
        "--fill", action="store_true", help="also fill the volume repeatedly"
    )
    load.add_argument(
        "--seed", type=int, help="use each seed once per history; default: random"
    )
    final = commands.add_parser(
        "final", help="read every key after all loads have ended"
    )
    final.add_argument("collector", metavar="HOST:PORT")
    final.add_argument("history_path")
    options = parser.parse_args()
    if options.command == "prepare":
        create_directories(options.mount_point)
    elif options.command == "load":
        if options.seed is not None:
            random.seed(f"{options.seed}/{options.node_index}")
        record_load(
            options.collector,
            options.mount_point,
            options.node_index,
            options.node_count,
            options.fill,
        )
    else:
        record_final_reads(
            options.collector, [options.mount_point], options.history_path
        )


if __name__ == "__main__":
    main()
