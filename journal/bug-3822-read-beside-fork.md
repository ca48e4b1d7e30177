# Bug 3822: on Linux 6.1, a `read` beside a `fork` returned the buffer's old bytes

**State:** fixed for synchronous reads; open for AIO and io_uring. **Found by** an independent model tester. By reading, all earlier releases have it.

**Symptom.** Four Python threads read a constant file while the main thread started `multiprocessing` processes, in a guest with Debian's 6.1. Of 2,240 reads, 3 succeeded
with wrong data; with a LUN latency of 10 ms, 8 of 720 did. No fault is needed. Linux 7.3 gave none in 42,000, and 6.12 passes the cases.

**Cause.** Every read of a mount is direct I/O. That kernel takes a reference to the buffer's pages, but no pin, so `fork` makes them copy-on-write. Any later store to such a page,
as to a neighbouring heap object, gives the parent a copy, and the reply fills the original. open(2) warns of this for `O_DIRECT`, which these programs never asked for.
The limit of 6.9 is from memory of the kernel's change to pinned pages; no release between 6.1 and 6.12 was run.

**Fix.** `FillUnpinnedBuffer` stores the data with `process_vm_writev` before the reply. Any later copy of the page then has it.

| option | verdict |
| --- | --- |
| refuse kernels before 6.9 | Debian 12's default kernel is 6.1. |
| store only after a fork was seen | A fork and a store can come between the check and the reply. |
| store for every read | Correct. Sequential reads fell from 582–1,018 to 233–282 MB/s, also for `cp`. |
| skip a process with one thread | Wrong: a thread can fork, store and end while the request is queued. |
| **skip it only if that thread has also had all of the process's page faults** | Chosen. The count of a process includes its ended threads. |

The store has no timeout, because one that followed the reply would corrupt the caller's memory.

**Cost,** only before Linux 6.9. These are three alternating runs on Linux 7.3 with `setarch --uname-2.6`, at a load average of 73 to 90 on 32 cores, so waits for a CPU weigh much.

| caller | a cached read of 4 KiB (median, µs): before; after | sequential reads of 1 MiB (MB/s): before; after |
| --- | --- | --- |
| one thread | 53–69; 122–165 | 323–414; 349–485 |
| several threads | 47–57; 194–266 | 411–668; 214–255 |

[On an idle machine](where-the-time-goes.md#reads-with-the-fix-of-bug-3822), a cached read takes about 80 µs more than in 0.4.0, or 130 with two threads, whose sequential rate on modest falls by a sixth.

**What remains.** The registers of an AIO or io_uring caller do not name the buffer. A queue entry does, but cannot be proven to belong to the request, and a store to a wrong
address is worse than the bug. The same holds for `O_DIRECT` through an overlay, and for a caller that the node may not trace.

A second model tester found no wrong read among about 2,500 with the fix. If another thread replaces the descriptor with `dup2` during the `read`, the node takes the new file position,
and can change bytes of the buffer beyond the returned count.

**Tests.** `tests/regression/bug_3822_read_beside_fork.py`, which `make test-sendfile` runs under 6.1. Its three synchronous cases fail there without the fix,
and the asynchronous one is an expected failure under 6.1.
