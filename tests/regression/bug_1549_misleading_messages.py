"""A mistyped subcommand was not named, and `cluster down` called a clean exit unexpected."""

import os
import pathlib
import select

from harness import expect_equal, expect_true, register_case


@register_case()
def check_unknown_subcommand(cluster):
    for arguments, name in [
        (["stauts", "/dev/absent", "--json"], "stauts"),
        (["cluster", "start", "--nodes", "2"], "start"),
    ]:
        result = cluster.run_command(cluster.binary, *arguments)
        expect_true(result.returncode >= 100, f"the exit code is {result.returncode}")
        expect_true(f'unknown subcommand "{name}"' in result.stderr, result.stderr)
    for word, *arguments in (["help"], ["help", "mount"], ["version"]):
        expected = cluster.run_command(cluster.binary, *arguments, f"--{word}")
        result = cluster.run_command(cluster.binary, word, *arguments)
        expect_equal((result.returncode, result.stdout), (0, expected.stdout), word)


@register_case()
def check_cluster_down_after_umount(cluster):
    directory = pathlib.Path(cluster.directory) / "cluster"
    cluster.run_command(
        *[cluster.binary, "cluster", "up", "--directory", directory],
        *["--nodes", 1, "--memory", "--size", "2G"],
    ).check_returncode()
    node = os.pidfd_open(int((directory / "run/node-0.pid").read_text().split()[0]))
    cluster.run_command("umount", directory / "mnt/0").check_returncode()
    assert select.select([node], [], [], 90)[0], "the node has not exited"
    result = cluster.run_command(
        cluster.binary, "cluster", "down", "--strict", "--directory", directory
    )
    expect_equal((result.returncode, result.stderr), (0, ""), "the result of cluster down")
