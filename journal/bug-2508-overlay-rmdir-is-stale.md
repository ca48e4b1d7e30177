# Bug 2508: `rmdir` in an overlay gives `ESTALE`

**Found by** an independent model tester of 0.4.0.

**Symptom.** The overlay's upper directory was last used on another node, and `rmdir` of a merged directory fails.

**Cause.** One system call makes several changes. `RepeatedCalls` deferred a second one too, but the kernel repeats a call only once.

**Fix.** On a mount that may have an overlay, a deferred change reads the caller's kernel stack. If that shows overlayfs, the change runs again and waits under the kernel's locks.
Remembering the repetition until the system call ends was rejected: the node does not see that end.

**Cost.** While such a change waits for a failed peer, it blocks its directory on that node.

**Test.** `tests/regression/bug_2508_overlay_rmdir_is_stale.py`, which was an expected failure.
