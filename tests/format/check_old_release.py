#!/usr/bin/env python3
"""Upgrades volumes of an earlier release's executable, whose paused nodes then resume.

Run it before each release. With --image, it writes a crashed volume for upgrade_test.cc instead.
"""

import argparse
import concurrent.futures
import contextlib
import errno
import gzip
import itertools
import json
import os
import pathlib
import re
import signal
import subprocess
import sys
import tempfile
import time

IMAGE_SIZE = 20 << 20
# A node that cannot rejoin gives EAGAIN in format 1, and ETIMEDOUT in format 2.
OLD_NODE_ERROR_PATTERN = "Resource temporarily unavailable|Connection timed out"
TILES = {f"tile-{index}": f"tile-{index};".encode() * 100 * index for index in range(24)}
# A separate process holds the descriptors, because closing one on a paused node blocks.
CLIENT_PROGRAM = """
import os, sys
for _ in range(40):
    os.open(sys.argv[1], os.O_CREAT | os.O_RDWR)
    os.unlink(sys.argv[1])
descriptor = os.open(sys.argv[2], os.O_WRONLY)
print(flush=True)
input()
os.write(descriptor, b"never committed")
print(flush=True)
input()
os.fsync(descriptor)
"""


def wait_until(predicate):
    deadline = time.monotonic() + 60
    while not predicate():
        assert time.monotonic() < deadline, "timeout after 60 s"
        time.sleep(0.05)


def is_mounted(path):
    return f" {path} " in pathlib.Path("/proc/mounts").read_text()


def append_durably(path, contents):
    with open(path, "ab", buffering=0) as file:
        file.write(contents)
        os.fsync(file.fileno())


class Volume(contextlib.ExitStack):
    def __init__(self, old_binary, new_binary):
        super().__init__()
        self.old_binary, self.new_binary = old_binary, new_binary
        self.directory = pathlib.Path(self.enter_context(tempfile.TemporaryDirectory()))

    def create(self, server_options, mkfs_options):
        self.server = self.start_process(
            *[self.old_binary, "disk-server", "--threads", 2, *server_options],
            stdout=subprocess.PIPE,
        )
        self.device = self.server.stdout.readline().split()[-1]
        self.run_tool(self.old_binary, "mkfs", "--lease-period", "4s", *mkfs_options)

    def start_process(self, *command, **options):
        process = subprocess.Popen(
            list(map(str, command)), text=True, bufsize=1, stderr=subprocess.DEVNULL, **options
        )
        self.callback(process.kill)
        return process

    def run_tool(self, binary, command, *arguments):
        return json.loads(
            subprocess.check_output([binary, command, self.device, "--json", *map(str, arguments)])
        )

    def expect_refusal(self, binary, arguments, exit_code, pattern):
        """Returns the standard error of the tool, which must match `pattern`."""
        command = [binary, *arguments, self.device]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        assert result.returncode == exit_code and re.search(pattern, result.stderr), result
        return result.stderr

    def expect_fencing_refusal(self, arguments, node_names):
        pattern = "may only be paused and cannot be fenced.*--hosts-were-reset"
        message = self.expect_refusal(self.new_binary, arguments, 1, pattern)
        assert node_names <= set(re.findall(r'"(\w+)" in slot', message)), message

    def add_fault(self, *arguments):
        return self.run_tool(self.old_binary, "fault", *arguments)

    def start_node(self, binary, name):
        path = pathlib.Path(tempfile.mkdtemp(dir=self.directory))
        self.callback(subprocess.run, ["fusermount3", "-uzq", path], check=False)
        node = self.start_process(
            binary, "mount", self.device, path, "--node-name", name, "--foreground"
        )
        node.path = path
        return node

    def mount_node(self, binary, name):
        node = self.start_node(binary, name)
        wait_until(lambda: is_mounted(node.path))
        return node

    def unmount_node(self, node):
        node.terminate()
        assert node.wait(60) == 0

    def check_files(self, expected_files):
        node = self.mount_node(self.new_binary, "reader")
        files = {path.name: path.read_bytes() for path in node.path.iterdir()}
        assert set(files.pop("filler", b"")) <= set(b"f")
        assert files == expected_files
        self.unmount_node(node)
        self.run_tool(self.new_binary, "fsck", "--verify-data")


def crash_cluster(volume):
    """Fills the volume. Nodes are unmounted, quarantined, killed, and paused before an fsync."""
    names = ("unmounted", "quarantined", "killed", "paused")
    nodes = [volume.mount_node(volume.old_binary, name) for name in names]
    unmounted, quarantined, killed, paused = nodes
    for index, (name, contents) in enumerate(TILES.items()):
        root = nodes[index % len(nodes)].path
        append_durably(root / "temporary", contents)
        os.rename(root / "temporary", root / name)
    quarantined.kill()
    wait_until(
        lambda: all(
            slot["name"] != "quarantined" or slot["state"] == "quarantined"
            for slot in volume.run_tool(volume.old_binary, "status")["nodes"]
        )
    )
    client = volume.start_process(
        *[sys.executable, "-c", CLIENT_PROGRAM, killed.path / "orphan", paused.path / "tile-1"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    assert client.stdout.readline()
    append_durably(paused.path / "spare", bytes(1 << 18))
    try:
        while True:
            append_durably(paused.path / "filler", b"f" * (1 << 17))
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise
    volume.unmount_node(unmounted)
    os.unlink(paused.path / "spare")
    print(file=client.stdin)
    assert client.stdout.readline()
    paused.send_signal(signal.SIGSTOP)
    killed.kill()
    return paused, client


def resume_mounted_node(volume):
    paused, client = crash_cluster(volume)
    if "--reservations" in volume.server.args:
        volume.run_tool(volume.new_binary, "upgrade")
    else:
        volume.expect_fencing_refusal(["upgrade"], {"quarantined", "killed", "paused"})
    # Even after a false confirmation, the node must commit nothing.
    volume.run_tool(volume.new_binary, "upgrade", "--hosts-were-reset")
    paused.send_signal(signal.SIGCONT)
    print(file=client.stdin)
    assert client.wait(60) != 0, "fsync succeeded on the old node"
    for command in (["rm", paused.path / "tile-2"], ["mkdir", paused.path / "new"]):
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        assert result.returncode == 1 and re.search(OLD_NODE_ERROR_PATTERN, result.stderr), result
    for arguments, exit_code in (
        (["fsck", "--repair"], 8),
        (["mkfs", "--force", "--hosts-were-reset"], 1),
    ):
        volume.expect_refusal(volume.old_binary, arguments, exit_code, "format version")
    volume.check_files(TILES)


def resume_joining_node(volume):
    """The node has a number and a predecessor to recover, and has not created its journal."""
    node = volume.mount_node(volume.old_binary, "old")
    append_durably(node.path / "file", b"contents")
    node.kill()
    node.wait()
    volume.add_fault("--hold", "--initiator", "old", "--kind", "caw", "--skip", 1)
    node = volume.start_node(volume.old_binary, "old")
    wait_until(lambda: volume.add_fault()["held"])
    node.send_signal(signal.SIGSTOP)
    volume.add_fault("--clear")
    volume.run_tool(volume.new_binary, "upgrade", "--hosts-were-reset")
    report = volume.run_tool(volume.new_binary, "fsck")
    volume.add_fault("--release")
    node.send_signal(signal.SIGCONT)
    assert node.wait(60) != 0
    assert volume.run_tool(volume.new_binary, "fsck") == report
    volume.check_files({"file": b"contents"})


def crash_under_load(volume):
    """Four nodes are killed while they publish files."""
    nodes = [volume.mount_node(volume.old_binary, f"node{index}") for index in range(4)]
    published = {}

    def publish_files(node, prefix):
        with contextlib.suppress(OSError):
            for index in itertools.count():
                name = f"{prefix}-{index}.png"
                contents = name.encode() * (index % 500 + 1)
                append_durably(node.path / f"{name}.tmp", contents)
                os.rename(node.path / f"{name}.tmp", node.path / name)
                published[name] = contents

    with concurrent.futures.ThreadPoolExecutor(2 * len(nodes)) as executor:
        for prefix, node in enumerate(2 * nodes):
            executor.submit(publish_files, node, prefix)
        try:
            wait_until(lambda: len(published) >= 1000)
        finally:
            for node in nodes:
                node.kill()
    flags = [] if "--reservations" in volume.server.args else ["--hosts-were-reset"]
    volume.run_tool(volume.new_binary, "upgrade", *flags)
    volume.run_tool(volume.new_binary, "fsck", "--verify-data")
    reader = volume.mount_node(volume.new_binary, "reader")
    assert {name: (reader.path / name).read_bytes() for name in published} == published
    for path in reader.path.iterdir():
        path.unlink()
    volume.unmount_node(reader)
    volume.check_files({})


def write_image(volume, path, incarnation_count):
    data_directory = volume.directory / "data"
    volume.create(
        ["--size", IMAGE_SIZE, "--data-directory", data_directory],
        ["--slots", 5, "--incarnations", incarnation_count],
    )
    crash_cluster(volume)
    volume.server.terminate()
    assert volume.server.wait(60) == 0
    image = (data_directory / "segment-000").read_bytes()
    path.write_bytes(gzip.compress(image.ljust(IMAGE_SIZE, b"\0")))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_binary")
    parser.add_argument("new_binary")
    parser.add_argument("--image", type=pathlib.Path)
    parser.add_argument("--incarnations", type=int, default=496, help="of the image")
    arguments = parser.parse_args()
    if arguments.image:
        with Volume(arguments.old_binary, arguments.new_binary) as volume:
            write_image(volume, arguments.image, arguments.incarnations)
        return
    for scenario in (resume_mounted_node, resume_joining_node, crash_under_load):
        for server_options in ([], ["--reservations"]):
            with Volume(arguments.old_binary, arguments.new_binary) as volume:
                volume.create(["--size", "200M", "--memory", *server_options], [])
                scenario(volume)
            print("passed:", scenario.__name__, *server_options, flush=True)


if __name__ == "__main__":
    main()
