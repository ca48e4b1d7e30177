# 1132: AIO writes with `RWF_NOAPPEND` were appended, or never completed

**Found by** an independent model tester, on one node.

| symptom | cause | fix |
| --- | --- | --- |
| A write that reused the buffer of an earlier io_uring append landed at the end. | The search matched the completed queue entry. | An appending block counts only if its thread may be waiting for the request, and the kernel may have had the offset as its size. |
| A write of 3 MiB gave `EINTR` on every repetition. | Each later part starts where an append's would, and such an offset was never confirmed. | A write whose submitter does not wait keeps an offset that repeats or continues a confirmed one. |

**Test.** `regression.1132`, whose cases fail without the fix.

**Cost.** None measured.
