# Bug 3623: a crash soon after a stall marked files that were only open

**Found by** an independent model tester.

**Symptom.** A node with 1,500 files open with `O_RDWR` was paused until its takeover, resumed, and was killed while it restored their sizes. 71 files that it had never written or mapped were marked as having lost writes.

**Cause.** A shrink of the kernel's size pins the contents, and serves page reads from them. Beside an `O_RDWR` handle such pages are writable, so the pin took the write lock of each file in turn. Recovery marks the locked files.

**Fix.** The restoration of an expired size takes no write lock if the file has no pages and has been idle for a quarter of a lease period (`MayPinWithoutLock`). A first page read ends that pin, and then takes the lock. It cannot wait under the pin: the lock's holder may be
waiting for a drop, which waits for the pin, whose shrink waits for that page.

**A wrong first version** omitted the lock for busy files too. As with any shrink without a pin, that page read fails if the file grows before the shrink has ended. In virtual time, with a fault and a peer's append
at each instant of the restoration, 36 to 39 of 300 faults failed, which is SIGBUS.

**Cost.** One more read per restored file with an `O_RDWR` handle, instead of two commits. Busy files can still be marked. An idle file's first fault still fails if both it and the file's first growth
fall into the milliseconds of its shrink (`OpenBugFirstPageReadFailsBesideTheFirstAppendToAnIdleFile`). The marks needed only one crash within seconds of a rejoin.

**Tests.** `regression.3623.*` and `ExpiredSizeTest`, with the mutant `pin_without_lock_serves_no_writable_page`.
