"""A default mount must make the mode checks for which the kernel sends no request of their own."""

import ctypes
import os
import shutil
import subprocess

from harness import expect_equal, read_file, register_case, set_user, write_file
from system_calls import libc, raise_on_failure


def watch_directory(node):
    in_create = 0x100
    path = os.fsencode(f"{node}/private")
    raise_on_failure(libc.inotify_add_watch(libc.inotify_init(), path, ctypes.c_uint32(in_create)))


def inspect_program(node):
    with subprocess.Popen(f"{node}/program", stdin=subprocess.PIPE, stdout=subprocess.PIPE) as cat:
        os.write(cat.stdin.fileno(), b"x")
        cat.stdout.read(1)
        os.open(f"/proc/{cat.pid}/mem", os.O_RDONLY)


def reopen_fifo(node):
    os.open(f"/proc/self/fd/{os.open(f'{node}/fifo', os.O_PATH)}", os.O_RDWR)


def open_fifo(node):
    os.open(f"{node}/fifo", os.O_RDWR)


def leave_directory(_node):
    read_file("../file")


CALLS = {
    call.__name__: call
    for call in (watch_directory, inspect_program, open_fifo, reopen_fifo, leave_directory)
}


@register_case(*CALLS)
def check_access_is_denied(cluster, variant):
    expect_denied_access(cluster, variant)


@register_case(*CALLS)
def check_deleted_option_skips_no_check(cluster, variant):
    """Bug 2413."""
    expect_denied_access(cluster, variant, "no_default_permissions")


def expect_denied_access(cluster, variant, mount_options=""):
    [node] = cluster.start_nodes("node", mount_options=mount_options, lease_seconds=20)
    os.mkdir(f"{node}/private", 0o700)
    write_file(f"{node}/file", b"")
    os.mkfifo(f"{node}/fifo", 0o600)
    shutil.copy("/bin/cat", f"{node}/program")
    os.chmod(f"{node}/program", 0o711)
    client = cluster.start_client()
    client.run_call(os.chdir, f"{node}/private")
    expect_equal(client.get_outcome(call_as_user, variant, node), "EACCES", variant)


def call_as_user(variant, node):
    set_user(1000)
    CALLS[variant](node)
