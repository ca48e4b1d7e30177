# 303: an array stall hung a node with thousands of mapped files

**Found by** an independent model tester (report "stress").

**Cause.** At the expiry of its pages, the node dropped all files at once, with a helper thread each. Every call read the helper's `/proc` status twice a second, which takes time in proportion to its threads. `Runtime::RunReady`
returned only when no timer was due, so the node never read a socket again.

**Fix.** `RunReady` handles only the timers that were due at its start. The calls share one check of the helper, and at most 64 drops run at once.

**Tests.** `tests/regression/bug_303_stall_with_many_mappings.py` and `RuntimeTest.DueTimersDoNotStarveTheDriver`.
