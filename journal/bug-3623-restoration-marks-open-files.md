# Bug 3623: a crash soon after a stall marked files that were only open

**Found by** an independent model tester.

**Symptom.** A node with 1,500 files open with `O_RDWR` was paused until its takeover, resumed, and was killed while it restored their sizes. 71 files that it had never written or mapped were marked as having lost writes.

**Cause.** A shrink of the kernel's size pins the contents, and serves page reads from them. Beside an `O_RDWR` handle such pages are writable, so the pin took the write lock of each file in turn. Recovery marks the locked files.

**Fix.** The restoration of an expired size takes no write lock if the file has no pages (`NeedsWriteLock`). A first page read ends that pin, and then takes the lock. It cannot wait under the pin: the lock's holder may be
waiting for a drop, which waits for the pin, whose shrink waits for that page.

**Cost.** As with any shrink without a pin, that page read fails if the file also grows before the shrink has ended. The kernel repeats a failed read-ahead, but a single page gives SIGBUS. That was not observed.
Other pins keep the lock for this reason, because a peer's truncation is usually followed by a growth ([bug 1441](bug-1441-mark-after-size-query.md)).

**Tests.** `regression.3623.*` and `ExpiredSizeTest`, with the mutant `pin_without_lock_serves_no_writable_page`.
