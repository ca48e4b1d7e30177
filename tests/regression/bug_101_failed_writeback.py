"""Mapped stores whose writeback fails are lost writes."""

import os

from harness import expect_equal, expect_true, get_outcome, register_case
from mapped_stores import fill_volume, free_volume, map_new_file
from system_calls import MIB, PAGE_SIZE


def store_to_full_volume(cluster, size):
    writer, peer = cluster.start_nodes("writer", "peer", size="128M", lease_seconds=10)
    client = cluster.start_client()
    mapping = client.run_call(map_new_file, f"{writer}/scene.tmp", size)
    fill_volume(writer)
    client.run_call(mapping.store_bytes, 0, b"x" * mapping.size)
    return writer, peer, client, mapping


@register_case()
def check_file_is_marked(cluster):
    writer, peer, client, mapping = store_to_full_volume(cluster, 4 * MIB)
    client.run_call(mapping.unmap_pages)
    free_volume(writer)
    for root in (writer, peer):
        expect_equal(get_outcome(os.rename, f"{root}/scene.tmp", f"{root}/scene"), "EIO", "rename")


@register_case()
def check_mapping_does_not_revert(cluster):
    _, peer, client, mapping = store_to_full_volume(cluster, 8 * PAGE_SIZE)
    os.stat(f"{peer}/scene.tmp")
    outcome = client.get_outcome(mapping.load_bytes, mapping.size - 1, 1)
    expect_true(outcome in (b"x", "SIGBUS"), f"a load gave {outcome}")
