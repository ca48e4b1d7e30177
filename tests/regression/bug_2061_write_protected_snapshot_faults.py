"""A write-protected LUN must mount whatever its slots and keys hold, and fail once it changes."""

import mmap
import os
import signal

from harness import (
    expect_equal,
    expect_true,
    get_outcome,
    read_file,
    register_case,
    wait_until,
    write_file,
)

# The files that a client has mapped.
mappings = []


def mount_protected_lun(cluster):
    cluster.inject_fault("--initiator", "reader", "--no-space")
    return cluster.mount_node("reader", "ro")


def map_file(path):
    with open(path, "rb") as file:
        mappings.append(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ))


def load_mapped_bytes():
    return mappings[0][:3]


@register_case()
def check_page_fault_fails_after_a_change(cluster):
    (root,) = cluster.start_nodes("writer", lease_seconds=8)
    write_file(f"{root}/file", b"old")
    cluster.stop_node("writer")
    reader = mount_protected_lun(cluster)
    client = cluster.start_client()
    client.run_call(map_file, f"{reader}/file")
    expect_equal(client.run_call(load_mapped_bytes), b"old", "the mapping")
    cluster.mount_node("writer")
    outcomes = []

    def has_load_failed():
        outcomes.append(client.get_outcome(load_mapped_bytes))
        return outcomes[-1] != b"old"

    wait_until(has_load_failed, "the kernel has dropped the page")
    expect_equal(outcomes[-1], "SIGBUS", "a load")
    for function, path in [(read_file, f"{reader}/file"), (os.listdir, reader)]:
        expect_equal(get_outcome(function, path), "EIO", function.__name__)
    log_lines = cluster.read_log("reader").splitlines()
    expect_equal([line for line in log_lines if "refused" in line], [], "the logged damage")
    expect_equal(cluster.stop_node("reader"), 0, "the exit code")


@register_case()
def check_read_returns_no_later_state(cluster):
    (root,) = cluster.start_nodes("writer", lease_seconds=20)
    write_file(f"{root}/file", b"old")
    cluster.stop_node("writer")
    descriptor = os.open(f"{mount_protected_lun(cluster)}/file", os.O_RDONLY)
    # Delays the periodic check, which reads the volume record.
    cluster.inject_fault("--initiator", "reader", "--sectors", "8", "--latency", "2s")
    # The first mount gets the incarnation that the reader has used in memory.
    for mode in 0o600, 0o640:
        os.chmod(f"{cluster.mount_node('writer')}/file", mode)
        cluster.stop_node("writer")
    outcome = get_outcome(lambda: oct(os.fstat(descriptor).st_mode))
    expect_equal(outcome, "EIO", "the mode")


@register_case("registration", "slots", "both")
def check_snapshot_of_busy_volume_mounts(cluster, variant):
    roots = cluster.start_nodes(
        *["first", "second"],
        lease_seconds=8,
        server_arguments=[] if variant == "slots" else ["--reservations"],
        mkfs_arguments=["--slots", 3 if variant == "registration" else 2],
    )
    write_file(f"{roots[0]}/file", b"data")
    for name in ("first", "second"):
        cluster.signal_node(name, signal.SIGKILL)
    for name in ("first", "second"):
        cluster.stop_node(name, signal.SIGKILL)
    expect_equal(read_file(f"{mount_protected_lun(cluster)}/file"), b"data", "the contents")
    expect_equal(cluster.stop_node("reader"), 0, "the exit code")


@register_case()
def check_reader_of_reserved_lun_joins(cluster):
    (root,) = cluster.start_nodes("writer", lease_seconds=20, server_arguments=["--reservations"])
    reader = cluster.mount_node("reader", "ro")
    write_file(f"{root}/file", b"data")
    expect_equal(read_file(f"{reader}/file"), b"data", "the contents")
    expect_equal(cluster.list_slot_states("reader"), ["live"], "the reader's slots")


@register_case()
def check_refused_unmap_is_no_damage(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    write_file(f"{root}/file", bytes(48 << 20))
    os.unlink(f"{root}/file")
    wait_until(lambda: cluster.get_json("status")["used_bytes"] < 1 << 20, "the file is freed")
    cluster.stop_node("node")
    cluster.mount_node("node")
    cluster.inject_fault("--kind", "unmap", "--fail")
    result = cluster.run_command(cluster.binary, "trim", root)
    expect_equal(result.stderr.split(": ")[-1][:24], "its LUN refused an UNMAP", "the error")
    cluster.stop_node("node")
    log_lines = cluster.read_log("node").splitlines()
    expect_equal([line for line in log_lines if "damage" in line], [], "the logged damage")


# The reader's periodic check can precede the load.
@register_case(wrong_result="the load gives b'old'", is_intermittent=True)
def check_load_returns_no_old_contents(cluster):
    (root,) = cluster.start_nodes("writer", lease_seconds=20)
    write_file(f"{root}/file", b"old")
    cluster.stop_node("writer")
    client = cluster.start_client()
    client.run_call(map_file, f"{mount_protected_lun(cluster)}/file")
    assert client.run_call(load_mapped_bytes) == b"old"
    cluster.inject_fault("--initiator", "reader", "--sectors", "8", "--latency", "2s")
    write_file(f"{cluster.mount_node('writer')}/file", b"new", "r+b")
    outcome = client.get_outcome(load_mapped_bytes)
    expect_true(outcome in (b"new", "SIGBUS"), f"the load gives {outcome}")
