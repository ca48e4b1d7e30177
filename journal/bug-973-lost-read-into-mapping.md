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

**Open.** A read whose buffer cannot be found is still lost if a page is removed between its pin and its request: an AIO read with a new iocb,
or a read from outside the node's PID namespace (`read_without_visible_arguments`). The node receives the same requests as for an unrelated read
after a writeback, and failing those was [bug 947](bug-947-read-after-writeback.md).

Any asynchronous read can also be lost if a writeback has made its pages clean, and an `mmap` removes them during the reply
(`asynchronous_read_into_clean_pages`). Beside a loop of `mmap`, that cost 0 to 4 of about 700 to 2,100 reads.

**Failed attempt.** The helper made those pages dirty again before the reply, by a `process_vm_writev` from a null address. 24 such runs lost
nothing. But every io_uring read of 128 MiB into a mapping then gave `EINTR`, as did some of 32 MiB, without any concurrent call.

An independent model tester lost 24 of 8,194 AIO reads with a reused iocb beside a loop of `mmap`. Before the fix of 971, that load hung the node instead.
