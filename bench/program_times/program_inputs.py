"""Generates the inputs of the programs. Each function fills one empty directory."""

import contextlib
import json
import os
import random
import sqlite3
import subprocess
from collections.abc import Callable
from pathlib import Path

# Debian's modules are installed only for this interpreter.
PYTHON = "/usr/bin/python3"
SEARCH_PATH = "/usr/bin:/usr/sbin:/usr/local/bin"
PACKAGES = (
    "curl gdal-bin git mapproxy nginx-light python3-h5py python3-rasterio python3-zarr rsync "
    "sqlite3 strace unzip"
)
EXECUTABLES = (
    *("curl", "gdalinfo", "git", "mapproxy-seed", "micromamba", "nginx", "rsync", "sqlite3"),
    *("strace", "unzip"),
)
STREAM_BYTES = 512 << 20
TILE_COUNT = 200
TREE_FILE_COUNT = 2000
SIBLING_COUNT = 50_000
OPEN_COUNT = 100
ROW_COUNT = 100_000

InputWriter = Callable[[Path], None]


def run_python(directory: Path, source: str) -> None:
    subprocess.run([PYTHON, "-c", source], cwd=directory, check=True)


def write_rasters(directory: Path, names: list[str], size: int) -> None:
    run_python(
        directory,
        f"""
import numpy, rasterio
rows, columns = numpy.mgrid[:{size}, :{size}]
for name in {names}:
    with rasterio.open(name, "w", "GTiff", {size}, {size}, 3, "EPSG:3857",
                       rasterio.Affine(9.5546, 0, 1e6, 0, -9.5546, 6e6), "uint8") as raster:
        for band in 1, 2, 3:
            values = 120 + 50 * numpy.sin(rows / 90 * band) + 50 * numpy.cos(columns / 70)
            raster.write((values + numpy.random.randint(0, 8, values.shape)).astype("uint8"), band)
""",
    )


def write_scene(directory: Path) -> None:
    write_rasters(directory, ["scene.tif"], 2000)


def write_large_scene(directory: Path) -> None:
    write_rasters(directory, ["scene.tif"], 6000)


def write_jpeg2000(directory: Path) -> None:
    write_scene(directory)
    subprocess.run(["gdal_translate", "-q", "scene.tif", "scene.jp2"], cwd=directory, check=True)
    (directory / "scene.tif").unlink()


def write_mosaic(directory: Path) -> None:
    write_rasters(directory, [f"{index}.tif" for index in range(OPEN_COUNT)], 256)


def write_stream(directory: Path) -> None:
    (directory / "stream").write_bytes(os.urandom(STREAM_BYTES))


def write_nothing(_directory: Path) -> None:
    pass


def write_siblings(directory: Path) -> None:
    write_rasters(directory, [f"{index}.tif" for index in range(OPEN_COUNT)], 64)
    for index in range(OPEN_COUNT, SIBLING_COUNT):
        (directory / f"{index}.tif").touch()


def write_hdf5(directory: Path) -> None:
    run_python(
        directory,
        """
import h5py, numpy
with h5py.File("cube.h5", "w") as file:
    values = numpy.random.randint(0, 4096, (16, 1024, 1024), "uint16")
    file.create_dataset("cube", data=values, chunks=(1, 128, 128))
""",
    )


def write_zarr(directory: Path) -> None:
    run_python(
        directory,
        """
import numpy, zarr
values = numpy.random.randint(0, 4096, (8, 640, 640), "uint16")
zarr.save_array("cube.zarr", values, chunks=(1, 128, 128))
""",
    )


def write_points(directory: Path) -> None:
    lines = [f"{index},{random.random()},{random.random()}\n" for index in range(20_000)]
    (directory / "points.csv").write_text("".join(["id,x,y\n", *lines]))
    command = "ogr2ogr points.gpkg points.csv -oo X_POSSIBLE_NAMES=x -oo Y_POSSIBLE_NAMES=y"
    subprocess.run([*command.split(), "-a_srs", "EPSG:4326"], cwd=directory, check=True)


def write_catalog(directory: Path) -> None:
    rows = ((index, index % 100, random.randbytes(100).hex()) for index in range(ROW_COUNT))
    with contextlib.closing(sqlite3.connect(directory / "catalog.db")) as database, database:
        database.execute("create table scenes (id integer primary key, cloud, footprint)")
        database.executemany("insert into scenes values (?, ?, ?)", rows)
    row_ids = random.sample(range(ROW_COUNT), 300)
    (directory / "selects.sql").write_text(
        "".join(f"select * from scenes where id = {row_id};\n" for row_id in row_ids)
    )


def write_library(directory: Path) -> None:
    run_python(
        directory,
        """
import compileall, numpy, shutil
unused = shutil.ignore_patterns("tests", "distutils", "f2py", "include", "*.a", "*.pyi")
shutil.copytree(numpy.__path__[0], "numpy", ignore=unused)
compileall.compile_dir("numpy", quiet=1)
""",
    )


def write_random_files(directory: Path, file_count: int, file_size: int) -> None:
    for index in range(file_count):
        path = directory / str(index // 100) / f"{index % 100}.png"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(os.urandom(file_size))


def write_tree(directory: Path) -> None:
    write_random_files(directory, TREE_FILE_COUNT, 100)


def write_tiles(directory: Path) -> None:
    write_random_files(directory / "tiles", TILE_COUNT, 20_000)
    subprocess.run(["tar", "-cf", "tiles.tar", "tiles"], cwd=directory, check=True)
    subprocess.run([PYTHON, "-m", "zipfile", "-c", "tiles.zip", "tiles"], cwd=directory, check=True)


def write_repository(directory: Path) -> None:
    write_random_files(directory, TILE_COUNT, 2000)
    commit = "git -c user.name=bench -c user.email=bench@localhost commit -qm tiles"
    script = f"git init -q; git add .; {commit}; git bundle create -q tiles.bundle HEAD"
    subprocess.run(["bash", "-ec", script], cwd=directory, check=True)


def write_conda_package(directory: Path) -> None:
    write_random_files(directory / "lib", OPEN_COUNT, 2000)
    (directory / "info").mkdir()
    index = {"name": "tiles", "version": "1", "build": "0", "build_number": 0, "depends": []}
    (directory / "info/index.json").write_text(json.dumps(index))
    (directory / "linux-64").mkdir()
    archive = directory / "linux-64/tiles-1-0.tar.bz2"
    script = f"find lib -type f >info/files; tar -cjf {archive} info lib"
    subprocess.run(["bash", "-ec", script], cwd=directory, check=True)
    (directory / "explicit.txt").write_text(f"@EXPLICIT\n{archive.as_uri()}\n")
