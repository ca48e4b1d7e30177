# 970: a truncation blocks the page drop before a rejoin

**Found by** seed 744 of the simulator, on 4d6e45c with the `size_push.cc` of b4da5ef.

**Symptom.** "kernel.load #540 on node-3 finds the stale value 393 in cell 9". After its takeover and rejoin, a node's mapping shows its own
lost store, although a peer has since truncated that cell away (#416). The load should wait or raise SIGBUS.

**Cause.** A wait cycle in the product, which two timeouts end without dropping the pages. The checker is correct.
The times are from the trace. The trace shows no page locks, so the waits are inferred from the code.

1. node-3 has dirty pages (#381, #390, #393). At 5.918 s it starts truncation #409, which suspends writeback. It pauses, and is taken over at 10.010 s.
2. It resumes at 10.088 s, retires the kernel inode, and starts `DropPagesBeforeRejoin`. The invalidation visits pages in order, and blocks on the
   first dirty one until the truncation is answered. The truncation waits for the next session, which waits for the drop.
3. At 10.339 s, `DropPagesBeforeRejoin` times out after one heartbeat interval (250 ms). The node rejoins with the later pages still valid.
4. At 10.359 s the truncation finds its failed handle. `RunAttributeChange` waits 100 ms for another drop, which is blocked too, and replies `EIO` at 10.459 s.
5. Load #540 finds the cached page 3 microseconds later, without a request. It started in incarnation 5, so `WasTakenOver` does not exempt it.

**Origin**, by reading. b442371, which precedes 9daeea5, added the drop and its timeout. 5212f7e exposed the bug by checking resumed nodes.
The 100 ms wait is from 9f9fb9f, and only delays the reply. b4da5ef plays no part: its loop repeats a recall that has timed out after a commit.
No call in the trace lasts a lease period (5 s), and the error of #409 is that of `OpenFiles::GetHandle`.

**Scope.** The stale pages belong to a retired inode whose handles have failed. Their writeback is refused, so the volume is unaffected, and the
drop continues after the reply. On a real mount the `Watchdog` expires pages behind blocked ones; the simulator does not model it. So this probably needs a watchdog
that was frozen with its node, which the README already lists, or is at its thread limit. It was not reproduced on a real mount.

**Fix.** A truncation that waits for a session fails as soon as its handle has failed or its inode is retired, and skips the 100 ms wait.
Writeback then resumes and fails, and the drop ends before the rejoin. By reading, `fsync` and `close` resume writeback before they send their request.
The drop's timeout stays, since a size update can also wait for the next session.

**Test.** `PageReadTakeoverTest.TruncationKeepsNoPageUntilTheRejoin`, which fails without the early error.

**Cost.** None: the call gets the same error earlier.

## A second wait

**Found by** seed 5044772, on cb5324e2, with the same symptom.

**Cause.** An earlier takeover had left a second kernel inode of the file. The failed truncation updated that inode's size before its reply, and so
waited for the next session after all.

**Fix.** A failed truncation of a retired inode skips that update. The rejoin refreshes the sizes.

**Test.** The second iteration of the same test, which fails without the fix.

**Left,** by reading: the reply can still queue behind another size update that waits for the session. The watchdog then expires the pages, as above.
