# 205: mappings and `sendfile` stopped at an old size

**Found by** the project's own tests, and documented. An independent model tester (report "kernel") showed it on six I/O paths.

**Cause.** A write only buffered its growth. Peers' kernels got the size at the next `fsync` or `close`, or seconds later.

**Fix.** While a peer has the size key, a growing write commits and pushes before it returns. The writer reads the key's row once per lock epoch, which suffices
because a peer's open waits for the next one. A node that rejoins does not wait, so its size can still lag by one commit.

**Side effect.** An open repeated its read for as long as pushes overtook it, so a slow node's open starved beside appenders. It now repeats it once.

**Tests.** `tests/regression/bug_205_size_after_append.py`, which fails on 9daeea5. The kernel simulation now requires each write's size at once.

**Cost.** A program that follows a file makes each of its writer's appends a commit and a recall. The tester measured 21 to 29 ms instead of 0.4 for 100 bytes with a prototype.
A failed follower stops the writer until its takeover.

`history.programs` and `history.waits` made unsynced appends beside a peer's descriptor, which no longer exist. They overwrite instead, and each
program that can also runs without that descriptor, beside an unsynced append.

Both also have variants that open the file after the append, or only with `O_WRONLY`, and so still meet a buffered extension.
