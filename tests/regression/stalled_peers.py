"""Faults that stop one duty of a node whose heartbeats continue."""

import os

from lun_file import SLOT_AREA_SECTOR_COUNT, SLOT_TABLE_SECTOR

DEFAULT_SLOT_COUNT = 256


def get_request_list_sector(cluster, name):
    (slot,) = (node["slot"] for node in cluster.get_json("status")["nodes"] if node["name"] == name)
    return SLOT_TABLE_SECTOR + DEFAULT_SLOT_COUNT + slot * SLOT_AREA_SECTOR_COUNT


def stall_request_polls(cluster, name):
    sector = get_request_list_sector(cluster, name)
    cluster.inject_fault("--initiator", name, "--kind", "read", "--sectors", sector, "--stall")


def stall_writer(cluster, name, path):
    """The node takes the write lock of `path`, and cannot commit."""
    descriptor = os.open(path, os.O_WRONLY)
    cluster.inject_fault("--initiator", name, "--kind", "write", "--stall")
    os.pwrite(descriptor, b"new", 0)
