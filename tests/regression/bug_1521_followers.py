"""With size_suspension=on, a follower delays no writer, and answers as if it got every push."""

import ctypes
import fcntl
import itertools
import mmap
import os
import random
import struct
import termios
import time

from bug_1016_lookup_during_write import AT_STATX_DONT_SYNC, STATX_SIZE
from framework import CaseSkipped
from harness import (
    expect_equal,
    expect_true,
    get_outcome,
    register_case,
    wait_until,
    write_file,
)
from system_calls import (
    PAGE_SIZE,
    Mapping,
    libc,
    raise_on_failure,
    read_asynchronously,
    submit_aio,
    submit_io_uring,
)

AT_FDCWD = -100
RECORD = b"r" * 1000
WARMUP_WRITE_COUNT = 8
RUN_SECONDS = 4
READ_SIZE = 4 * PAGE_SIZE
READ_METHODS = ("pread", "sendfile", "splice", "aio", "io_uring")
SIZE_METHODS = ("fstat", "seek", "reopen", "append_handle")


def read_range(descriptor, method, offset):
    if method == "pread":
        return os.pread(descriptor, READ_SIZE, offset)
    if method in ("aio", "io_uring"):
        submit = submit_aio if method == "aio" else submit_io_uring
        return read_asynchronously(submit, descriptor, READ_SIZE, offset)
    read_end, write_end = os.pipe()
    if method == "sendfile":
        size = os.sendfile(write_end, descriptor, offset, READ_SIZE)
    else:
        size = os.splice(descriptor, write_end, READ_SIZE, offset)
    os.close(write_end)
    with open(read_end, "rb") as pipe:
        return pipe.read(size)


def get_available_size(descriptor):
    return struct.unpack("i", fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4)))[0]


def query_cached_size(path, flags=AT_STATX_DONT_SYNC, mask=STATX_SIZE):
    status = ctypes.create_string_buffer(256)
    raise_on_failure(libc.statx(AT_FDCWD, path.encode(), flags, mask, status))
    return struct.unpack_from("=Q", status, 40)[0]


def find_size(descriptor, method, min_size):
    """Returns a lower bound of the file's size, or -1 for data that no write has stored."""
    if method == "fstat":
        return os.fstat(descriptor).st_size
    if method == "cached":
        return query_cached_size(os.readlink(f"/proc/self/fd/{descriptor}"))
    if method == "seek":
        return os.lseek(descriptor, 0, os.SEEK_END)
    if method in ("reopen", "append_handle"):
        mode = "rb" if method == "reopen" else "a+b"
        with open(f"/proc/self/fd/{descriptor}", mode, buffering=0) as file:
            file.seek(0)
            return get_available_size(file)
    if method == "mapping":
        mapping = Mapping(descriptor, min_size, is_writable=False)
        data = mapping.load_bytes(min_size - 1, 1)
        mapping.unmap_pages()
    else:
        data = read_range(descriptor, method, min_size - 1)
    return -1 if data.strip(b"r") else min_size - 1 + len(data)


def append_records(descriptor, count=WARMUP_WRITE_COUNT):
    for _ in range(count):
        os.write(descriptor, RECORD)
    return os.lseek(descriptor, 0, os.SEEK_CUR)


def start_follower(cluster, lease_seconds=20):
    """Returns the writer's path and descriptor, and the follower's client and descriptor."""
    writer, reader = cluster.start_nodes(
        "writer", "reader", mount_options="size_suspension=on", lease_seconds=lease_seconds
    )
    path = f"{writer}/file"
    write_file(path, RECORD)
    client = cluster.start_client()
    source = client.run_call(os.open, f"{reader}/file", os.O_RDONLY)
    return path, os.open(path, os.O_WRONLY | os.O_APPEND), client, source


@register_case(*READ_METHODS, *SIZE_METHODS, "mapping")
def check_size_after_suspension(cluster, variant):
    _, target, client, source = start_follower(cluster)
    for count, new_size in itertools.product((WARMUP_WRITE_COUNT, 1, 2), (None, 0, 10)):
        if new_size is not None:
            append_records(target)
            os.ftruncate(target, new_size)
            expect_equal(client.get_outcome(find_size, source, "seek", 0), new_size, "the size")
        size = append_records(target, count)
        expect_equal(client.get_outcome(find_size, source, variant, size), size, "the size")


@register_case("fchmod", "truncation")
def check_size_after_attribute_change(cluster, variant):
    _, target, client, source = start_follower(cluster)
    append_records(target)
    if variant == "fchmod":
        client.run_call(os.fchmod, source, 0o600)
    else:
        client.run_call(os.truncate, f"/proc/self/fd/{source}", 0)
    size = append_records(target)
    expect_equal(client.get_outcome(find_size, source, "aio", size), size, "the size")


@register_case()
def check_lock_relative_to_end(cluster):
    _, target, client, source = start_follower(cluster)
    append_records(target)
    client.run_call(find_size, source, "fstat", 0)
    size = append_records(target)
    client.run_call(fcntl.lockf, source, fcntl.LOCK_SH, 1, -1, os.SEEK_END)
    flags = fcntl.LOCK_EX | fcntl.LOCK_NB
    expect_equal(get_outcome(fcntl.lockf, target, flags, 1, size - 1), "EAGAIN", "the lock")


@register_case("sendfile", "aio", "seek")
def check_size_after_takeover_of_follower(cluster, variant):
    _, target, client, source = start_follower(cluster, lease_seconds=4)
    append_records(target)
    cluster.pause_until_takeover("reader")
    append_records(target)
    cluster.resume_until_rejoin("reader")
    for _ in range(3):
        size = append_records(target, 1)
        expect_equal(client.get_outcome(find_size, source, variant, size), size, "the size")


@register_case()
def check_idle_follower_costs_no_commands(cluster):
    _, target, _, _ = start_follower(cluster)
    append_records(target)
    initial_count = cluster.get_json("fault", "--counters")["total"]["caws"]
    append_records(target, 1000)
    caw_count = cluster.get_json("fault", "--counters")["total"]["caws"] - initial_count
    expect_true(caw_count < 500, f"1,000 appends took {caw_count} compare-and-writes")


@register_case("read", "sendfile", "fstat", "poll")
def check_available_size_after_growth(cluster, variant):
    """FIONREAD may lag, but must be neither negative nor too large."""
    _, target, client, source = start_follower(cluster)
    size = append_records(target, 20)
    expect_true(0 <= client.run_call(get_available_size, source) <= size, "FIONREAD")
    position = size - 8000 if variant in ("read", "sendfile") else 0
    if variant == "read":
        client.run_call(os.read, source, position)
    elif variant == "sendfile":
        client.run_call(os.sendfile, client.run_call(os.memfd_create, "copy"), source, None, position)
    elif variant == "fstat":
        client.run_call(find_size, source, "fstat", 0)
    else:
        wait_until(lambda: client.run_call(get_available_size, source) == size, "FIONREAD")
    expect_equal(client.run_call(get_available_size, source), size - position, "FIONREAD")


@register_case("fsync", "close", "o_dsync", "truncation")
def check_available_size_after_durable_growth(cluster, variant):
    """Bug 1901: SEEK_SET sends no request, so the writer's call must update the follower."""
    path, target, client, source = start_follower(cluster)
    synchronous_target = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_DSYNC)
    for _ in range(3):
        size = append_records(target, 20)
        if variant == "fsync":
            os.fsync(target)
        elif variant == "close":
            os.close(os.dup(target))
        elif variant == "o_dsync":
            size = append_records(synchronous_target, 1)
        else:
            os.ftruncate(target, size := size + len(RECORD))
        client.run_call(os.lseek, source, size - 100, os.SEEK_SET)
        expect_equal(client.run_call(get_available_size, source), 100, "FIONREAD")


@register_case("dont_sync", "empty_mask")
def check_cached_size_by_path(cluster, variant):
    """Bug 1902."""
    _, target, client, _ = start_follower(cluster)
    path = f"{cluster.get_mount_point('reader')}/file"
    arguments = (AT_STATX_DONT_SYNC, STATX_SIZE) if variant == "dont_sync" else (0, 0)
    for _ in range(3):
        size = append_records(target)
        expect_equal(client.run_call(query_cached_size, path, *arguments), size, "the size")


@register_case()
def check_available_size_after_truncation(cluster):
    _, target, client, source = start_follower(cluster)
    for new_size in (1500, 10, 0):
        append_records(target)
        os.ftruncate(target, new_size)
        expect_equal(client.run_call(get_available_size, source), new_size, "FIONREAD")


@register_case()
def check_loop_device_keeps_exact_size(cluster):
    """Older kernels take a loop device's capacity from the size that FIONREAD shows."""
    if cluster.run_command("losetup", "--find").returncode != 0:
        raise CaseSkipped("no loop device is available")
    _, target, client, source = start_follower(cluster)
    path = f"{cluster.get_mount_point('reader')}/file"
    append_records(target)
    result = cluster.run_command("losetup", "--find", "--show", "--read-only", path)
    assert result.returncode == 0, result.stderr
    with open(result.stdout.strip(), "rb") as device:
        # The kernel defers this until the last close.
        cluster.run_command("losetup", "--detach", device.name).check_returncode()
        size = append_records(target)
        expect_equal(client.run_call(get_available_size, source), size, "FIONREAD")
        cluster.run_command("losetup", "--set-capacity", device.name).check_returncode()
        expect_equal(device.seek(0, os.SEEK_END), size // 512 * 512, "the device's capacity")


@register_case()
def check_overlay_copies_followed_file(cluster):
    _, target, _, _ = start_follower(cluster)
    size = append_records(target)
    script = """
        mkdir "$1" && mount -t tmpfs tmpfs "$1" && cd "$1" && mkdir upper work merged &&
        mount -t overlay -o "lowerdir=$2,upperdir=upper,workdir=work" overlay merged || exit 77
        stat -c %s merged/file && cp merged/file copy && chmod 600 merged/file &&
        stat -c %s copy upper/file
    """
    directories = f"{cluster.directory}/overlay", cluster.get_mount_point("reader")
    result = cluster.run_command("unshare", "--mount", "sh", "-c", script, "sh", *directories)
    if result.returncode == 77:
        raise CaseSkipped("overlayfs is not available")
    expect_equal(result.stdout.split(), [str(size)] * 3, "the sizes")


@register_case("pwrite", "mapping", "truncation", "cached_page")
def check_overwrite_under_append_lock(cluster, variant):
    path, target, client, source = start_follower(cluster)
    descriptor = os.open(path, os.O_RDWR)
    append_records(target, 3000)
    # After this request, the writer takes append locks.
    client.run_call(find_size, source, "fstat", 0)
    append_records(target)
    client.run_call(read_range, source, "sendfile", 0)
    if variant == "truncation":
        os.ftruncate(descriptor, 0)
    if variant == "mapping":
        Mapping(descriptor).store_bytes(0, b"new")
    else:
        os.pwrite(descriptor, b"new", 0)
    method = "sendfile" if variant == "cached_page" else "pread"
    expect_equal(client.run_call(read_range, source, method, 0)[:3], b"new", "the data")


@register_case()
def check_large_read_beyond_committed_size(cluster):
    _, target, client, source = start_follower(cluster)
    append_records(target, 3000)
    client.run_call(find_size, source, "fstat", 0)
    size = append_records(target)
    expect_equal(len(client.run_call(os.pread, source, 4 << 20, 0)), size, "the read's size")


def compare_sizes(path, counter_path, methods):
    """Returns the number of checks, and those that contradict the writer's completed appends."""
    descriptor = os.open(path, os.O_RDONLY)
    counter = memoryview(mmap.mmap(os.open(counter_path, os.O_RDWR), 8)).cast("Q")
    deadline = time.monotonic() + RUN_SECONDS
    check_count, failures = 0, []
    while time.monotonic() < deadline:
        method, min_size = random.choice(methods), counter[0]
        size = find_size(descriptor, method, min_size)
        if not min_size <= size <= counter[0] + len(RECORD):
            failures.append((method, min_size, size))
        check_count += 1
        time.sleep(random.choice((0, 0, 0.001, 0.005)))
    return check_count, failures


@register_case("seek", "pages", "mixed", "cached", "mixed_without_suspension")
def check_followers_beside_appends(cluster, variant):
    variant, _, suffix = variant.partition("_")
    options = "" if suffix else "size_suspension=on"
    writer, reader = cluster.start_nodes("writer", "reader", mount_options=options, lease_seconds=20)
    methods = {
        "seek": ("seek", "aio"),
        "cached": ("cached", "pread"),
        "pages": ("sendfile", "splice", "mapping"),
        "mixed": (*READ_METHODS, "mapping", "fstat", "seek"),
    }[variant]
    write_file(f"{writer}/file", RECORD)
    counter_descriptor = os.memfd_create("counter")
    os.write(counter_descriptor, struct.pack("Q", len(RECORD)))
    counter = memoryview(mmap.mmap(counter_descriptor, 8)).cast("Q")
    counter_path = f"/proc/{os.getpid()}/fd/{counter_descriptor}"
    clients = [cluster.start_client() for _ in range(3)]
    for client in clients:
        client.start_call(compare_sizes, f"{reader}/file", counter_path, methods)
    target = os.open(f"{writer}/file", os.O_WRONLY | os.O_APPEND)
    deadline = time.monotonic() + RUN_SECONDS
    while time.monotonic() < deadline:
        counter[0] = append_records(target, 1)
        time.sleep(random.choice((0, 0, 0, 0.001, 0.003)))
    for client in clients:
        check_count, failures = client.receive_outcome()
        expect_equal(failures, [], "the wrong sizes")
        expect_true(check_count > 0, f"a follower made only {check_count} checks")
