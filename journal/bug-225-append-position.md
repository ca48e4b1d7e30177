# 225: the position after an append was wrong

**Found by** the project's own tests, and documented. An independent model tester (report "kernel") measured 19 of 20 wrong after alternating appends.

**Cause.** The kernel takes the position from its cached size, which lacked the peer's unsynced appends.

**Fix.** That of 205, for appends that do not overlap in time.

**Open** for concurrent appends. `generic_write_checks` reads the size before any request, and the reply to a WRITE holds only a byte count. Failing such an append so
that it is repeated would break shells and loggers, whose data is right. Refusing `lseek` breaks Python's `RotatingFileHandler`.

**Test.** `tests/regression/bug_225_append_position.py`. The sequential case fails on 9daeea5, and the concurrent one is an expected failure.

Also open, with an expected failure: an append through a descriptor that was opened with plain `O_WRONLY`, to whose node peers push no size. No fix was built.
