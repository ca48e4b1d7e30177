# Bug 317: the Python client's `close` deadlocked after `fork`

**Found by** an independent model tester (report `clients`).

**Symptom.** A child that was forked while another thread published blocked for ever in `Publisher.close`, and so at the
end of a `with` block.

**Cause.** It inherited the publisher's lock in its locked state, without the thread that would release it.

**Fix.** `close` takes the lock only in the process that opened the publisher. No other process can publish with it.

**Test.** `tests/regression/bug_317_close_after_fork.py`. **Cost.** None.
