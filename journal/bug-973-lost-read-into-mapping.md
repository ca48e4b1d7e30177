# 973: reads into a shared mapping were lost

**Found by** the coherence case `read_into_mapping_beside_peer`, once, under ThreadSanitizer on a loaded machine, at 1729342.
456 further runs passed, so it is unknown which cause that run hit. The first fits the sanitizer's restarts of its symbolizer
on the helper's descriptors, which de1f4f1 ended.

**Symptom.** The read succeeded, and the mapping did not hold the data.

| cause | fix |
| --- | --- |
| If the helper could not read `/proc`, it copied nothing and reported success. | The read fails with `EINTR`. |
| A synchronous read that was taken for an asynchronous one got no copy. | It gets the copy too, unless the thread was found asleep in another call. |
| The check of an unknown buffer missed a writeback between the pin and the request. | After any writeback since the thread's previous read, the node looks for the buffer in the thread's call, its io_uring entries and the iocbs that its completion rings name. If a mapped page of it is absent from the page table, the read fails with `EINTR`. |
| By reading: a helper call could follow that check, and a WRITE was recorded only when its handler started. | The check is the last step, and a WRITE is recorded when it is received. |

An entry or iocb may be an old one, so it only ever refuses a read, and the repetition succeeds.

**Test.** `tests/regression/bug_973_read_pinned_before_writeback.py`. The buffer's second page maps a slow file, which holds the thread
between its first pin and the request. All seven cases lose the data on 653f0d1.

**Cost.** One more inspection for a thread's first read after a writeback.

**Open.** A read whose buffer cannot be found is still lost if a page is removed between its pin and its request, or during its reply: an AIO read with a new iocb,
or a read from outside the node's PID namespace (`read_without_visible_arguments`). The node receives the same requests as for an unrelated read
after a writeback, and failing those was [bug 947](bug-947-read-after-writeback.md).

## A removal during the reply

An independent model tester lost 24 of 8,194 AIO reads with a reused iocb beside a loop of `mmap`.

**Cause.** A `close`, a sync or the kernel's flusher makes a pinned page clean. `fuse_file_mmap` then removes it without a request, whatever the
reply to OPEN said. That could happen between the node's check and the end of its reply.

**Fix.** If a buffer that the node has found was written back, the helper makes its pages dirty again, by a `process_vm_writev` from a null address.
That changes no byte, so an old entry or iocb does no harm. The node replies once no WRITE of those pages has arrived during that call.
A removal then needs a WRITE, which the node receives after its reply has filled the page.

**Test.** `asynchronous_read_into_clean_pages` and `read_beside_writeback_and_mmap`. `large_read_into_mapping` guards against the failed attempt below.

**Cost.** An io_uring read of 128 MiB into a mapping takes 2.1 to 2.9 s instead of 1.6 to 2.7 s (four reads each, on a loaded machine). Beside a
tight loop of `fsync` or `close`, a read needs up to 64 attempts; after 5 s it would fail with `EINTR`.

**Open.** Linux before 6.16 copies a page when it queues the WRITE, so by reading, the reply can still miss a WRITE that is queued.

**Failed attempt.** The first version made all parts of a read dirty at once, which exceeded the limit of dirty pages, and it required an inspection
without any writeback of the file. Every read of 128 MiB gave `EINTR`. Now the parts take turns, and each waits only for its own pages.

**Rejected.** `FUSE_NOTIFY_RETRIEVE` keeps a reference to removed pages, but the node learns only after its reply whether it got the pinned ones.
