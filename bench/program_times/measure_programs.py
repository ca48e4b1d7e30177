"""Times programs on the mounts of one filesystem, a local disk and FUSE's floor.

The first mount writes the inputs and verifies the outputs. Each run uses the next of the others.
"""

import argparse
import contextlib
import dataclasses
import fnmatch
import functools
import json
import os
import shutil
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import sharing
from program_inputs import PACKAGES, PYTHON
from program_table import OPENS, PROGRAMS, Program
from sharing import Figures, check_equal

BUSY_OPENS_NAME = "opens-beside-writers"


def make_public_directory(parent: Path | None) -> Path:
    directory = Path(tempfile.mkdtemp(prefix="programs-", dir=parent))
    directory.chmod(0o777)
    return directory


def make_shared_directory(parents: list[Path]) -> list[Path]:
    name = make_public_directory(parents[0]).name
    return [parent / name for parent in parents]


@contextlib.contextmanager
def mount_ceiling(executable: str, mount: Path) -> Iterator[None]:
    with subprocess.Popen([executable, "16G", mount]) as process:
        try:
            while not mount.is_mount():
                check_equal(f"exit code of {executable}", process.poll(), None)
                time.sleep(0.05)
            yield
        finally:
            process.terminate()


def copy_tree(source: Path, targets: list[Path]) -> None:
    """Copies `source` to one directory, which `targets` name on different nodes."""

    def copy_file(index: int, path: Path) -> None:
        target = targets[index % len(targets)] / path.relative_to(source)
        if path.stat().st_size == 0:
            os.mknod(target, 0o644)
            # Python compares the time of a source with that in its bytecode.
            if path.suffix != ".py":
                return
        shutil.copy2(path, target)

    paths: list[Path] = []
    for directory, _, names in os.walk(source):
        (targets[0] / Path(directory).relative_to(source)).mkdir()
        paths += [Path(directory, name) for name in names]
    with ThreadPoolExecutor(4 * len(targets)) as executor:
        list(executor.map(copy_file, range(len(paths)), paths))


def run_script(script: str, variables: dict[str, Path]) -> bytes:
    user = sharing.UNPRIVILEGED_ID if os.geteuid() == 0 else None
    environment = {name: str(path) for name, path in variables.items()}
    return subprocess.check_output(
        ["bash", "-euo", "pipefail", "-c", script],
        env={"PATH": os.defpath, "HOME": "/", "OPENBLAS_NUM_THREADS": "1", **environment},
        cwd="/",
        user=user,
        group=user,
        extra_groups=[] if user else None,
    )


@dataclasses.dataclass
class DiskServer:
    diskbound: str
    device: str

    def run_fault(self, *arguments: str) -> bytes:
        return subprocess.check_output([self.diskbound, "fault", self.device, *arguments])

    def count_commands(self, node_index: int) -> Figures:
        counters = json.loads(self.run_fault("--counters", "--json"))["initiators"]
        return {kind: counters[f"node-{node_index}"][kind] for kind in ("reads", "writes", "caws")}


@dataclasses.dataclass
class Filesystem:
    # One directory as each node sees it, and a directory on the local disk.
    roots: list[Path]
    local_root: Path
    disk_server: DiskServer | None = None

    def get_node_index(self, run_index: int) -> int:
        return 1 + run_index % (len(self.roots) - 1) if len(self.roots) > 1 else 0

    def copy_input(self, run_count: int, program: Program) -> None:
        if "$INPUT" in program.command:
            roots = [self.roots[0], *self.roots[1 + run_count :]]
            source = self.local_root / program.write_input.__name__
            copy_tree(source, [root / program.name for root in roots])

    def run_program(self, program: Program, run_index: int) -> tuple[Figures, bytes]:
        """Returns the figures of one run, and what the program's check has printed."""
        outputs = make_shared_directory(self.roots)
        local_output = make_public_directory(self.local_root)

        def run_on_node(node_index: int, script: str) -> bytes:
            variables = {
                "INPUT": self.roots[node_index] / program.name,
                "OUTPUT": outputs[node_index],
                "LOCAL_INPUT": self.local_root / program.write_input.__name__,
                "LOCAL_OUTPUT": local_output,
            }
            return run_script(script, variables)

        run_on_node(0, program.setup)
        node_index = self.get_node_index(run_index)
        initial_counts = self.disk_server.count_commands(node_index) if self.disk_server else {}
        start_time = time.monotonic()
        run_on_node(node_index, f'exec >"$LOCAL_OUTPUT/stdout"; {program.command}')
        figures = {"seconds": time.monotonic() - start_time}
        if self.disk_server:
            for kind, count in self.disk_server.count_commands(node_index).items():
                figures[kind] = count - initial_counts[kind]
        return figures, run_on_node(0, program.check)


def measure_program(
    program: Program, filesystems: dict[str, Filesystem], run_count: int
) -> Figures:
    runs: dict[str, list[Figures]] = {name: [] for name in filesystems}
    # This run also warms the local disk's cache.
    _, expected = filesystems["local"].run_program(program, 0)
    for run_index in range(run_count):
        for name, filesystem in filesystems.items():
            figures, output = filesystem.run_program(program, run_index)
            check_equal(f"output of {program.name} on {name}", output, expected)
            runs[name].append(figures)
    return {
        f"{name}_{key}": statistics.median(run[key] for run in runs[name])
        for name in runs
        for key in runs[name][0]
    } | {"mounts_max_seconds": max(run["seconds"] for run in runs["mounts"])}


def print_row(*cells: object) -> None:
    print("|", " | ".join(map(str, cells)), "|", flush=True)


def print_header(*titles: str) -> None:
    print()
    print_row(*titles)
    print_row(*["---"] * len(titles))


def print_program(program: Program, figures: Figures) -> None:
    seconds, local_seconds = figures["mounts_seconds"], figures["local_seconds"]
    command_counts = [figures.get(f"mounts_{kind}") for kind in ("reads", "writes", "caws")]
    print_row(
        program.name,
        f"{local_seconds:.3f}",
        f"{seconds:.3f} ({figures['mounts_max_seconds']:.3f})",
        f"{figures['floor_seconds'] / local_seconds:.1f}",
        f"{seconds / local_seconds:.1f}",
        program.target,
        f"{seconds * 1000 / program.file_count:.2f}" if program.file_count else "",
        "; ".join(f"{count:.0f}" for count in command_counts if count is not None),
    )


def measure_busy_opens(filesystems: dict[str, Filesystem]) -> Figures:
    """Runs OPENS while two other nodes add files to its directory."""
    mounts = filesystems["mounts"]
    stopped = threading.Event()
    creation_times: list[float] = []

    def add_files(root: Path) -> None:
        while not stopped.is_set():
            os.mknod(root / OPENS.name / os.urandom(8).hex())
            creation_times.append(time.monotonic())

    _, expected = filesystems["local"].run_program(OPENS, 0)
    with ThreadPoolExecutor() as executor:
        writers = executor.map(add_files, [mounts.roots[0], mounts.roots[-1]])
        try:
            time.sleep(2)
            start_time = time.monotonic()
            figures, output = mounts.run_program(OPENS, 0)
        finally:
            stopped.set()
        list(writers)
    check_equal(f"output of {BUSY_OPENS_NAME}", output, expected)
    seconds = figures["seconds"]
    offsets = [creation_time - start_time for creation_time in creation_times]
    return {
        "seconds": seconds,
        "creates_per_second_before": sum(-1 <= offset < 0 for offset in offsets),
        "creates_per_second": sum(0 <= offset < seconds for offset in offsets) / seconds,
    }


def measure_sharing(name: str, filesystems: dict[str, Filesystem]) -> Figures:
    if name == BUSY_OPENS_NAME:
        return measure_busy_opens(filesystems)
    mounts = filesystems["mounts"]
    with contextlib.ExitStack() as stack:
        if name == sharing.SLOW_NODE_WORKLOAD and mounts.disk_server:
            mounts.disk_server.run_fault("--initiator", "node-0", "--latency", "20ms")
            stack.callback(mounts.disk_server.run_fault, "--clear")
        figures = sharing.WORKLOADS[name](make_shared_directory(mounts.roots[:8]))
    return figures


def prepare_inputs(
    programs: list[Program], filesystems: dict[str, Filesystem], run_count: int
) -> None:
    writers = {program.write_input.__name__: program.write_input for program in programs}

    def write_input(name: str) -> None:
        directory = filesystems["local"].local_root / name
        directory.mkdir()
        writers[name](directory)

    with ThreadPoolExecutor() as executor:
        list(executor.map(write_input, writers))
        copies = [
            executor.map(functools.partial(filesystem.copy_input, run_count), programs)
            for filesystem in filesystems.values()
        ]
        for results in copies:
            list(results)


def measure_all(
    arguments: argparse.Namespace, names: list[str], filesystems: dict[str, Filesystem]
) -> dict[str, Figures]:
    programs = [program for program in PROGRAMS if program.name in names]
    sharing_names = [name for name in names if name in (*sharing.WORKLOADS, BUSY_OPENS_NAME)]
    needs_siblings = BUSY_OPENS_NAME in names and OPENS not in programs
    prepare_inputs(programs + [OPENS] * needs_siblings, filesystems, arguments.runs)
    report = {}
    if programs:
        time.sleep(arguments.settle_seconds)
        print_header(
            *("program", "local (s)", "mounts (s), median (worst)", "floor / local"),
            *("mounts / local", "target", "ms per file", "reads; writes; CAWs"),
        )
    for program in programs:
        report[program.name] = measure_program(program, filesystems, arguments.runs)
        print_program(program, report[program.name])
    if sharing_names:
        print_header("workload of several nodes", "figures")
    for name in sharing_names:
        figures = report[name] = measure_sharing(name, filesystems)
        print_row(name, ", ".join(f"{key} {round(value, 2)}" for key, value in figures.items()))
    return report


def select_names(patterns: str) -> list[str]:
    names = [*(program.name for program in PROGRAMS), BUSY_OPENS_NAME, *sharing.WORKLOADS]
    matches = [fnmatch.filter(names, pattern) for pattern in patterns.split(",")]
    if not all(matches):
        raise argparse.ArgumentTypeError(f"expected patterns that match some of {' '.join(names)}")
    return [name for name in names if any(name in matched for matched in matches)]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("bench/programs", description=__doc__)
    parser.add_argument("mounts", metavar="MOUNT", nargs="+", type=Path)
    parser.add_argument("--only", default="*", type=select_names, help="rows, as in 'cog,*-in'")
    parser.add_argument("--runs", default=1, type=int, choices=range(1, 8), help="per program")
    parser.add_argument("--settle-seconds", default=20, type=float, help="minimum age of inputs")
    parser.add_argument("--device", help="the disk server of the mounts, which are node-0 and up")
    for name in ("--diskbound", "--ceiling", "--report"):
        parser.add_argument(name, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    for mount in arguments.mounts:
        if not mount.is_dir():
            parser.error(f"MOUNT {mount} is not a directory")
    has_modules = subprocess.call([PYTHON, "-c", "import h5py, osgeo, rasterio, zarr"]) == 0
    if not has_modules or not all(map(shutil.which, ("gdalinfo", "rsync", "sqlite3", "unzip"))):
        parser.error(f"a program is missing; run: apt-get install {PACKAGES}")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    names = [
        name for name in arguments.only if arguments.device or name != sharing.SLOW_NODE_WORKLOAD
    ]
    os.umask(0o022)
    with contextlib.ExitStack() as stack:
        local_root = make_public_directory(None)
        stack.callback(shutil.rmtree, local_root)
        floor_root = make_public_directory(local_root)
        stack.enter_context(mount_ceiling(arguments.ceiling, floor_root))
        roots = make_shared_directory([mount.resolve() for mount in arguments.mounts])
        disk_server = DiskServer(arguments.diskbound, arguments.device)
        filesystems = {
            "local": Filesystem([make_public_directory(local_root)], local_root),
            "floor": Filesystem([floor_root], local_root),
            "mounts": Filesystem(roots, local_root, disk_server if arguments.device else None),
        }
        report = measure_all(arguments, names, filesystems)
    Path(arguments.report).write_text(json.dumps(report, indent=2))


if __name__ == "__main__":
    main()
