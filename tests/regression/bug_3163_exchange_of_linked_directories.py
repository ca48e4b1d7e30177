"""Q3: RENAME_EXCHANGE of two directories of equal usage gives EDQUOT if they have hard links.

In the variant `leaving`, only the directory that leaves the project has them (bug 3166).
"""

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


@register_case("both", "leaving")
def check_exchange_within_quota(cluster, variant):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    os.mkdir(f"{root}/p")
    run_diskbound(cluster, "project", "create", f"{root}/p")
    run_diskbound(cluster, "quota", "set", f"{root}/p", "--bytes", "4M")
    directories = (f"{root}/p/current", f"{root}/next")
    for directory in directories:
        os.mkdir(directory)
        write_file(f"{directory}/file", bytes(3 << 20))
        has_link = variant == "both" or directory == directories[0]
        if has_link and not cluster.is_control:
            os.link(f"{directory}/file", f"{directory}/link")
    expect_equal(get_outcome(exchange_paths, *directories), "ok", "the exchange")
