#!/usr/bin/env python3
"""Writes the crashed volume that frozen_projects_test.cc reads. It must run as root.

The volume has what format 3 added to version3.img.gz's features: projects, snapshots, a quota,
an ACL, an immutable file and a removed tree. Never regenerate the image of a released version.
"""

import argparse
import gzip
import os
import pathlib
import subprocess

from check_old_release import Volume, append_durably

IMAGE_SIZE = 64 << 20
FILE_COUNT = 40


def create_contents(binary, root):
    def run_command(*arguments):
        subprocess.run([binary, *arguments], check=True)

    project = root / "project"
    for directory in (project / "tiles", project / "removed"):
        directory.mkdir(parents=True)
        for index in range(FILE_COUNT):
            append_durably(directory / str(index), str(index).encode())
    run_command("project", "create", project)
    run_command("quota", "set", project, "--bytes", "8M", "--files", "1000")
    append_durably(project / "changed", b"first")
    append_durably(project / "deleted", b"deleted")
    append_durably(project / "shared", b"shared")
    subprocess.run(["setfacl", "--set", "u::rw,u:7:r,g::-,o::-", project / "shared"], check=True)
    run_command("snapshot", "create", f"{project}@first")
    run_command("snapshot", "hold", f"{project}@first")

    append_durably(project / "changed", b" second")
    os.unlink(project / "deleted")
    run_command("snapshot", "create", f"{project}@second")

    append_durably(project / "changed", b" live")
    subprocess.run(["chattr", "+i", project / "changed"], check=True)
    run_command("remove-tree", project / "removed")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("image", type=pathlib.Path)
    arguments = parser.parse_args()
    with Volume(arguments.binary, arguments.binary) as volume:
        data_directory = volume.directory / "data"
        volume.create(
            ["--size", IMAGE_SIZE, "--data-directory", data_directory],
            ["--slots", 4, "--incarnations", 64],
        )
        node = volume.mount_node(arguments.binary, "writer")
        create_contents(arguments.binary, node.path)
        node.kill()
        volume.server.terminate()
        assert volume.server.wait(60) == 0
        image = (data_directory / "segment-000").read_bytes()
        arguments.image.write_bytes(gzip.compress(image.ljust(IMAGE_SIZE, b"\0")))


if __name__ == "__main__":
    main()
