"""`repair` cannot free the name of a file whose last change a lost journal leaves undecided."""

import os
import signal

from harness import expect_equal, register_case, write_file
from lun_file import LunFile


@register_case(is_open=True)
def check_repair_isolates_undecided_file(cluster):
    lun = LunFile(cluster)
    crashed, peer = cluster.mount_node("crashed"), cluster.mount_node("peer")
    write_file(f"{peer}/file", b"synced")
    os.chmod(f"{crashed}/file", 0o600)
    cluster.stop_node("crashed", signal.SIGKILL)
    lun.zero_sectors(lun.find_first_journal())
    result = cluster.run_command(cluster.binary, "repair", f"{peer}/file")
    expect_equal(result.stderr, "", "the error of repair")
