# Bug 110: asynchronous RWF_APPEND overwrote a peer's records

**Found by.** The manual listed it; an independent model tester reproduced it in the kernel report.

**Symptom.** AIO and io_uring writes with `RWF_APPEND`, and `pwritev2` by a caller outside the node's PID namespace,
overwrote 38 to 40 of 40 synced records.

**Cause.** WRITE carries the kernel's cached size as its offset, and not the flag. The node read the flag only from the
registers of `pwritev2`.

**Fix.** The submitter of an append waits for the reply, so the node searches its iocbs or submission queue entries. A
block counts if it has the file, a fitting size, and a buffer that starts with the request's first 4 KiB. If no block or
two conflicting ones match, or the caller cannot be inspected, the write and its later parts fail with EINTR and the
kernel's size is corrected, so that a repetition is unambiguous. Writes that may be appends keep their order.

**Test.** `tests/regression/bug_110_asynchronous_append.py`.

**Cost.** A write at the kernel's outdated size can give EINTR, also a positional one, if its caller cannot be inspected
or an io_uring worker's queue entry has been reused.

**Rejected, and left open.** Refusing every such append failed 23 to 30 of 40 contended ones. EAGAIN makes Python return
None and Go hang, whereas most libraries repeat a call after EINTR.

## 32-bit callers and `RWF_NOAPPEND`

The node took i386 call numbers for native ones. It now recognizes `int $0x80` before the program counter, and translates the call.

The submitter of an AIO write with `RWF_NOAPPEND` within the file does not wait, so its iocb cannot be found. Two signs identify it: an offset that
the kernel cannot have had as its size, and a submitter that does not wait. A race can falsify either, so the write keeps its offset only with both. With one it gets
`EINTR`, and its repetition keeps the offset. The cases `32_bit_append` and `no_append*` fail on 653f0d1.

## A hidden caller's `RWF_NOAPPEND`

**Cause.** Every size that the kernel had had since the previous write counted as a possible append, so a write into a peer's extension was appended.

**First fix.** If a hidden caller had opened the file with `O_APPEND`, each push passed the inode lock, which excluded the offsets below the pushed size. That cost a helper call per push.
It could not cover a write during a peer's change of the size, or beyond the end after a peer's truncation, whose request equals that of a racing append.

**Fix.** Since 0.4.0, [hidden callers are refused](hidden-callers.md), and the first fix is deleted. `regression.1641` tests the refusal. It costs a node in a container `--pid=host`.
A node without `CAP_SYS_PTRACE` still has the bug, so `mount` checks for that capability.

## After 0.4.0

The callers that the node may not trace [are refused](host-check.md#what-a-host-that-only-gets-a-warning-refuses) on the disk server too.
