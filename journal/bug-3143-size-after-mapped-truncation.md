# Bug 3143: a peer keeps the old size after the truncation of a mapped file

**Found by** an independent model tester. **State:** fixed. Release 0.4.0 has it too. It is what remains of [bug 2561](bug-2561-size-after-peer-truncation.md).

**Symptom.** A program stores to a mapping, and shrinks the file while a peer has it open for reading. The `ftruncate` takes 0.5 s, and the peer's next `FIONREAD` has the old size,
in 16 of 16 attempts. If the peer has a cached page, that delay is new: 0.4.0 took 0.01 s.

**Promises.** D1 and B9. W2 for the delay.

**Cause.** `ApplyPushedSize` (`frontend/kernel/size_requests.cc`) waits for a shrink whose pin needs the write lock. The truncating node cannot release that lock
before its reply, because it has writable pages. So the wait always lasts `kMaxPinDelay`, and the shrink follows the call.

**Fix.** The kernel removes `security.capability` before each truncation, under the inode lock but before it suspends writeback. At that request, a node with writable pages reads the new size from the
caller's system call. For a shrink, it writes the pages back and drops them, and defers page reads until the SETATTR. It can then release the lock during its push.

| option, not built | why |
| --- | --- |
| A peer without pages lowers its size without a pin. | A first page read can block that shrink, which then zeroes what the file has gained since. The node could only fail the read, which can give SIGBUS. |
| The peer pins the version that the truncation has committed. | That version lacks the stores in the dirty pages. |

**Test.** `regression.3143.peer_has_new_size`, which was an expected failure, and `KernelSizeWatchTest.TruncationBesideADirtyPageLowersThePeersSize` with the mutant `shrink_drops_writable_pages_first`.

**Cost.** A shrink of a file with writable pages writes them back, also if no peer has it open, and the program faults them in again. That was not timed.

**Calls that show no size.** io_uring, `openat2` and 32-bit programs kept the old behaviour at first. The node now takes each of their truncations for a shrink. A write can send the same REMOVEXATTR,
so for io_uring and undecoded calls it looks for `do_truncate` in the caller's kernel stack. The variants `io_uring` and `i386` of the test fail without that.

**What remains.** A node without root's capabilities can read neither, and allows shared mappings only with `allow_unsupported_host`.
A peer's wait for its pin also still ends after 500 ms for any other reason. Without that limit, the truncation and the pin could wait for each other.
