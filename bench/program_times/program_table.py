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
    standard output. $SCRATCH is a local directory that is not compared. `setup` and `check` are not timed, and run on another node. `check` must print
    the same for every filesystem.
    """

    name: str
    write_input: inputs.InputWriter
    command: str
    setup: str = ""
    check: str = PRINT_RESULTS


def make_python_command(source: str) -> str:
    prologue = "import sys; input_directory, output_directory = sys.argv[1:]\n"
    return f'{inputs.PYTHON} -B -c {shlex.quote(prologue + source)} "$INPUT" "$OUTPUT"'


def make_translation(name: str, output_name: str) -> Program:
    command = f'gdal_translate -q -of {name} "$INPUT/scene.tif" "$OUTPUT/{output_name}"'
    # Some formats store their path or the time.
    check = f'gdalinfo -checksum "$OUTPUT/{output_name}" | grep Checksum='
    return Program(name.lower(), inputs.write_scene, command, check=check)


def make_vector_translation(name: str, output_name: str) -> Program:
    command = f'ogr2ogr "$OUTPUT/{output_name}" "$INPUT/points.gpkg"'
    check = f'ogr2ogr -f CSV -lco GEOMETRY=AS_WKT /vsistdout/ "$OUTPUT/{output_name}"'
    return Program(name, inputs.write_points, command, check=check)


def make_tile_copy(name: str, command: str) -> Program:
    check = PRINT_RESULTS_AND_ATTRIBUTES
    return Program(name, inputs.write_tiles, command, check=check)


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
SERVE_TILES = """
cd "$SCRATCH"
echo "pid pid; events {} http { access_log off; client_body_temp_path .; fastcgi_temp_path .;
  proxy_temp_path .; scgi_temp_path .; uwsgi_temp_path .;
  server { listen unix:$SCRATCH/socket; root $INPUT/tiles; } }" >nginx.conf
nginx -p . -e stderr -c nginx.conf
trap 'kill $(<pid)' EXIT
curl -sSf --unix-socket socket 'http://localhost/[0-1]/[0-99].png' 'http://localhost/[0-1]/[0-99].png'
"""
SEED_TILES = """
cd "$SCRATCH"
echo "{services: {}, sources: {debug: {type: debug}}, caches: {tiles: {sources: [debug],
  grids: [GLOBAL_WEBMERCATOR], cache: {type: file, directory: $OUTPUT/tiles}}},
  globals: {cache: {base_dir: $OUTPUT}}}" >mapproxy.yaml
echo '{seeds: {all: {caches: [tiles], levels: {to: 4}}}}' >seed.yaml
mapproxy-seed -qq -c 1 -f mapproxy.yaml -s seed.yaml >/dev/null
"""
COMMIT_ROWS = """
{ echo 'create table scenes (id);'; seq -f 'insert into scenes values (%.0f);' 50; } |
  sqlite3 "$OUTPUT/catalog.db"
"""
CLONE_REPOSITORY = 'git -c advice.detachedHead=false clone -q "$LOCAL_INPUT/tiles.bundle" "$OUTPUT/clone"'
PRINT_TILES = """cd "$OUTPUT"; find . -name '*.png' | xargs -P 8 -n 16 sha256sum | sort"""
COUNT_TILES = """find "$OUTPUT" -name '*.png' -size +0 -printf '%P\\n' | sort"""
CREATE_ENVIRONMENT = (
    'HOME=$SCRATCH micromamba create -qy --no-rc --offline -r "$OUTPUT/root" '
    '-f "$LOCAL_INPUT/explicit.txt" >/dev/null -p "$OUTPUT"'
)
OPENS = Program("opens", inputs.write_siblings, make_python_command(OPEN_RASTERS))

PROGRAMS = [
    Program(
        "gdal2tiles",
        inputs.write_scene,
        f'{inputs.PYTHON} -m osgeo_utils.gdal2tiles -q -w none "$INPUT/scene.tif" "$OUTPUT"',
    ),
    Program("gdalinfo", inputs.write_scene, PRINT_CHECKSUMS),
    Program("gdalinfo-large", inputs.write_large_scene, PRINT_CHECKSUMS),
    Program("mapproxy-seed", inputs.write_nothing, SEED_TILES, check=COUNT_TILES),
    Program(
        "gdal_calc",
        inputs.write_scene,
        'gdal_calc.py --quiet -A "$INPUT/scene.tif" -B "$INPUT/scene.tif" --B_band=2 --calc=A-B '
        '--outfile="$OUTPUT/scene.tif"',
    ),
    Program(
        "gdal_retile",
        inputs.write_scene,
        'gdal_retile.py -q -targetDir "$OUTPUT" "$INPUT/scene.tif"',
    ),
    Program(
        "gdalbuildvrt",
        inputs.write_mosaic,
        'cd "$INPUT"; gdalbuildvrt -q "$OUTPUT/mosaic.vrt" *.tif',
        check='grep -c "[0-9].tif<" "$OUTPUT/mosaic.vrt"',
    ),
    Program(
        "jpeg2000-read",
        inputs.write_jpeg2000,
        'gdal_translate -q "$INPUT/scene.jp2" "$OUTPUT/scene.tif"',
    ),
    Program("imports", inputs.write_library, "; ".join([IMPORT_NUMPY] * 3)),
    make_translation("COG", "scene.tif"),
    make_translation("MBTiles", "scene.mbtiles"),
    make_translation("ENVI", "scene.img"),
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
    ),
    Program(
        "gdaladdo",
        inputs.write_scene,
        'gdaladdo -q -r average "$OUTPUT/scene.tif" 2 4 8',
        setup='cp "$LOCAL_INPUT/scene.tif" "$OUTPUT"',
    ),
    Program("rasterio-windows", inputs.write_large_scene, make_python_command(READ_WINDOWS)),
    Program("hdf5-read", inputs.write_hdf5, make_python_command(READ_HDF5)),
    Program("hdf5-write", inputs.write_hdf5, make_python_command(WRITE_HDF5)),
    Program("zarr-read", inputs.write_zarr, make_python_command(READ_ZARR)),
    Program("zarr-write", inputs.write_hdf5, make_python_command(WRITE_ZARR)),
    make_vector_translation("geopackage", "points.gpkg"),
    make_vector_translation("shapefile", "points.shp"),
    make_vector_translation("flatgeobuf", "points.fgb"),
    Program(
        "sqlite-scan",
        inputs.write_catalog,
        f"{QUERY_CATALOG} 'select count(*), max(footprint) from scenes where cloud < 50'",
    ),
    Program(
        "sqlite-selects", inputs.write_catalog, f'{QUERY_CATALOG} <"$LOCAL_INPUT/selects.sql"'
    ),
    Program(
        "sqlite-commits",
        inputs.write_nothing,
        COMMIT_ROWS,
        check="""sqlite3 "$OUTPUT/catalog.db" 'select * from scenes'""",
    ),
    Program("nginx", inputs.write_tiles, SERVE_TILES),
    Program("find", inputs.write_tree, """cd "$INPUT"; find . -name '7*.png' | sort"""),
    Program(
        "ls",
        inputs.write_tree,
        """ls -lR "$INPUT" | awk '/^-/ { print $1, $5, $9 }'""",
    ),
    Program(
        "du",
        inputs.write_tree,
        'cd "$INPUT"; du --all --bytes | grep png | sort',
    ),
    make_tile_copy("tar-out", 'tar -C "$INPUT" -c tiles | tar -C "$LOCAL_OUTPUT" -x'),
    make_tile_copy("rsync-out", 'rsync -a "$INPUT/tiles" "$LOCAL_OUTPUT"'),
    make_tile_copy("cp-out", 'cp -a "$INPUT/tiles" "$LOCAL_OUTPUT"'),
    make_tile_copy("tar-in", 'tar -C "$OUTPUT" -xpf "$LOCAL_INPUT/tiles.tar"'),
    make_tile_copy("rsync-in", 'rsync -a "$LOCAL_INPUT/tiles" "$OUTPUT"'),
    make_tile_copy("cp-in", 'cp -a "$LOCAL_INPUT/tiles" "$OUTPUT"'),
    make_tile_copy("cp-within", 'cp -a "$INPUT/tiles" "$OUTPUT"'),
    make_tile_copy("unzip-in", 'unzip -q -d "$OUTPUT" "$LOCAL_INPUT/tiles.zip"'),
    Program(
        "rm",
        inputs.write_tiles,
        'rm -rf "$OUTPUT/tiles"',
        setup='cp -r "$LOCAL_INPUT/tiles" "$OUTPUT"',
    ),
    Program("git-clone", inputs.write_repository, CLONE_REPOSITORY, check=PRINT_TILES),
    Program(
        "git-status",
        inputs.write_repository,
        'git -C "$OUTPUT/clone" status --short',
        setup=CLONE_REPOSITORY,
        check='cat "$LOCAL_OUTPUT/stdout"',
    ),
    Program(
        "conda",
        inputs.write_conda_package,
        f"{CREATE_ENVIRONMENT}/second",
        setup=f"{CREATE_ENVIRONMENT}/first",
        check=f"OUTPUT+=/second; {PRINT_TILES}",
    ),
    Program("stream-read", inputs.write_stream, 'cksum <"$INPUT/stream"'),
    Program(
        "stream-cp",
        inputs.write_stream,
        'cp "$INPUT/stream" "$OUTPUT"',
        check='cksum <"$OUTPUT/stream"',
    ),
    OPENS,
]
