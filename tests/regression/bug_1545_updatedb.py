"""plocate's daily job walked the whole volume on every host."""

import re
import shlex
import shutil

from framework import CaseSkipped
from harness import expect_equal, register_case, write_file
from packaged_files import PACKAGING_DIRECTORY

DROP_IN = PACKAGING_DIRECTORY / "systemd/plocate-updatedb.service.d/diskbound.conf"


@register_case()
def check_daily_job_omits_volume(cluster):
    if not shutil.which("plocate"):
        raise CaseSkipped("plocate is not installed")
    (node,) = cluster.start_nodes("node", lease_seconds=20)
    for directory in (node, cluster.directory):
        write_file(f"{directory}/tile.png", b"")
    command = shlex.split(re.findall(r"^ExecStart=(.+)", DROP_IN.read_text(), re.MULTILINE)[0])
    database = f"{cluster.directory}/database"
    cluster.run_command(
        *command,
        *["--prunepaths", "", "--prune-bind-mounts", "no", "--require-visibility", "no"],
        *["--database-root", cluster.directory, "--output", database],
    ).check_returncode()
    paths = cluster.run_command("plocate", "--database", database, "tile.png").stdout.split()
    expect_equal(paths, [f"{cluster.directory}/tile.png"], "the indexed files")
