"""Nodes that cannot use open_by_handle_at(2), as on a mount without root."""


def start_restricted_node_and_peer(cluster, **volume_settings):
    (peer,) = cluster.start_nodes("peer", **volume_settings)
    prefix = ["setpriv", "--bounding-set", "-dac_read_search"]
    return cluster.mount_node("node", prefix=prefix), peer
