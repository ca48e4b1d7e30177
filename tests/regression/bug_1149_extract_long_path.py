"""extract of a tree whose paths exceed PATH_MAX."""

import os

from harness import expect_equal, register_case

NAME = "d" * 250
DEPTH = 40


def open_deepest_directory(root, should_create=False):
    descriptor = os.open(root, os.O_RDONLY)
    for _ in range(DEPTH):
        if should_create:
            os.mkdir(NAME, dir_fd=descriptor)
        child = os.open(NAME, os.O_RDONLY, dir_fd=descriptor)
        os.close(descriptor)
        descriptor = child
    return descriptor


@register_case()
def check_deep_files_are_copied(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    directory = open_deepest_directory(root, should_create=True)
    with open(
        os.open("file", os.O_WRONLY | os.O_CREAT, dir_fd=directory), "wb"
    ) as file:
        file.write(b"data")
    os.link("file", "link", src_dir_fd=directory, dst_dir_fd=directory)
    os.symlink("link", "symlink", dir_fd=directory)
    os.close(directory)
    cluster.stop_nodes()
    output = f"{cluster.directory}/output"
    expect_equal(
        cluster.run_tool("extract", output, check=False).returncode, 0, "the exit code"
    )
    directory = open_deepest_directory(f"{output}/files")
    with open(os.open("symlink", os.O_RDONLY, dir_fd=directory), "rb") as file:
        expect_equal(
            (file.read(), os.fstat(file.fileno()).st_nlink), (b"data", 2), "the copy"
        )
