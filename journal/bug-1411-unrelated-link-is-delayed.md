# Bug 1411: a blocked write delayed links of unrelated files

**Found by** an independent model tester. It was a regression of the fix of bug 1323.

**Symptom.** While any file was blocked, each `linkat` with `AT_SYMLINK_FOLLOW` took 20 ms per path component.
`cp -rl` of 40 unrelated files took 9.3 s instead of 0.4 s.

**Cause.** `WaitForIndirectSource` polled for the resolution of the source, so each permission check slept at least once.

**Fix.** It waits for an event, with the same timeout.

**Test.** `tests/regression/bug_1411_unrelated_link_is_delayed.py` stops the node's clock, so that a sleep never ends.

**Cost.** The resolutions remain: that copy takes 1.5 s. A signal can wait up to 0.5 s for a resolution.
