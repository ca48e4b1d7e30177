"""chattr +i and +a protect a file on every node, also from descriptors that are already open."""

import errno
import fcntl
import os

from acls import APPEND_FLAG, IMMUTABLE_FLAG, update_flags
from client_library import load_library, publish_files
from harness import (
    BackgroundCall,
    expect_equal,
    get_outcome,
    read_file,
    register_case,
    set_user,
    write_file,
)
from i386_programs import build_i386_program
from system_calls import PAGE_SIZE, Mapping, libc, raise_on_failure


def start_with_file(cluster, variant, data):
    """Returns the file's paths on the node that sets its flags, and on the one that uses it."""
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    write_file(f"{node}/file", data)
    return f"{node}/file", f"{node if variant == 'local' else peer}/file"


@register_case("local", "peer")
def check_open_descriptor_is_refused(cluster, variant):
    path, used_path = start_with_file(cluster, variant, b"")
    descriptor = os.open(used_path, os.O_WRONLY | os.O_APPEND)
    os.write(descriptor, b"a")
    assert cluster.run_command("chattr", "+i", path).returncode == 0
    expect_equal(
        cluster.run_command("lsattr", used_path).stdout[:6], "----i-", "the flags"
    )
    for call in (
        (os.write, b"x"),
        (os.ftruncate, 0),
        (os.posix_fallocate, 0, 9),
        (os.fchmod, 0),
    ):
        expect_equal(
            get_outcome(call[0], descriptor, *call[1:]), "EPERM", call[0].__name__
        )
    update_flags(path, APPEND_FLAG)
    expect_equal(get_outcome(os.write, descriptor, b"b"), 1, "the append")
    expect_equal(get_outcome(os.ftruncate, descriptor, 0), "EPERM", "the truncation")
    fcntl.fcntl(descriptor, fcntl.F_SETFL, 0)
    expect_equal(get_outcome(os.pwrite, descriptor, b"x", 0), "EPERM", "the overwrite")
    update_flags(path, 0)
    expect_equal(
        get_outcome(os.pwrite, descriptor, b"c", 2), 1, "the write without flags"
    )
    os.close(descriptor)
    expect_equal(read_file(path), b"abc", "the contents")


@register_case("local", "peer")
def check_open_mapping_is_refused(cluster, variant):
    path, used_path = start_with_file(cluster, variant, bytes(PAGE_SIZE))
    client = cluster.start_client()
    mapping = client.run_call(Mapping, client.run_call(os.open, used_path, os.O_RDWR))
    client.run_call(mapping.store_bytes, 0, b"a")
    update_flags(path, IMMUTABLE_FLAG)
    expect_equal(
        client.get_outcome(mapping.store_bytes, 1, b"x"), "SIGBUS", "the store"
    )
    expect_equal(read_file(path)[:2], b"a\0", "the contents")
    update_flags(path, 0)
    expect_equal(get_outcome(os.rename, path, f"{path}.new"), "ok", "the rename")


@register_case("local", "peer")
def check_store_to_page_of_reader_is_not_stored(cluster, variant):
    path, used_path = start_with_file(cluster, variant, bytes(PAGE_SIZE))
    client = cluster.start_client()
    writable = client.run_call(Mapping, client.run_call(os.open, used_path, os.O_RDWR))
    update_flags(path, IMMUTABLE_FLAG)
    descriptor = client.run_call(os.open, used_path, os.O_RDONLY)
    readable = client.run_call(Mapping, descriptor, is_writable=False)
    expect_equal(client.get_outcome(readable.load_bytes, 0, 1), b"\0", "the load")
    client.run_call(writable.store_bytes, 0, b"x")
    expect_equal(
        client.get_outcome(writable.sync_pages) == "ok", False, "the success of msync"
    )
    expect_equal(read_file(path)[:1], b"\0", "the contents")


@register_case("local", "peer")
def check_flag_ends_running_appends(cluster, variant):
    path, used_path = start_with_file(cluster, variant, b"")
    descriptor = os.open(used_path, os.O_RDWR | os.O_APPEND)

    def append_until_refused():
        size = 0
        while (outcome := get_outcome(os.write, descriptor, b"x")) == 1:
            size += 1
        return size, outcome

    expected_size = 0
    for _ in range(10):
        appender = BackgroundCall(append_until_refused)
        update_flags(path, IMMUTABLE_FLAG)
        size = os.stat(path).st_size
        appended_size, outcome = appender.receive_outcome()
        expected_size += appended_size
        expect_equal(
            (size, outcome), (expected_size, "EPERM"), "the size and the last append"
        )
        update_flags(path, 0)
    os.close(descriptor)


@register_case()
def check_append_does_not_clear_set_user_id(cluster):
    path, used_path = start_with_file(cluster, "peer", b"")
    os.chmod(path, 0o4777)
    update_flags(path, APPEND_FLAG)
    client = cluster.start_client()
    client.run_call(set_user, 1001)
    expect_equal(
        client.get_outcome(write_file, used_path, b"x", "ab"), "EPERM", "the append"
    )
    expect_equal(os.stat(path).st_mode, 0o104777, "the mode")


@register_case()
def check_publisher_is_refused(cluster):
    path, used_path = start_with_file(cluster, "peer", b"old")
    directory = os.path.dirname(used_path)
    load_library(cluster.binary)
    for name, flags in ("frozen", IMMUTABLE_FLAG), ("log", APPEND_FLAG):
        os.mkdir(f"{directory}/{name}")
        write_file(f"{directory}/{name}/file", b"old")
        update_flags(f"{os.path.dirname(path)}/{name}", flags)
    update_flags(path, IMMUTABLE_FLAG)
    for data in b"new", bytes(2 << 20):
        paths = "file", "frozen/file", "frozen/new", "log/file", f"log/{len(data)}"
        outcomes = publish_files(directory, dict.fromkeys(paths, data))
        expect_equal(
            outcomes, ["EPERM"] * 4 + ["ok"], f"the outcomes for {len(data)} bytes"
        )


@register_case()
def check_access_reports_immutable_inode(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    os.mkdir(f"{peer}/directory")
    for name in "file", "log", "directory/file":
        write_file(f"{peer}/{name}", b"data")
    for name, flags in ("file", IMMUTABLE_FLAG), ("directory", IMMUTABLE_FLAG), ("log", APPEND_FLAG):
        update_flags(f"{peer}/{name}", flags)
    names = ("file", "directory", "directory/.", "directory/..", "directory/file", "log")
    for uses_effective_ids in False, True:
        writable = [
            name
            for name in names
            if os.access(f"{node}/{name}", os.W_OK, effective_ids=uses_effective_ids)
        ]
        expect_equal(writable, ["directory/..", "directory/file", "log"], "the writable names")
    expect_equal([name for name in names if not os.access(f"{node}/{name}", os.R_OK)], [], "R_OK")


@register_case(wrong_result="the load: 'SIGBUS'")
def check_load_through_writable_descriptor(cluster):
    path, _ = start_with_file(cluster, "local", b"a" * PAGE_SIZE)
    client = cluster.start_client()
    mapping = client.run_call(Mapping, client.run_call(os.open, path, os.O_RDWR))
    update_flags(path, IMMUTABLE_FLAG)
    expect_equal(client.get_outcome(mapping.load_bytes, 0, 1), b"a", "the load")


@register_case(wrong_result="the result of access: 'ok',")
def check_access_without_lookup(cluster):
    path, _ = start_with_file(cluster, "local", b"")
    update_flags(path, IMMUTABLE_FLAG)
    path = path if cluster.is_control else f"/proc/self/fd/{os.open(path, os.O_RDONLY)}"
    outcome = get_outcome(lambda: raise_on_failure(libc.access(os.fsencode(path), os.W_OK)) or None)
    expect_equal(outcome, "EPERM", "the result of access")


@register_case(wrong_result="the errno of access: 0,")
def check_access_of_32_bit_program(cluster):
    i386_access = 33
    path, _ = start_with_file(cluster, "local", b"")
    update_flags(path, IMMUTABLE_FLAG)
    body = f'return -InvokeSystemCall({i386_access}, (long)"{path}", {os.W_OK}, 0);'
    result = cluster.run_command(build_i386_program(cluster, body))
    expect_equal(result.returncode, errno.EPERM, "the errno of access")
