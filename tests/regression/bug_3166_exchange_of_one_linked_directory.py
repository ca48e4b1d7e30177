"""Q3: RENAME_EXCHANGE gives no false EDQUOT if only the directory that leaves has hard links."""

import ctypes
import os

from harness import expect_equal, get_outcome, register_case, write_file
from snapshot_commands import run_diskbound
from system_calls import libc

AT_FDCWD = -100
RENAME_EXCHANGE = 2


def exchange_paths(first, second):
    if (
        libc.renameat2(
            AT_FDCWD, first.encode(), AT_FDCWD, second.encode(), RENAME_EXCHANGE
        )
        != 0
    ):
        raise OSError(ctypes.get_errno(), "renameat2")


@register_case()
def check_exchange_within_quota(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    os.mkdir(f"{root}/p")
    run_diskbound(cluster, "project", "create", f"{root}/p")
    run_diskbound(cluster, "quota", "set", f"{root}/p", "--bytes", "4M")
    directories = (f"{root}/p/current", f"{root}/next")
    for directory in directories:
        os.mkdir(directory)
        write_file(f"{directory}/file", bytes(3 << 20))
        if directory == directories[0] and not cluster.is_control:
            os.link(f"{directory}/file", f"{directory}/link")
    expect_equal(get_outcome(exchange_paths, *directories), "ok", "the exchange")
