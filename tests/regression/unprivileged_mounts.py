"""Nodes that fail the host check, as one without root does."""

from transfer_calls import NO_PTRACE_PREFIX

HIDE_LOOP_DEVICES = 'mount --bind /dev/null /dev/loop-control && exec "$@"'
# By what the node lacks.
RESTRICTION_PREFIXES = {
    "loop_device": ["unshare", "--mount", "sh", "-c", HIDE_LOOP_DEVICES, "sh"],
    "dac_read_search": ["setpriv", "--bounding-set", "-dac_read_search"],
    "sys_ptrace": NO_PTRACE_PREFIX,
}


def mount_restricted_node(cluster, name, restriction, mount_options=""):
    """Returns a path of the mount point."""
    path = cluster.mount_node(name, mount_options, RESTRICTION_PREFIXES[restriction])
    has_own_mounts = restriction == "loop_device"
    return f"/proc/{cluster.node_process_ids[name]}/root{path}" if has_own_mounts else path


def start_restricted_node_and_peer(cluster, **volume_settings):
    """The node cannot use open_by_handle_at(2), and allows shared mappings nevertheless."""
    (peer,) = cluster.start_nodes("peer", **volume_settings)
    return mount_restricted_node(cluster, "node", "dac_read_search", "allow_unsupported_host"), peer
