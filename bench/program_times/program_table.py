"""The programs that run on one node."""

import dataclasses
import shlex

import program_inputs as inputs

# Prints the names and contents of everything that a program has written.
PRINT_RESULTS = """
for directory in "$OUTPUT" "$LOCAL_OUTPUT"; do
  cd "$directory"; find . -type f -print0 | xargs -0 -r -P 8 -n 16 sha256sum | sort
done"""
PRINT_RESULTS_AND_ATTRIBUTES = f"""{PRINT_RESULTS}
find "$OUTPUT" "$LOCAL_OUTPUT" -name '*.png' -printf '%P %m %Ts\\n' | sort"""


@dataclasses.dataclass(frozen=True)
class Program:
    """`command` runs in bash. $INPUT and $OUTPUT are directories on the measured filesystem.

    $LOCAL_INPUT and $LOCAL_OUTPUT are on the local disk, and $LOCAL_OUTPUT/stdout receives the
    standard output. `setup` and `check` are not timed, and run on another node. `check` must print
    the same for every filesystem.
    """

    name: str
    write_input: inputs.InputWriter
    command: str
    target: str = ""
    file_count: int = 0
    setup: str = ""
    check: str = PRINT_RESULTS


def make_python_command(source: str) -> str:
    prologue = "import sys; input_directory, output_directory = sys.argv[1:]\n"
    return f'{inputs.PYTHON} -B -c {shlex.quote(prologue + source)} "$INPUT" "$OUTPUT"'


def make_translation(name: str, output_name: str, target: str = "") -> Program:
    command = f'gdal_translate -q -of {name} "$INPUT/scene.tif" "$OUTPUT/{output_name}"'
    # Some formats store their path or the time.
    check = f'gdalinfo -checksum "$OUTPUT/{output_name}" | grep Checksum='
    return Program(name.lower(), inputs.write_scene, command, target, check=check)


def make_vector_translation(name: str, output_name: str) -> Program:
    command = f'ogr2ogr "$OUTPUT/{output_name}" "$INPUT/points.gpkg"'
    check = f'ogr2ogr -f CSV -lco GEOMETRY=AS_WKT /vsistdout/ "$OUTPUT/{output_name}"'
    return Program(name, inputs.write_points, command, check=check)


def make_tile_copy(name: str, command: str, target: str = "") -> Program:
    check = PRINT_RESULTS_AND_ATTRIBUTES
    return Program(name, inputs.write_tiles, command, target, inputs.TILE_COUNT, check=check)


READ_WINDOWS = """
import random, rasterio
random.seed(1)
with rasterio.open(f"{input_directory}/scene.tif") as raster:
    for _ in range(100):
        row, column = random.randrange(5700), random.randrange(5700)
        print(raster.read(window=((row, row + 256), (column, column + 256))).sum())
"""
READ_HDF5 = """
import h5py
with h5py.File(f"{input_directory}/cube.h5") as file:
    print([band.sum() for band in file["cube"]])
"""
WRITE_HDF5 = """
import h5py
with h5py.File(f"{input_directory}/cube.h5") as source:
    with h5py.File(f"{output_directory}/bands.h5", "w") as file:
        for index, band in enumerate(source["cube"]):
            file.create_dataset(str(index), data=band, chunks=(128, 128), track_times=False)
"""
READ_ZARR = """
import zarr
print([band.sum() for band in zarr.open(f"{input_directory}/cube.zarr", "r")])
"""
WRITE_ZARR = """
import h5py, zarr
with h5py.File(f"{input_directory}/cube.h5") as file:
    values = file["cube"][:8, :640, :640]
zarr.save_array(f"{output_directory}/cube.zarr", values, chunks=(1, 128, 128))
"""
OPEN_RASTERS = f"""
from osgeo import gdal
for index in range({inputs.OPEN_COUNT}):
    raster = gdal.Open(f"{{input_directory}}/{{index}}.tif")
    print(raster.GetGeoTransform(), raster.GetRasterBand(1).Checksum())
"""
IMPORT_NUMPY = make_python_command(
    "sys.path.insert(0, input_directory); import numpy\n"
    "assert numpy.__file__.startswith(input_directory); print(numpy.arange(9).sum())"
)
PRINT_CHECKSUMS = 'gdalinfo -checksum "$INPUT/scene.tif" | grep Checksum='
QUERY_CATALOG = 'sqlite3 -readonly "$INPUT/catalog.db"'
OPENS = Program("opens", inputs.write_siblings, make_python_command(OPEN_RASTERS), "1 s")

PROGRAMS = [
    Program(
        "gdal2tiles",
        inputs.write_scene,
        f'{inputs.PYTHON} -m osgeo_utils.gdal2tiles -q -w none "$INPUT/scene.tif" "$OUTPUT"',
        "1.5",
    ),
    Program("gdalinfo", inputs.write_scene, PRINT_CHECKSUMS, "1.5"),
    Program("gdalinfo-large", inputs.write_large_scene, PRINT_CHECKSUMS, "1.5"),
    Program("imports", inputs.write_library, "; ".join([IMPORT_NUMPY] * 3), "1.5"),
    make_translation("COG", "scene.tif", "2"),
    make_translation("MBTiles", "scene.mbtiles", "2"),
    make_translation("ENVI", "scene.img", "4"),
    make_translation("JP2OpenJPEG", "scene.jp2"),
    Program(
        "netcdf",
        inputs.write_scene,
        'gdal_translate -q -b 1 -co FORMAT=NC4 "$INPUT/scene.tif" "$OUTPUT/scene.nc"',
        check='gdalinfo -checksum "$OUTPUT/scene.nc" | grep Checksum=',
    ),
    Program(
        "gdalwarp",
        inputs.write_scene,
        'gdalwarp -q -t_srs EPSG:4326 "$INPUT/scene.tif" "$OUTPUT/scene.tif"',
        "2",
    ),
    Program(
        "gdaladdo",
        inputs.write_scene,
        'gdaladdo -q -r average "$OUTPUT/scene.tif" 2 4 8',
        "2",
        setup='cp "$LOCAL_INPUT/scene.tif" "$OUTPUT"',
    ),
    Program("rasterio-windows", inputs.write_large_scene, make_python_command(READ_WINDOWS), "2"),
    Program("hdf5-read", inputs.write_hdf5, make_python_command(READ_HDF5), "2"),
    Program("hdf5-write", inputs.write_hdf5, make_python_command(WRITE_HDF5), "2"),
    Program("zarr-read", inputs.write_zarr, make_python_command(READ_ZARR), file_count=200),
    Program("zarr-write", inputs.write_hdf5, make_python_command(WRITE_ZARR), file_count=200),
    make_vector_translation("geopackage", "points.gpkg"),
    make_vector_translation("shapefile", "points.shp"),
    make_vector_translation("flatgeobuf", "points.fgb"),
    Program(
        "sqlite-scan",
        inputs.write_catalog,
        f"{QUERY_CATALOG} 'select count(*), max(footprint) from scenes where cloud < 50'",
        "3.5",
    ),
    Program(
        "sqlite-selects", inputs.write_catalog, f'{QUERY_CATALOG} <"$LOCAL_INPUT/selects.sql"', "5"
    ),
    Program(
        "ls",
        inputs.write_tree,
        """ls -lR "$INPUT" | awk '/^-/ { print $1, $5, $9 }'""",
        "0.25 round trips per file",
        inputs.TREE_FILE_COUNT,
    ),
    Program(
        "du",
        inputs.write_tree,
        'cd "$INPUT"; du --all --bytes | grep png | sort',
        "0.25 round trips per file",
        inputs.TREE_FILE_COUNT,
    ),
    make_tile_copy("tar-out", 'tar -C "$INPUT" -c tiles | tar -C "$LOCAL_OUTPUT" -x', "10"),
    make_tile_copy("rsync-out", 'rsync -a "$INPUT/tiles" "$LOCAL_OUTPUT"', "10"),
    make_tile_copy("cp-out", 'cp -a "$INPUT/tiles" "$LOCAL_OUTPUT"', "10"),
    make_tile_copy("tar-in", 'tar -C "$OUTPUT" -xpf "$LOCAL_INPUT/tiles.tar"'),
    make_tile_copy("rsync-in", 'rsync -a "$LOCAL_INPUT/tiles" "$OUTPUT"'),
    make_tile_copy("cp-in", 'cp -a "$LOCAL_INPUT/tiles" "$OUTPUT"'),
    make_tile_copy("unzip-in", 'unzip -q -d "$OUTPUT" "$LOCAL_INPUT/tiles.zip"'),
    Program(
        "rm",
        inputs.write_tiles,
        'rm -rf "$OUTPUT/tiles"',
        file_count=inputs.TILE_COUNT,
        setup='cp -r "$LOCAL_INPUT/tiles" "$OUTPUT"',
    ),
    OPENS,
]
