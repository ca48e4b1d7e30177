"""A rename whose target a peer moves away must not make that open directory list as empty."""

import concurrent.futures
import os
import signal
import time

from harness import expect_equal, get_outcome, register_case, write_file


def lose_removal_race(executor, node, peer):
    """Both nodes remove one directory. Ends after a rmdir whose first lookup still found it."""
    for attempt in range(30, 0, -1):
        os.mkdir(f"{peer}/lock")
        call = executor.submit(get_outcome, os.rmdir, f"{node}/lock")
        time.sleep(0.004 * attempt)
        get_outcome(os.rmdir, f"{peer}/lock")
        if call.result() == "ENOENT":
            return


def run_race(cluster, prepare_thread):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    cluster.inject_fault("--initiator", "node", "--kind", "read", "--latency", "20ms")
    executor = concurrent.futures.ThreadPoolExecutor(1)
    for index in range(0, 20, 2):
        staging, current, archive = [f"{name}-{index}" for name in ("new", "now", "old")]
        for name in staging, current:
            os.mkdir(f"{peer}/{name}")
        write_file(f"{peer}/{current}/file", b"")
        descriptor = os.open(f"{node}/{current}", os.O_RDONLY)
        prepare_thread(executor, node, peer)
        # Recalls the key of `node`, so that the next rename by `peer` does not wait for it.
        os.chmod(f"{peer}/{current}", 0o750)
        call = executor.submit(get_outcome, os.rename, f"{node}/{staging}", f"{node}/{current}")
        time.sleep(0.015 * index)
        os.rename(f"{peer}/{current}", f"{peer}/{archive}")
        assert call.result() in ("ok", "ENOTEMPTY", "EBUSY")
        expect_equal(os.listdir(f"{node}/{archive}"), ["file"], f"listing {index} by path")
        expect_equal(os.listdir(descriptor), ["file"], f"listing {index} by descriptor")
        os.close(descriptor)


@register_case()
def check_open_directory_after_lost_race(cluster):
    run_race(cluster, (lambda *_: None) if cluster.is_control else lose_removal_race)


def run_race_after_deferral(cluster, variant, open_flags):
    """The rename waits for `builder`, and its repetition has the race."""
    node, peer, builder = cluster.start_nodes("node", "peer", "builder", lease_seconds=20)
    cluster.inject_fault("--initiator", "node", "--kind", "read", "--latency", "20ms")
    executor = concurrent.futures.ThreadPoolExecutor(1)
    for index in range(0, 25, 3):
        staging, current, archive = [f"{name}-{index}" for name in ("new", "now", "old")]
        for name in staging, current:
            os.mkdir(f"{peer}/{name}")
        descriptor = os.open(f"{node}/{current}", open_flags)
        for _ in range(0 if cluster.is_control else 20):
            os.listdir(f"{builder}/{staging}")
            time.sleep(0.01)
        cluster.signal_node("builder", signal.SIGSTOP)
        call = executor.submit(get_outcome, os.rename, f"{node}/{staging}", f"{node}/{current}")
        time.sleep(0.7)
        cluster.signal_node("builder", signal.SIGCONT)
        time.sleep(0.015 * index)
        if variant == "removed":
            os.rmdir(f"{peer}/{current}")
            expect_equal(call.result(), "ok", f"rename {index}")
            continue
        os.rename(f"{peer}/{current}", f"{peer}/{archive}")
        outcome = call.result()
        expected = "EBUSY" if os.path.exists(f"{peer}/{staging}") else "ok"
        expect_equal(outcome, expected, f"rename {index}")
        write_file(f"{peer}/{archive}/file", b"")
        if os.stat(f"{peer}/{archive}").st_ino == os.fstat(descriptor).st_ino:
            listing = os.listdir(f"/proc/self/fd/{descriptor}" if open_flags else descriptor)
            expect_equal(listing, ["file"], f"listing {index} by descriptor")
        os.close(descriptor)


@register_case("moved", "removed")
def check_open_directory_after_deferral(cluster, variant):
    run_race_after_deferral(cluster, variant, os.O_RDONLY)


@register_case()
def check_path_descriptor_after_deferral(cluster):
    run_race_after_deferral(cluster, "moved", os.O_PATH)
