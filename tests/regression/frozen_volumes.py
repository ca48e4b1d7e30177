"""Serves a frozen volume of an earlier release from tests/format."""

import gzip
import os
import pathlib
import signal

from harness import write_file

IMAGE_DIRECTORY = pathlib.Path(__file__).resolve().parents[1] / "format"


def serve_frozen_volume(cluster, name):
    """Starts the disk server with NAME.img.gz at the start of a larger LUN."""
    cluster.start_server(is_persistent=True)
    os.kill(cluster.server_process_id, signal.SIGTERM)
    cluster.wait_for_exit(cluster.server_process_id)
    with gzip.open(IMAGE_DIRECTORY / f"{name}.img.gz") as image:
        write_file(f"{cluster.directory}/lun/segment-000", image.read(), "r+b")
    cluster.start_server(is_persistent=True)
