# Bug 2923: a wait for batch memory starved, ignored SIGKILL and timed out in an outage

**Found by** an independent model tester. Once one user's batches took 256 MiB on a node, a further one gave `ETIMEDOUT` after a lease period, in an outage or behind a
stream of smaller batches. A killed publisher stayed for that long.

**Cause.** That wait had a fixed deadline and no order, and did not poll its request.

**Fix.** A user's batches get their memory in order. The timeout counts only while none of that user's commits runs, since each commit has a timeout of its own.
With `io_timeout`, a waiting batch fails together with a commit. The wait ends at a fatal signal and when the node stops.

**Test.** `bug_2923_*`. **Cost.** A small batch now waits behind a larger one that does not fit yet.
