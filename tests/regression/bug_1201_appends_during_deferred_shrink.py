"""A shrink that waits for the write lock must not delay each append of the lock holders."""

import os
import time

from harness import expect_equal, expect_true, register_case, wait_until, write_file

# kMaxPinDelay, in seconds.
MAX_PIN_DELAY = 0.5
APPEND_COUNT = 20
RECORD = b"x" * 300


@register_case()
def check_appends_during_deferred_shrink(cluster):
    holder, writer = cluster.start_nodes("holder", "writer", lease_seconds=20)
    write_file(f"{writer}/log", RECORD * 10 * APPEND_COUNT)
    log = os.open(f"{holder}/log", os.O_RDWR | os.O_APPEND)
    appender = os.open(f"{writer}/log", os.O_WRONLY | os.O_APPEND)
    os.write(appender, RECORD)
    # Delays the write lock of the holder, as a long queue of appenders does.
    cluster.inject_fault(
        *["--initiator", "holder", "--kind", "caw", "--hold"],
        *["--sectors", os.fstat(appender).st_ino * 8],
    )
    os.ftruncate(appender, len(RECORD))
    wait_until(lambda: cluster.get_json("fault")["held"], "the shrink requests the write lock")
    durations = []
    for _ in range(APPEND_COUNT):
        start_time = time.monotonic()
        os.write(appender, RECORD)
        durations.append(time.monotonic() - start_time)
    cluster.clear_faults()
    cluster.inject_fault("--release")
    expect_true(min(durations) < MAX_PIN_DELAY, f"each append waited for the shrink: {durations}")
    os.write(log, RECORD)
    size = (APPEND_COUNT + 2) * len(RECORD)
    expect_equal(os.lseek(log, 0, os.SEEK_CUR), size, "the position after the last append")
