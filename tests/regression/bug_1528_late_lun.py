"""Starts of the service without its LUN used up systemd's start limit within five minutes."""

import os
import pathlib
import signal

from harness import BackgroundCall, expect_equal, expect_true, register_case
from packaged_files import create_service_mount_point, start_service


def start_service_without_lun(cluster):
    """Returns the BackgroundCall of the start. A stub logs the calls of systemctl."""
    cluster.start_server(is_persistent=True)
    cluster.run_tool("mkfs")
    os.kill(cluster.server_process_id, signal.SIGTERM)
    cluster.wait_for_exit(cluster.server_process_id)
    stub = pathlib.Path(cluster.directory) / "systemctl"
    stub.write_text('#!/bin/sh\necho "$@" >>"$0.log"\n')
    stub.chmod(0o755)
    environment = os.environ | {"PATH": f"{cluster.directory}:{os.environ['PATH']}"}
    settings = {"DEVICE": cluster.device, "MOUNTPOINT": create_service_mount_point(cluster)}
    return BackgroundCall(lambda: start_service(cluster, settings, env=environment).returncode)


@register_case()
def check_start_waits_for_lun(cluster):
    start = start_service_without_lun(cluster)
    expect_equal(start.receive_outcome(3), "BLOCKED", "the start without the LUN")
    cluster.start_server(is_persistent=True)
    expect_equal(start.receive_outcome(), 0, "the exit code")
    expect_equal(cluster.read_log("systemctl"), "", "the calls of systemctl")


@register_case()
def check_start_without_lun_is_not_counted(cluster):
    start = start_service_without_lun(cluster)
    expect_equal(start.receive_outcome(), 1, "the exit code")
    expect_true(cluster.read_log("systemctl") == "reset-failed %n\n", "the count was not reset")
