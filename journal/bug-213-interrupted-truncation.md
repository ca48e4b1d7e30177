# 213: an interrupted truncation left stale pages

**Found by** an independent model tester (report "history").

**Symptom.** The caller of a truncation was killed while it waited for a peer. `pread` showed the truncation but the mapping did not, and one store wrote the removed bytes back.

**Cause.** The node left the pages to the kernel, which keeps them after an error.

**Fix.** After `EIO` from a truncation, the node drops the pages and then sets the size. Other changes wait for that drop; a second truncation, which would suspend its writeback,
gets `ETIMEDOUT`. Writeback is cut at the file's size (907), so dirty pages are saved if the truncation had no effect, and discarded otherwise. Retiring the
kernel inode was rejected, since one SIGTERM would then fail the mappings of other processes.

**Left.** With dirty pages, the drop ends shortly after the reply.

**Test.** `tests/regression/bug_213_interrupted_truncation.py`; both cases fail on 9daeea5.
