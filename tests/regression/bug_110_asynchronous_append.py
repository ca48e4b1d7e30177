"""RWF_APPEND must not overwrite a peer's appends, although no WRITE request contains the flag."""

import errno
import functools
import os
import platform
import random

from framework import CaseSkipped, accept_errors
from harness import (
    BackgroundCall,
    expect_equal,
    expect_true,
    read_file,
    register_case,
    write_file,
)
from system_calls import MIB, RWF_APPEND, RWF_NOAPPEND
from transfer_calls import (
    SUBMITTERS,
    retry_after_eintr,
    start_node_and_peer,
    write_data,
)


def open_empty_file(cluster, variant):
    """Returns a function that writes through the node, and the path of the file on the peer."""
    node, peer = start_node_and_peer(cluster, variant)
    write_file(f"{peer}/file", b"")
    descriptor = os.open(f"{node}/file", os.O_WRONLY | os.O_DIRECT)

    def write_and_sync(data, offset=0, flags=RWF_APPEND):
        call = (write_data, SUBMITTERS[variant], descriptor, data, offset)
        # Only a caller that the node cannot inspect may have to repeat its write.
        function, *arguments = (
            (retry_after_eintr, *call) if variant == "untraceable_caller" else call
        )
        assert function(*arguments, flags=flags) == len(data)
        os.fsync(descriptor)

    return write_and_sync, f"{peer}/file"


@register_case(*SUBMITTERS)
def check_concurrent_appends(cluster, variant):
    append_data, peer_path = open_empty_file(cluster, variant)

    def append_on_peer(count):
        for _ in range(count):
            write_file(peer_path, b"B", "ab")

    for _ in range(5):
        append_on_peer(1)
        append_data(b"A")
    peer_call = BackgroundCall(append_on_peer, 15)
    for _ in range(15):
        append_data(b"A")
    assert peer_call.receive_outcome() == "ok"
    expect_equal(
        bytes(sorted(read_file(peer_path))), b"A" * 20 + b"B" * 20, "the sorted records"
    )


@register_case(*SUBMITTERS)
def check_append_in_several_parts(cluster, variant):
    append_data, peer_path = open_empty_file(cluster, variant)
    expected = b""
    for peer_size in (1, MIB, 5 * MIB):
        peer_data, data = random.randbytes(peer_size), random.randbytes(3 * MIB + 5)
        write_file(peer_path, peer_data, "ab")
        append_data(data)
        expected += peer_data + data
        expect_true(
            read_file(peer_path) == expected,
            f"wrong data after {peer_size} of the peer",
        )


@register_case(*SUBMITTERS)
def check_write_at_outdated_size_keeps_offset(cluster, variant):
    write_and_sync, peer_path = open_empty_file(cluster, variant)
    write_file(peer_path, b"BBBB", "ab")
    write_and_sync(b"A", 0, flags=0)
    write_and_sync(b"A", 1, flags=0)
    expect_equal(read_file(peer_path), b"AABB", "the contents")


@register_case("aio", "untraceable_caller")
def check_no_append(cluster, variant):
    node, peer = start_node_and_peer(cluster, variant)
    write_file(f"{node}/file", b"....")
    descriptor = os.open(f"{node}/file", os.O_WRONLY | os.O_APPEND | os.O_DIRECT)
    write = functools.partial(
        write_data, SUBMITTERS[variant], descriptor, flags=RWF_NOAPPEND
    )
    repeat_write = functools.partial(retry_after_eintr, write)
    with accept_errors(errno.EOPNOTSUPP):
        (repeat_write if variant == "untraceable_caller" else write)(b"A", 0)
    expect_equal(read_file(f"{peer}/file"), b"A...", "the contents")
    os.write(descriptor, b"B")
    repeat_write(b"C", 2)
    expect_equal(read_file(f"{peer}/file"), b"A.C.B", "the contents after an append")


@register_case()
def check_no_append_within_extension(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    descriptor = os.open(
        f"{node}/file", os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DIRECT
    )
    write_file(f"{peer}/file", b"....", "ab")
    call = (write_data, SUBMITTERS["aio"], descriptor, b"A", 0)
    with accept_errors(errno.EOPNOTSUPP):
        retry_after_eintr(*call, flags=RWF_NOAPPEND)
    expect_equal(read_file(f"{peer}/file"), b"A...", "the contents")


def build_i386_writer(cluster, uses_aio):
    source = os.path.join(os.path.dirname(__file__), "i386_writer.c")
    program = f"{cluster.directory}/i386_writer"
    if platform.machine() != "x86_64":
        raise CaseSkipped("the machine is not x86-64")
    options = ("-m32", "-static", "-nostdlib", "-fno-pie", "-fno-stack-protector")
    macro = f"-DUSES_AIO={uses_aio:d}"
    cluster.run_command(
        "gcc", *options, macro, "-o", program, source
    ).check_returncode()
    return program


@register_case("pwritev2", "aio")
def check_32_bit_append(cluster, variant):
    program = build_i386_writer(cluster, variant == "aio")
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    script = 'exec >"$1/file"; printf BB >>"$2/file"; "$0"'
    exit_code = cluster.run_command("sh", "-c", script, program, node, peer).returncode
    if exit_code == 126:
        raise CaseSkipped("the kernel runs no 32-bit program")
    expect_equal(
        (exit_code, read_file(f"{peer}/file")),
        (0, b"BBA"),
        "the exit code and contents",
    )
