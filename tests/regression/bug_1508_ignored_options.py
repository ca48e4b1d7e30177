"""A mistake in the mount options or in the service's file silently dropped `ro`."""

import os
import pathlib

from harness import expect_equal, expect_true, get_outcome, register_case, write_file
from packaged_files import create_service_mount_point, start_service

REQUIRED_LINES = "DEVICE=/dev/mapper/mpatha\nMOUNTPOINT=/mnt/imagery\n"


def expect_refusal(result, message):
    expect_equal(result.returncode, 1, f"the exit code of {result.args[-2:]}")
    expect_true(message in result.stderr, f"{result.stderr!r} lacks {message!r}")


@register_case()
def check_wrong_separator_is_refused(cluster):
    cluster.create_volume(lease_seconds=20)
    os.mkdir(mount := cluster.get_mount_point("node"))
    for flag, value, message in [
        ("-o", "node_name=node07 ro", "separate options with commas"),
        ("-o", "node_name=node07\tro", "separate options with commas"),
        ("-o", "node_name=node07;ro", "separate options with commas"),
        ("-o", "x-systemd.after=multipathd.service ro", "separate options with commas"),
        ("-o", "node_name=node07:ro", "invalid node name"),
        ("-o", "node_name=node07\u00a0ro", "invalid node name"),
        ("-o", 'node_name="node07"', "invalid node name"),
        ("-o", "node_name=$HOSTNAME", "invalid node name"),
        ("-o", "node_name=", "0 bytes"),
        ("--node-name", "node07,ro", "invalid node name"),
        ("--node-name", "%H", "invalid node name"),
    ]:
        expect_refusal(cluster.run_tool("mount", mount, flag, value, check=False), message)


@register_case()
def check_white_space_around_options(cluster):
    (node,) = cluster.start_nodes("node", mount_options="node_name=node07 , ro\r", lease_seconds=20)
    expect_equal(get_outcome(write_file, f"{node}/file", b""), "EROFS", "a new file")
    expect_equal(cluster.list_slot_states("node07"), ["live"], "the node's slots")


@register_case()
def check_service_refuses_ignored_line(cluster):
    cluster.create_volume(lease_seconds=20)
    settings = {"DEVICE": cluster.device, "MOUNTPOINT": create_service_mount_point(cluster)}
    for line in ("OPTIONS=ro", "export MOUNT_OPTIONS=ro"):
        expect_refusal(start_service(cluster, settings, line), "line 3")
    result = start_service(cluster, settings | {"MOUNTPOINT": f"{cluster.directory}/absent"})
    expect_refusal(result, "absent: No such file or directory")


@register_case()
def check_variants_of_service_file(cluster):
    path = pathlib.Path(cluster.directory) / "volume.conf"

    def check_config(text, encoding="utf-8"):
        path.write_bytes(text.encode(encoding))
        return cluster.run_command(cluster.binary, "check-config", path)

    for lines in [
        "",
        "MOUNT_OPTIONS=",
        "\n# Rack 3\n; MOUNT_OPTIONS=rw\n  MOUNT_OPTIONS = ro, io_timeout=5min \n",
        'MOUNT_OPTIONS="ro,node_name=node07"\n',
        "METRICS_FILE='/var/lib/rack #3\\.prom'\nSPDLOG_LEVEL=debug\nDISKBOUND_TOKEN=a$b",
    ]:
        for line_end in ("\n", "\r\n", "\r"):
            result = check_config((REQUIRED_LINES + lines).replace("\n", line_end))
            expect_equal((result.returncode, result.stderr), (0, ""), f"the result for {lines!r}")
    for lines, message in [
        ("MOUNTOPTIONS=ro", 'line 3: unknown key "MOUNTOPTIONS"'),
        ("mount_options=ro", "unknown key"),
        ("export MOUNT_OPTIONS=ro", "`export`"),
        ("MOUNT_OPTIONS: ro", "expected KEY=VALUE"),
        ("MOUNT_OPTIONS=ro\nMOUNT_OPTIONS=noexec", "line 4: MOUNT_OPTIONS is set twice"),
        ("MOUNT_OPTIONS=node_name=node07 # rack 3", "a comment needs a line of its own"),
        ('MOUNT_OPTIONS="ro" # archive', "closing quote"),
        ('METRICS_FILE="/a.prom\nMOUNT_OPTIONS=ro', "closing quote"),
        ("# Archive \\\nMOUNT_OPTIONS=ro", "backslash"),
        ("MOUNT_OPTIONS=node_name=$HOSTNAME", "expands no variable"),
        ("METRICS_FILE=/var/lib/%H.prom", "expands no variable"),
        ("METRICS_FILE=~/a.prom", "absolute path"),
        ("MOUNT_OPTIONS=readonly", "unknown mount option"),
    ]:
        expect_refusal(check_config(REQUIRED_LINES + lines), message)
    expect_refusal(check_config("DEVICE=/dev/sdb"), "MOUNTPOINT is not set")
    expect_refusal(check_config("DEVICE=/dev/sdb\nMOUNTPOINT=/mnt MOUNT_OPTIONS=ro"), "line 2")
    for encoding in ("utf-8-sig", "utf-16"):
        expect_refusal(check_config(REQUIRED_LINES, encoding), "byte order mark")
