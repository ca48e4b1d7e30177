# Bug 2801: `SCRUB_BANDWIDTH` kept the service from mounting

**Found by** an independent model tester of 0.4.0, who followed the manual.

**Symptom.** `check-config` refused every valid value of this documented key. The service runs that check before each start, so the host had no mount after its next boot.

**Cause.** A key without a rule of its own counted as a path. No test set this key.

**Fix.** The value is parsed as `scrub --bandwidth` parses it.

**Test.** `tests/regression/bug_2801_scrub_bandwidth_stops_service.py` starts the service with every key of the manual page, and fails if the page gains a key that it does not set.
