# Bug 2925: the counters of waiting calls used all descriptors

**Found by** an independent model tester. With a limit of 1,024 descriptors, 400 waiting calls made other users' calls fail with `EACCES`.

**Cause.** Only the table of idle counters was bounded. A running call keeps its counter, with up to five descriptors, so the node could no longer read a caller's groups.

**Fix.** `OpenCounter` returns none once the open counters could take half of the limit. Such a call works as without counters.

**Test.** `bug_2925_*`. **Cost.** Beyond that bound, a path walk takes a round trip per request.
