"""Queries must work while a full thin pool refuses every write."""

import os

from harness import expect_equal, get_outcome, read_file, register_case, write_file


@register_case()
def check_chdir(cluster):
    [node] = cluster.start_nodes("node", lease_seconds=20)
    os.mkdir(f"{node}/tiles")
    cluster.inject_fault("--no-space")
    expect_equal(get_outcome(os.chdir, f"{node}/tiles"), "ok", "chdir")


@register_case()
def check_read_beside_unfinished_publish(cluster):
    writer, reader = cluster.start_nodes("writer", "reader", lease_seconds=60)
    write_file(f"{writer}/tile", b"old")
    write_file(f"{writer}/tile.tmp", b"new")
    cluster.inject_fault("--no-space")
    expect_equal(get_outcome(read_file, f"{reader}/tile"), b"old", "the published file")


@register_case(wrong_result="the listing: 'ENOSPC',")
def check_listing_beside_unfinished_publish(cluster):
    writer, reader = cluster.start_nodes("writer", "reader", lease_seconds=60)
    write_file(f"{writer}/tile.tmp", b"new")
    cluster.inject_fault("--no-space")
    expect_equal(get_outcome(os.listdir, reader), ["tile.tmp"], "the listing")
