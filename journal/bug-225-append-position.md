# 225: the position after an append was wrong

**Found by** the project's own tests, and documented. An independent model tester (report "kernel") measured 19 of 20 wrong after alternating appends.

**Cause.** The kernel takes the position from its cached size, which lacked the peer's unsynced appends.

**Fix.** That of 205, for appends that do not overlap in time.

**Open** for concurrent appends. `generic_write_checks` reads the size before any request, and the reply to a WRITE holds only a byte count. Failing such an append so
that it is repeated would break shells and loggers, whose data is right. Refusing `lseek` breaks Python's `RotatingFileHandler`.

**Test.** `tests/regression/bug_225_append_position.py`. The sequential case fails on 9daeea5, and the concurrent one is an expected failure.

## Descriptors that were opened without `O_APPEND`

**Cause.** Peers push no size to a node whose descriptors were opened with plain `O_WRONLY`, so each position after `RWF_APPEND` or `F_SETFL` missed their appends.

**Fix.** The node acquires the size key at the first append that it recognizes: any with `O_APPEND`, or one with `RWF_APPEND` at an outdated size.

**Test.** `later_appends_without_open_flag`, which fails without the fix.

**Cost.** From then on, that of an open with `O_APPEND`: peers commit and push each growing write, and wait for this node if it stalls.

**Open** for that first append (`write_only_descriptor`). A size key for every handle corrected it, but [was undone](bug-2554-lock-at-old-end.md).
