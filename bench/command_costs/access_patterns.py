"""Ordinary access patterns, each of which verifies its data.

A pattern gets one directory as seen from each node. It prepares its files, yields the operation
to measure, and then checks the result from another node.
"""

import fcntl
import os
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from functools import partial
from pathlib import Path

NODE_COUNT = 4
OPERATION_COUNT = 20
TILE = os.urandom(32768)

Operation = Callable[[int], object]
Pattern = Callable[[list[Path]], AbstractContextManager[Operation]]


def check_equal(actual: object, expected: object) -> None:
    if actual != expected:
        raise AssertionError(f"got {actual!r:.80}; expected {expected!r:.80}")


def publish_tile(temporary_path: Path, path: Path) -> None:
    with open(temporary_path, "xb", buffering=0) as file:
        file.write(TILE)
        os.fsync(file)
    temporary_path.rename(path)


def create_tiles(directory: Path, contents: bytes = TILE) -> None:
    for index in range(OPERATION_COUNT):
        (directory / f"{index}.png").write_bytes(contents)


def check_tile(directory: Path, index: int) -> None:
    descriptor = os.open(directory / f"{index}.png", os.O_RDONLY)
    check_equal(os.read(descriptor, 2 * len(TILE)), TILE)
    os.close(descriptor)


def check_tiles(directory: Path) -> None:
    for index in range(OPERATION_COUNT):
        check_tile(directory, index)


@contextmanager
def publish_tiles(name_format: str, nodes: list[Path]) -> Iterator[Operation]:
    (nodes[0] / "staging").mkdir()
    yield lambda index: publish_tile(
        nodes[0] / name_format.format(index), nodes[0] / f"{index}.png"
    )
    check_tiles(nodes[1])


@contextmanager
def replace_tiles(nodes: list[Path]) -> Iterator[Operation]:
    create_tiles(nodes[1], b"old")
    with publish_tiles("{}.png.tmp", nodes) as operation:
        yield operation


@contextmanager
def write_final_names(nodes: list[Path]) -> Iterator[Operation]:
    yield lambda index: (nodes[0] / f"{index}.png").write_bytes(TILE)
    check_tiles(nodes[1])


@contextmanager
def query_tiles(query: Callable[[Path, int], None], nodes: list[Path]) -> Iterator[Operation]:
    create_tiles(nodes[1])
    yield partial(query, nodes[0])


def check_size(directory: Path, index: int) -> None:
    check_equal((directory / f"{index}.png").stat().st_size, len(TILE))


def check_absence(directory: Path, index: int) -> None:
    check_equal((directory / f"{index}.aux").exists(), False)


def check_listing(directory: Path, _index: int) -> None:
    check_equal(set(os.listdir(directory)), {f"{index}.png" for index in range(OPERATION_COUNT)})


@contextmanager
def read_open_file(nodes: list[Path]) -> Iterator[Operation]:
    (nodes[1] / "file").write_bytes(TILE)
    with open(nodes[0] / "file", "rb") as file:
        yield lambda index: check_equal(os.pread(file.fileno(), 100, index), TILE[index:][:100])


@contextmanager
def unlink_tiles(nodes: list[Path]) -> Iterator[Operation]:
    create_tiles(nodes[1])
    yield lambda index: (nodes[0] / f"{index}.png").unlink()
    check_equal(os.listdir(nodes[1]), [])


@contextmanager
def change_modes(nodes: list[Path]) -> Iterator[Operation]:
    create_tiles(nodes[1])
    yield lambda index: (nodes[0] / f"{index}.png").chmod(0o400)
    check_equal({path.stat().st_mode & 0o777 for path in nodes[1].iterdir()}, {0o400})


@contextmanager
def make_directories(nodes: list[Path]) -> Iterator[Operation]:
    yield lambda index: (nodes[0] / str(index)).mkdir()
    check_equal(len(os.listdir(nodes[1])), OPERATION_COUNT)


@contextmanager
def remove_directories(nodes: list[Path]) -> Iterator[Operation]:
    for index in range(OPERATION_COUNT):
        (nodes[1] / str(index)).mkdir()
    yield lambda index: (nodes[0] / str(index)).rmdir()
    check_equal(os.listdir(nodes[1]), [])


@contextmanager
def extend_file(modes: list[str], is_synced: bool, nodes: list[Path]) -> Iterator[Operation]:
    """The first node writes. Each further entry of `modes` is a peer's idle descriptor."""
    with ExitStack() as stack:
        files = [
            stack.enter_context(open(node / "file", mode, buffering=0))
            for node, mode in zip(nodes, modes)
        ]

        def write_record(_index: int) -> None:
            files[0].write(TILE)
            if is_synced:
                os.fsync(files[0])

        yield write_record
    check_equal((nodes[1] / "file").read_bytes(), TILE * OPERATION_COUNT)


@contextmanager
def write_mosaic(nodes: list[Path]) -> Iterator[Operation]:
    (nodes[0] / "file").write_bytes(bytes(len(TILE) * OPERATION_COUNT))
    with ExitStack() as stack:
        files = [stack.enter_context(open(node / "file", "r+b")) for node in nodes]
        yield lambda index: os.pwrite(files[index % NODE_COUNT].fileno(), TILE, index * len(TILE))
    check_equal((nodes[1] / "file").read_bytes(), TILE * OPERATION_COUNT)


@contextmanager
def lock_file(nodes: list[Path]) -> Iterator[Operation]:
    with open(nodes[0] / "file", "wb") as file:

        def lock_and_unlock(_index: int) -> None:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            fcntl.flock(file, fcntl.LOCK_UN)

        yield lock_and_unlock


@contextmanager
def increment_counter(nodes: list[Path]) -> Iterator[Operation]:
    def increment_once(index: int) -> None:
        with open(nodes[index % NODE_COUNT] / "file", "r+b", buffering=0) as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            check_equal(file.read(1), bytes([index]))
            os.pwrite(file.fileno(), bytes([index + 1]), 0)

    (nodes[0] / "file").write_bytes(bytes([0]))
    yield increment_once
    check_equal((nodes[1] / "file").read_bytes(), bytes([OPERATION_COUNT]))


PATTERNS: dict[str, Pattern] = {
    "publish": partial(publish_tiles, "{}.png.tmp"),
    "publish_unrelated_name": partial(publish_tiles, "tmp{}x"),
    "publish_from_staging": partial(publish_tiles, "staging/{}.png"),
    "publish_replacement": replace_tiles,
    "write_final_name": write_final_names,
    "read_peer_tile": partial(query_tiles, check_tile),
    "stat_peer_tile": partial(query_tiles, check_size),
    "stat_missing_name": partial(query_tiles, check_absence),
    "list_directory": partial(query_tiles, check_listing),
    "pread": read_open_file,
    "unlink": unlink_tiles,
    "chmod": change_modes,
    "mkdir": make_directories,
    "rmdir": remove_directories,
    "append_and_fsync": partial(extend_file, ["ab"], True),
    "write_beside_reader": partial(extend_file, ["wb", "rb"], False),
    "append_to_shared_log": partial(extend_file, ["ab"] * NODE_COUNT, False),
    "write_shared_mosaic": write_mosaic,
    "lock_and_unlock": lock_file,
    "locked_counter": increment_counter,
}
