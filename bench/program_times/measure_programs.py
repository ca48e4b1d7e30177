"""Times programs on a cluster filesystem, a local disk and an in-memory FUSE filesystem.

The first mount writes the inputs and verifies the outputs. Each run uses the next of the others.
"""

import argparse
import contextlib
import dataclasses
import fnmatch
import functools
import json
import os
import queue
import shutil
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import clusters
import sharing
from program_inputs import EXECUTABLES, PACKAGES, PYTHON, SEARCH_PATH
from program_table import OPENS, PROGRAMS, Program
from sharing import Figures, check_equal
from system_calls import TRACE_COMMAND, SystemCall, count_round_trips, parse_trace

BUSY_OPENS_NAME = "opens-beside-writers"
# Long enough for CPU time to be a small part of a round trip.
TRACE_LATENCY_SECONDS = 0.01
MOUNT_OPTIONS = {"default": "read_leases=off", "leases": "read_leases=on"}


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


def run_script(script: str, variables: dict[str, Path], wrapper: list[str]) -> bytes:
    user = sharing.UNPRIVILEGED_ID if os.geteuid() == 0 else None
    environment = {name: str(path) for name, path in variables.items()}
    return subprocess.check_output(
        [*wrapper, "bash", "-euo", "pipefail", "-c", script],
        env={"PATH": SEARCH_PATH, "HOME": "/", "OPENBLAS_NUM_THREADS": "1", **environment},
        cwd="/",
        user=user,
        group=user,
        extra_groups=[] if user else None,
    )


@dataclasses.dataclass
class Run:
    figures: Figures
    # What the program's check has printed.
    output: bytes
    # Empty unless the run was traced.
    calls: list[SystemCall]


@dataclasses.dataclass
class Filesystem:
    # One directory as each node sees it, and a directory on the local disk.
    roots: list[Path]
    local_root: Path
    cluster: clusters.Cluster | None = None

    def get_node_index(self, run_index: int) -> int:
        return 1 + run_index % (len(self.roots) - 1) if len(self.roots) > 1 else 0

    def copy_input(self, run_count: int, program: Program) -> None:
        if "$INPUT" in program.command:
            roots = [self.roots[0], *self.roots[1 + run_count :]]
            source = self.local_root / program.write_input.__name__
            copy_tree(source, [root / program.name for root in roots])

    def run_program(self, program: Program, run_index: int, is_traced: bool = False) -> Run:
        outputs = make_shared_directory(self.roots)
        local_output = make_public_directory(self.local_root)
        scratch = make_public_directory(self.local_root)

        def run_on_node(node_index: int, script: str, *wrapper: str) -> bytes:
            variables = {
                "INPUT": self.roots[node_index] / program.name,
                "OUTPUT": outputs[node_index],
                "LOCAL_INPUT": self.local_root / program.write_input.__name__,
                "LOCAL_OUTPUT": local_output,
                "SCRATCH": scratch,
            }
            return run_script(script, variables, list(wrapper))

        run_on_node(0, program.setup)
        node_index = self.get_node_index(run_index)
        wrapper = [*TRACE_COMMAND, f"--output={scratch}/trace"] if is_traced else []
        initial_counts = self.cluster.count_commands(node_index) if self.cluster else {}
        start_time = time.monotonic()
        run_on_node(node_index, f'exec >"$LOCAL_OUTPUT/stdout"; {program.command}', *wrapper)
        figures = {"seconds": time.monotonic() - start_time}
        if self.cluster:
            for kind, count in self.cluster.count_commands(node_index).items():
                figures[kind] = count - initial_counts[kind]
        calls = parse_trace(scratch / "trace", self.roots[node_index]) if is_traced else []
        output = run_on_node(0, program.check)
        shutil.rmtree(local_output)
        shutil.rmtree(scratch)
        return Run(figures, output, calls)


def select_measured(filesystems: dict[str, Filesystem]) -> dict[str, Filesystem]:
    return {name: value for name, value in filesystems.items() if name not in ("local", "fuse")}


def measure_program(
    program: Program, filesystems: dict[str, Filesystem], run_count: int
) -> Figures:
    runs: dict[str, list[Figures]] = {name: [] for name in filesystems}
    # This run also warms the local disk's cache.
    expected = filesystems["local"].run_program(program, 0)
    for run_index in range(run_count):
        for name, filesystem in filesystems.items():
            run = filesystem.run_program(program, run_index)
            check_equal(f"output of {program.name} on {name}", run.output, expected.output)
            runs[name].append(run.figures)
    figures = {
        f"{name}_{key}": statistics.median(run[key] for run in runs[name])
        for name in runs
        for key in runs[name][0]
    }
    for name, own_runs in runs.items():
        figures[f"{name}_max_seconds"] = max(run["seconds"] for run in own_runs)
    # A program's calls depend on the filesystem, for example on st_blksize.
    measured = next(iter(select_measured(filesystems).values()))
    calls = measured.run_program(program, 0, is_traced=True).calls
    figures["call_count"] = sum(call.observes_filesystem for call in calls)
    figures["floor_seconds"] = (
        figures["local_seconds"] + figures["call_count"] * clusters.LATENCY_SECONDS
    )
    return figures


def print_row(*cells: object) -> None:
    print("|", " | ".join(map(str, cells)), "|", flush=True)


def print_header(*titles: str) -> None:
    print()
    print_row(*titles)
    print_row(*["---"] * len(titles))


def time_programs(
    programs: list[Program], filesystems: dict[str, Filesystem], run_count: int
) -> dict[str, Figures]:
    names = list(select_measured(filesystems))
    print_header(
        *("program", "calls", "local (s)", "FUSE (s)", "floor (s)"),
        *(f"{name} (s), median (worst)" for name in names),
        *(f"{names[0]} / floor", "reads; writes; CAWs"),
    )
    report = {}
    for program in programs:
        figures = report[program.name] = measure_program(program, filesystems, run_count)
        counts = [figures.get(f"{names[0]}_{kind}") for kind in clusters.COMMAND_KINDS]
        print_row(
            program.name,
            figures["call_count"],
            *(f"{figures[f'{name}_seconds']:.2f}" for name in ("local", "fuse", "floor")),
            *(
                f"{figures[f'{name}_seconds']:.2f} ({figures[f'{name}_max_seconds']:.2f})"
                for name in names
            ),
            f"{figures[f'{names[0]}_seconds'] / figures['floor_seconds']:.1f}",
            "; ".join(f"{count:.0f}" for count in counts if count is not None),
        )
    means = [
        statistics.geometric_mean(figures[f"{name}_seconds"] for figures in report.values())
        for name in ("local", "fuse", "floor", *names)
    ]
    ratio = means[3] / means[2]
    print_row("geometric mean", "", *(f"{mean:.2f}" for mean in means), f"{ratio:.1f}", "")
    return report


def trace_programs(
    programs: list[Program], filesystems: dict[str, Filesystem], settle_seconds: float
) -> dict[str, Figures]:
    """Counts round trips. Each node runs one program at a time, which mostly waits for the LUN."""
    measured = select_measured(filesystems)
    idle_indexes = queue.SimpleQueue[int]()
    for index in range(clusters.NODE_COUNT - 1):
        idle_indexes.put(index)

    def trace_program(program: Program) -> list[Run]:
        expected = filesystems["local"].run_program(program, 0)
        index = idle_indexes.get()
        try:
            runs = [value.run_program(program, index, True) for value in measured.values()]
        finally:
            idle_indexes.put(index)
        for run in runs:
            check_equal(f"traced output of {program.name}", run.output, expected.output)
        return runs

    for filesystem in measured.values():
        if filesystem.cluster:
            filesystem.cluster.set_latency(TRACE_LATENCY_SECONDS)
    time.sleep(settle_seconds)
    print_header(
        *("program", "calls", *(f"round trips, {name}" for name in measured)),
        *("per call", "largest parts: calls, round trips"),
    )
    report: dict[str, Figures] = {}
    with ThreadPoolExecutor(clusters.NODE_COUNT - 1) as executor:
        for program, runs in zip(programs, executor.map(trace_program, programs)):
            profiles = [count_round_trips(run.calls, TRACE_LATENCY_SECONDS) for run in runs]
            totals = [sum(count for _, count in profile.values()) for profile in profiles]
            call_count = sum(call.observes_filesystem for call in runs[0].calls)
            parts = [f"{name} {a}, {b}" for name, (a, b) in list(profiles[0].items())[:6] if b]
            ratio = f"{totals[0] / call_count:.2f}"
            print_row(program.name, call_count, *totals, ratio, "; ".join(parts))
            report[program.name] = {
                f"{name}_round_trips": total for name, total in zip(measured, totals)
            }
    return report


def measure_busy_opens(local: Filesystem, mounts: Filesystem) -> Figures:
    """Runs OPENS while two other nodes add files to its directory."""
    stopped = threading.Event()
    creation_times: list[float] = []

    def add_files(root: Path) -> None:
        while not stopped.is_set():
            os.mknod(root / OPENS.name / os.urandom(8).hex())
            creation_times.append(time.monotonic())

    expected = local.run_program(OPENS, 0)
    with ThreadPoolExecutor() as executor:
        writers = executor.map(add_files, [mounts.roots[0], mounts.roots[-1]])
        try:
            time.sleep(2)
            start_time = time.monotonic()
            run = mounts.run_program(OPENS, 0)
        finally:
            stopped.set()
        list(writers)
    check_equal(f"output of {BUSY_OPENS_NAME}", run.output, expected.output)
    seconds = run.figures["seconds"]
    offsets = [creation_time - start_time for creation_time in creation_times]
    return {
        "seconds": seconds,
        "creates_per_second_before": sum(-1 <= offset < 0 for offset in offsets),
        "creates_per_second": sum(0 <= offset < seconds for offset in offsets) / seconds,
    }


def measure_sharing(name: str, local: Filesystem, mounts: Filesystem) -> Figures:
    if name == BUSY_OPENS_NAME:
        return measure_busy_opens(local, mounts)
    with contextlib.ExitStack() as stack:
        if name == sharing.SLOW_NODE_WORKLOAD and mounts.cluster:
            mounts.cluster.run_fault("--initiator", "node-0", "--latency", "20ms")
            stack.callback(mounts.cluster.run_fault, "--clear")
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
    report: dict[str, Figures] = {name: {} for name in names}
    if programs and arguments.runs:
        time.sleep(arguments.settle_seconds)
        report |= time_programs(programs, filesystems, arguments.runs)
    if sharing_names:
        print_header("workload of several nodes", "mounts", "figures")
    for name in sharing_names:
        for label, filesystem in select_measured(filesystems).items():
            figures = measure_sharing(name, filesystems["local"], filesystem)
            report[name] |= {f"{label}_{key}": value for key, value in figures.items()}
            print_row(name, label, ", ".join(f"{key} {figures[key]:.2f}" for key in figures))
    if programs and arguments.round_trips:
        traced = trace_programs(programs, filesystems, arguments.settle_seconds)
        report |= {name: report[name] | figures for name, figures in traced.items()}
    return report


def select_names(patterns: str) -> list[str]:
    names = [*(program.name for program in PROGRAMS), BUSY_OPENS_NAME, *sharing.WORKLOADS]
    matches = [fnmatch.filter(names, pattern) for pattern in patterns.split(",")]
    if not all(matches):
        raise argparse.ArgumentTypeError(f"expected patterns that match some of {' '.join(names)}")
    return [name for name in names if any(name in matched for matched in matches)]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("bench/programs", description=__doc__)
    parser.add_argument("mounts", metavar="MOUNT", nargs="*", type=Path)
    parser.add_argument("--only", default="*", type=select_names, help="rows, as in 'cog,*-in'")
    parser.add_argument(
        "--runs", default=1, type=int, choices=range(8), help="timed runs per program"
    )
    parser.add_argument("--round-trips", action="store_true", help="count them, on a slow LUN")
    parser.add_argument("--mode", action="append", choices=MOUNT_OPTIONS, help="default: both")
    parser.add_argument("--settle-seconds", default=20, type=float, help="minimum age of inputs")
    for name in ("--diskbound", "--ceiling", "--report"):
        parser.add_argument(name, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    for mount in arguments.mounts:
        if not mount.is_dir():
            parser.error(f"MOUNT {mount} is not a directory")
    if arguments.mounts and (arguments.round_trips or arguments.mode):
        parser.error("--round-trips and --mode need a cluster of their own; omit MOUNT")
    has_modules = subprocess.call([PYTHON, "-c", "import h5py, osgeo, rasterio, zarr"]) == 0
    if not has_modules or not all(shutil.which(name, path=SEARCH_PATH) for name in EXECUTABLES):
        parser.error(f"a program is missing; install micromamba, and the packages {PACKAGES}")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    names = [
        name
        for name in arguments.only
        if not arguments.mounts or name != sharing.SLOW_NODE_WORKLOAD
    ]
    os.umask(0o022)
    with contextlib.ExitStack() as stack:
        local_root = make_public_directory(None)
        stack.callback(shutil.rmtree, local_root)
        fuse_root = make_public_directory(local_root)
        stack.enter_context(mount_ceiling(arguments.ceiling, fuse_root))
        filesystems = {
            "local": Filesystem([make_public_directory(local_root)], local_root),
            "fuse": Filesystem([fuse_root], local_root),
        }
        if arguments.mounts:
            roots = make_shared_directory([mount.resolve() for mount in arguments.mounts])
            filesystems["mounts"] = Filesystem(roots, local_root)
        for mode in [] if arguments.mounts else arguments.mode or MOUNT_OPTIONS:
            cluster = stack.enter_context(
                clusters.start_cluster(arguments.diskbound, MOUNT_OPTIONS[mode])
            )
            roots = make_shared_directory(cluster.list_mounts())
            filesystems[mode] = Filesystem(roots, local_root, cluster)
        report = measure_all(arguments, names, filesystems)
    Path(arguments.report).write_text(json.dumps(report, indent=2))


if __name__ == "__main__":
    main()
