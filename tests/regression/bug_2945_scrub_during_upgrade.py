"""scrub reports no damage in the root directory of a volume whose upgrade is unfinished."""

import os
import signal

from frozen_volumes import serve_frozen_volume
from harness import expect_true, register_case, wait_until

SUPERBLOCK_COPY_SECTOR = 128


@register_case()
def check_unfinished_upgrade_is_no_damage(cluster):
    serve_frozen_volume(cluster, "release-6eb1039")
    if cluster.is_control:
        cluster.run_tool("upgrade", "--hosts-were-reset")
    else:
        # The first write of this sector is a trial. The second follows the superblock's conversion.
        sectors = f"{SUPERBLOCK_COPY_SECTOR}-{SUPERBLOCK_COPY_SECTOR}"
        cluster.inject_fault("--hold", "--kind", "caw", "--sectors", sectors, "--skip", 1)
        upgrade = cluster.start_process(
            cluster.binary, "upgrade", cluster.device, "--hosts-were-reset"
        )
        wait_until(lambda: cluster.get_json("fault")["held"], "the superblock is converted")
        os.kill(upgrade, signal.SIGKILL)
        cluster.wait_for_exit(upgrade)
        cluster.clear_faults()

    result = cluster.run_tool("scrub", check=False)
    findings = [line for line in result.stdout.splitlines() if not line.startswith("lost writes")]
    description = f"scrub exited with {result.returncode}: {' '.join(findings)}"
    expect_true(result.returncode in (0, 8), description)
