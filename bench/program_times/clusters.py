"""Starts and controls the clusters on which the programs run."""

import contextlib
import dataclasses
import json
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

NODE_COUNT = 8
# Of the modest profile.
LATENCY_SECONDS = 0.001
COMMAND_KINDS = ("reads", "writes", "caws")


@dataclasses.dataclass
class Cluster:
    diskbound: str
    directory: Path

    def run_command(self, *arguments: str) -> None:
        subprocess.check_output(
            [self.diskbound, "cluster", *arguments, "--directory", self.directory]
        )

    def get_device(self) -> str:
        return (self.directory / "device").read_text().strip()

    def list_mounts(self) -> list[Path]:
        return [self.directory / f"mnt/{index}" for index in range(NODE_COUNT)]

    def run_fault(self, *arguments: str) -> bytes:
        return subprocess.check_output([self.diskbound, "fault", self.get_device(), *arguments])

    def count_commands(self, node_index: int) -> dict[str, float]:
        counters = json.loads(self.run_fault("--counters", "--json"))["initiators"]
        return {kind: counters[f"node-{node_index}"][kind] for kind in COMMAND_KINDS}

    def set_latency(self, seconds: float) -> None:
        """Also restarts every node, which empties its caches and its latency estimates."""
        self.run_fault("--profile", "--latency", f"{seconds}s")
        for index, mount in enumerate(self.list_mounts()):
            subprocess.check_call(["umount", mount])
            self.run_command("restart", "--node", str(index))


@contextlib.contextmanager
def start_cluster(diskbound: str, mount_options: str) -> Iterator[Cluster]:
    """Runs fsck at the end. After a failure, the logs stay in the cluster's directory."""
    directory = Path(tempfile.mkdtemp(prefix="diskbound-"))
    directory.chmod(0o755)
    cluster = Cluster(diskbound, directory)
    options = f"--nodes {NODE_COUNT} --profile modest --memory --size 48G -o {mount_options}"
    cluster.run_command("up", *options.split())
    try:
        yield cluster
        cluster.run_command("down", "--keep-disk-server", "--strict")
        subprocess.check_output([diskbound, "fsck", cluster.get_device()])
    finally:
        cluster.run_command("down")
    subprocess.check_call(["rm", "-rf", "--one-file-system", directory])
