"""Each I/O path of the kernel, after a change on another mount."""

import contextlib
import ctypes
import errno
import fcntl
import os
import struct
import time

from framework import (
    CASES,
    CaseSkipped,
    accept_errors,
    register_case,
    repeat_in_background,
    run_concurrently,
)
from system_calls import (
    MIB,
    PAGE_SIZE,
    RWF_APPEND,
    RWF_NOAPPEND,
    UNMAPPED_ADDRESS,
    UNPRIVILEGED_ID,
    Mapping,
    libc,
    raise_on_failure,
    read_asynchronously,
    read_with_aio,
    read_with_copy_file_range,
    read_with_io_uring,
    read_with_sendfile,
    read_with_splice,
    submit_aio,
    submit_io_uring,
)


def compare_after_overwrite(context, read_data):
    """Mount 0 reads, mount 1 overwrites, and mount 0 reads again through the same descriptor."""
    context.create_file(b"old")
    descriptor = context.open_file(0, os.O_RDONLY)
    read_data(context, descriptor)
    context.write_on_peer(b"new", 0)
    return b"new", read_data(context, descriptor)


def compare_after_extension(context, read_data, flags=os.O_RDONLY):
    """Mount 0 opens an empty file, mount 1 writes and closes it, and mount 0 reads."""
    context.create_file(b"")
    descriptor = context.open_file(0, flags)
    context.write_on_peer(b"new", 0)
    return b"new", read_data(context, descriptor)


def compare_after_open(context, read_data):
    """Mount 1 writes without fsync or close, and only then mount 0 opens and reads."""
    context.create_file(b"")
    os.write(context.open_file(1), b"new")
    return b"new", read_data(context, context.open_file(0, os.O_RDONLY))


def register_read_cases():
    readers = [
        read_with_sendfile,
        read_with_splice,
        read_with_copy_file_range,
        read_with_aio,
        read_with_io_uring,
    ]
    for reader in readers:
        scenarios = {"stale_size": compare_after_extension, "after_open": compare_after_open}
        if reader in (read_with_sendfile, read_with_splice):
            scenarios["stale_data"] = compare_after_overwrite
        for suffix, compare in scenarios.items():
            name = f"{reader.__name__.removeprefix('read_with_')}_{suffix}"
            CASES[name] = lambda context, compare=compare, reader=reader: compare(context, reader)


register_read_cases()


@register_case
def check_aio_direct_stale_size(context):
    return compare_after_extension(context, read_with_aio, os.O_RDONLY | os.O_DIRECT)


@register_case
def check_map_shared_support(context):
    context.create_file(b"old")
    return b"old", Mapping(context.open_file(0, os.O_RDONLY), is_writable=False).load_bytes(0, 3)


@register_case
def check_mmap_stale_load(context):
    context.create_file(b"old")
    mapping = Mapping(context.open_file(0, os.O_RDONLY), is_writable=False)
    mapping.load_bytes(0, 3)
    context.write_on_peer(b"new", 0)
    return b"new", mapping.load_bytes(0, 3)


@register_case
def check_mmap_store_visibility(context):
    context.create_file(b"old")
    Mapping(context.open_file(0)).store_bytes(0, b"new")
    return b"new", context.read_file()


@register_case
def check_mmap_lost_update(context):
    """Two mounts store to different bytes of one page, and both call msync."""
    context.create_file(b"..")
    mappings = [Mapping(context.open_file(index)) for index in (0, 1)]
    mappings[0].store_bytes(0, b"A")
    mappings[1].store_bytes(1, b"B")
    for mapping in mappings:
        mapping.sync_pages()
    return b"AB", context.read_file()


@register_case
def check_mmap_reverts_synced_write(context):
    """Writeback of a mapped page must keep a byte that a peer has written with fsync."""
    context.create_file(b"..")
    mapping = Mapping(context.open_file(0))
    mapping.store_bytes(0, b"A")
    context.write_on_peer(b"B", 1)
    mapping.sync_pages()
    return b"AB", context.read_file()


@register_case
def check_rwf_append(context):
    context.create_file(b"0")
    descriptor = context.open_file(0)
    context.write_on_peer(b"B", 1)
    with accept_errors(errno.EOPNOTSUPP):
        os.pwritev(descriptor, [b"A"], 0, RWF_APPEND)
    return b"0BA", context.read_file()


@register_case
def check_rwf_append_concurrent(context):
    append_count = 50
    context.create_file(b"")
    descriptors = [context.open_file(index) for index in range(context.mount_count)]

    def append_bytes(index):
        for _ in range(append_count):
            os.pwritev(descriptors[index], [b"x"], 0, RWF_APPEND)

    with accept_errors(errno.EOPNOTSUPP):
        run_concurrently(append_bytes, context.mount_count)
    return {"size": append_count * context.mount_count}, {"size": len(context.read_file())}


@register_case
def check_rwf_noappend(context):
    context.create_file(b"old")
    descriptor = context.open_file(0, os.O_WRONLY | os.O_APPEND)
    with accept_errors(errno.EOPNOTSUPP):
        os.pwritev(descriptor, [b"new"], 0, RWF_NOAPPEND)
    return b"new", context.read_file()


@register_case
def check_append_position(context):
    context.create_file(b"")
    descriptor = context.open_file(0, os.O_WRONLY | os.O_APPEND)
    context.write_on_peer(b"peer", 0)
    with accept_errors(errno.ESPIPE):
        os.write(descriptor, b"x")
        return 5, os.lseek(descriptor, 0, os.SEEK_CUR)


@register_case
def check_append_position_concurrent(context):
    """The byte before each position that follows an append must be that append's byte."""
    context.create_file(b"")
    descriptors = [
        context.open_file(index, os.O_WRONLY | os.O_APPEND) for index in range(context.mount_count)
    ]
    records = []

    def append_bytes(index):
        for sequence_number in range(50):
            data = bytes([index * 50 + sequence_number])
            os.write(descriptors[index], data)
            records.append((os.lseek(descriptors[index], 0, os.SEEK_CUR), data))

    with accept_errors(errno.ESPIPE):
        run_concurrently(append_bytes, context.mount_count)
    contents = context.read_file()
    wrong_count = sum(contents[position - 1 : position] != data for position, data in records)
    return (
        f"0 of {len(records)} positions wrong",
        f"{wrong_count} of {len(records)} positions wrong",
    )


@register_case
def check_directory_flock(context):
    descriptors = [os.open(context.directories[index], os.O_RDONLY) for index in (0, 1)]
    with accept_errors(errno.ENOLCK, errno.EOPNOTSUPP):
        fcntl.flock(descriptors[0], fcntl.LOCK_EX)
        try:
            fcntl.flock(descriptors[1], fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return "second lock denied", "second lock denied"
    return "second lock denied", "second lock granted"


def compare_after_sync(context, sync_filesystem):
    context.create_file(b"")
    server_pid = context.get_server_pid()
    descriptor = context.open_file(0)
    # The first call keeps the second shorter than the server's periodic commit interval.
    sync_filesystem(descriptor)
    os.write(descriptor, b"new")
    sync_filesystem(descriptor)
    context.kill_and_remount(server_pid, [descriptor])
    return b"new", context.read_file()


@register_case
def check_syncfs_durability(context):
    return compare_after_sync(context, lambda descriptor: raise_on_failure(libc.syncfs(descriptor)))


@register_case
def check_sync_durability(context):
    return compare_after_sync(context, lambda _descriptor: os.sync())


def compare_after_failed_write(context, submit, flags=os.O_RDWR):
    """An asynchronous write from an unmapped buffer must leave a peer's data in the file."""
    context.create_file(b"")
    descriptor = context.open_file(0, flags)
    context.write_on_peer(b"synced", 0)
    try:
        submit(True, descriptor, UNMAPPED_ADDRESS, PAGE_SIZE, 0)
    except OSError as error:
        if error.errno != errno.EFAULT:
            raise
    return b"synced", context.read_file()


@register_case
def check_aio_efault_truncation(context):
    return compare_after_failed_write(context, submit_aio)


@register_case
def check_aio_direct_efault_truncation(context):
    return compare_after_failed_write(context, submit_aio, os.O_RDWR | os.O_DIRECT)


@register_case
def check_io_uring_efault_truncation(context):
    return compare_after_failed_write(context, submit_io_uring)


@register_case
def check_fifo_mode(context):
    os.chmod(context.directories[1], 0o755)
    os.mkfifo(context.get_path(1), 0o000)
    os.chdir(context.directories[0])
    if os.geteuid() == 0:
        os.setgroups([])
        os.setgid(UNPRIVILEGED_ID)
        os.setuid(UNPRIVILEGED_ID)
    os.stat("file")
    try:
        os.open("file", os.O_RDWR | os.O_NONBLOCK)
    except PermissionError:
        return "EACCES", "EACCES"
    return "EACCES", "opened"


@register_case
def check_large_write_atomicity(context):
    """After concurrent writes of 16 MiB to one range, the range must hold one writer's data."""
    round_count = 10
    context.create_file(b"")
    descriptors = [context.open_file(index) for index in range(context.mount_count)]
    buffers = [bytes([65 + index]) * (16 * MIB) for index in range(context.mount_count)]
    mixed_count = 0
    for _ in range(round_count):
        run_concurrently(
            lambda index: os.pwrite(descriptors[index], buffers[index], 0), context.mount_count
        )
        mixed_count += context.read_file() not in buffers
    return f"0 of {round_count} rounds mixed", f"{mixed_count} of {round_count} rounds mixed"


def compare_appended_records(context, part_size, part_count, append_count):
    context.create_file(b"")
    descriptors = [
        context.open_file(index, os.O_WRONLY | os.O_APPEND) for index in range(context.mount_count)
    ]

    def append_records(index):
        parts = [bytes([65 + index]) * part_size] * part_count
        for _ in range(append_count):
            os.writev(descriptors[index], parts)

    run_concurrently(append_records, context.mount_count)
    contents = context.read_file()
    size = part_size * part_count
    intact_count = sum(
        contents.count(contents[offset], offset, offset + size) == size
        for offset in range(0, len(contents), size)
    )
    return {"intact_records": append_count * context.mount_count}, {"intact_records": intact_count}


@register_case
def check_large_append_atomicity(context):
    return compare_appended_records(context, part_size=4 * MIB, part_count=1, append_count=8)


@register_case
def check_vectored_append_atomicity(context):
    """A record of 1,000 bytes in 1,000 iovecs takes four WRITE requests."""
    return compare_appended_records(context, part_size=1, part_count=1000, append_count=300)


@register_case
def check_large_read_atomicity(context):
    """A read of 8 MiB must not see a later write without an earlier one."""
    if os.stat(context.directories[0]).st_dev == os.stat(context.directories[1]).st_dev:
        raise CaseSkipped("one superblock; ext4 and tmpfs do not isolate reads from writes either")
    size, read_count = 8 * MIB, 30
    context.create_file(bytes(size))
    reader, writer = context.open_file(0), context.open_file(1)
    version = 0

    def write_version():
        nonlocal version
        version += 1
        for offset in (0, size - 8):
            os.pwrite(writer, struct.pack(">Q", version), offset)
        time.sleep(0.001)

    with repeat_in_background(write_version):
        results = (os.pread(reader, size, 0) for _ in range(read_count))
        torn_count = sum(data[-8:] > data[:8] for data in results)
    return f"0 of {read_count} reads torn", f"{torn_count} of {read_count} reads torn"


@register_case
def check_fallocate_reservation(context):
    """A write to the allocated range must succeed on a full volume."""
    context.get_cluster()
    size = 256 * MIB
    descriptor = context.open_file(0, os.O_RDWR | os.O_CREAT)
    with accept_errors(errno.EOPNOTSUPP):
        raise_on_failure(libc.fallocate(descriptor, 0, ctypes.c_long(0), ctypes.c_long(size)))

    def write_until_full(target, limit):
        written_size = 0
        try:
            while written_size < limit:
                written_size += os.write(target, b"x" * MIB)
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
        return written_size

    write_until_full(context.open_file(1, os.O_WRONLY | os.O_CREAT, "filler"), float("inf"))
    return {"written_size": size}, {"written_size": write_until_full(descriptor, size)}


def move_working_directory(context, target_name):
    """Enters queued/job on mount 0 and renames it to `target_name` on mount 1."""
    for name in ("queued", "running"):
        os.mkdir(context.get_path(1, name))
        with open(context.get_path(1, f"{name}/state"), "w") as file:
            file.write(name)
    os.mkdir(context.get_path(1, "queued/job"))
    os.chdir(context.get_path(0, "queued/job"))
    os.rename(context.get_path(1, "queued/job"), context.get_path(1, target_name))


def compare_working_directory(context, target_name):
    move_working_directory(context, target_name)
    with accept_errors(errno.ENOENT, errno.ESTALE):
        return target_name, os.path.relpath(os.getcwd(), context.directories[0])


@register_case
def check_getcwd_after_move(context):
    return compare_working_directory(context, "running/job")


@register_case
def check_getcwd_after_rename(context):
    return compare_working_directory(context, "queued/renamed")


@register_case
def check_parent_after_move(context):
    move_working_directory(context, "running/job")
    with accept_errors(errno.ESTALE), open("../state") as file:
        return "running", file.read()


def count_stale_sizes(context, measure_size):
    """Mount 1 appends, and mount 0 measures the size while another thread looks the file up."""
    round_count = 100
    context.create_file(b"x")
    writer = context.open_file(1, os.O_WRONLY | os.O_APPEND)
    reader = context.open_file(0, os.O_RDONLY)
    stale_count = 0
    with repeat_in_background(lambda: os.access(context.get_path(0), os.F_OK)):
        for size in range(2, round_count + 2):
            os.write(writer, b"x")
            stale_count += measure_size(reader) != size
    return f"0 of {round_count} sizes stale", f"{stale_count} of {round_count} sizes stale"


@register_case
def check_seek_end_during_lookup(context):
    return count_stale_sizes(context, lambda reader: os.lseek(reader, 0, os.SEEK_END))


@register_case
def check_copy_after_fstat_during_lookup(context):
    target = context.open_file(0, os.O_WRONLY | os.O_CREAT, "copy")

    def copy_after_fstat(reader):
        return os.copy_file_range(reader, target, os.fstat(reader).st_size, 0, 0)

    return count_stale_sizes(context, copy_after_fstat)


@register_case
def check_locked_mapping_after_extension(context):
    """Every access is under flock, with msync before the unlock."""
    context.create_file(b"0")
    descriptor, peer = context.open_file(0), context.open_file(1)
    mapping = Mapping(descriptor)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    mapping.load_bytes(0, 1)
    fcntl.flock(descriptor, fcntl.LOCK_UN)
    fcntl.flock(peer, fcntl.LOCK_EX)
    os.pwrite(peer, b"BB", 1)
    os.fsync(peer)
    fcntl.flock(peer, fcntl.LOCK_UN)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    mapping.store_bytes(2, b"A")
    mapping.sync_pages()
    fcntl.flock(descriptor, fcntl.LOCK_UN)
    return b"0BA", context.read_file()


@register_case
def check_mmap_after_open(context):
    """A load from a range that a peer's completed write has added must not raise SIGBUS."""
    return compare_after_open(
        context,
        lambda _context, descriptor: Mapping(descriptor, is_writable=False).load_bytes(0, 3),
    )


@register_case
def check_io_uring_write_position(context):
    """Two io_uring writes at the file position, on one mount."""
    context.create_file(b"")
    descriptor = context.open_file(0)
    first, second = (ctypes.create_string_buffer(data) for data in (b"AAA", b"BBB"))
    with accept_errors(errno.ESPIPE):
        submit_io_uring(True, descriptor, ctypes.addressof(first), 3, -1)
    if (contents := context.read_file()) != b"AAA":
        return b"AAA", contents
    with accept_errors(errno.ESPIPE):
        submit_io_uring(True, descriptor, ctypes.addressof(second), 3, -1)
    return b"AAABBB", context.read_file()


@register_case
def check_io_uring_read_position(context):
    """Two io_uring reads at the file position, on one mount."""
    context.create_file(b"AAABBB")
    descriptor = context.open_file(0, os.O_RDONLY)
    with accept_errors(errno.ESPIPE):
        if (first := read_asynchronously(submit_io_uring, descriptor, 3, -1)) != b"AAA":
            return b"AAA", first
        return b"BBB", read_asynchronously(submit_io_uring, descriptor, 3, -1)


@register_case
def check_mappings_after_failed_link(context):
    """Two mappings of one path on one mount must share pages after a link that gets EEXIST."""
    context.create_file(b"..")
    os.chdir(context.directories[0])
    os.link("file", "alias")
    first = Mapping(os.open("file", os.O_RDWR))
    with contextlib.suppress(FileExistsError):
        os.link("file", "alias")
    second = Mapping(context.open_file(0))
    first.store_bytes(0, b"A")
    second.store_bytes(1, b"B")
    first.sync_pages()
    second.sync_pages()
    return b"AB", context.read_file()


@register_case
def check_umount_durability(context):
    """Stores to a mapping must survive a crash of the server right after umount has returned."""
    if os.geteuid() != 0:
        raise CaseSkipped("umount(2) requires root")
    server_pid = context.get_server_pid()
    context.create_file(b"old")
    descriptor = context.open_file(0)
    mapping = Mapping(descriptor)
    os.close(descriptor)
    mapping.store_bytes(0, b"new")
    mapping.unmap_pages()
    raise_on_failure(libc.umount2(os.fsencode(context.mount_points[0]), 0))
    context.kill_and_remount(server_pid)
    return b"new", context.read_file()
