"""Some cases need a kernel whose sendfile bypasses the page cache. `make test-sendfile` runs one."""

from framework import CaseSkipped


def has_sendfile_warning(cluster):
    return any("host sendfile:" in cluster.read_log(name) for name in cluster.node_process_ids)


def require_direct_sendfile(cluster):
    """Skips the case if the host check of one of its nodes has warned."""
    if has_sendfile_warning(cluster):
        raise CaseSkipped("this kernel serves sendfile from its page cache; run make test-sendfile")
