# Bug 1344: `scrub` omitted the lost writes of a crashed node with an unreadable slot

**Found by** an independent model tester.

**Symptom.** With no running peer, `scrub` listed the node's file only after `evict`.

**Cause.** `Scrub::ReadSlots` read a slot's backup only if the slot itself was readable.

**Fix.** The backup also replaces a damaged slot. Its heartbeat count can be outdated, so it does not decide which files are newer than the scrub.

**Test.** `tests/regression/bug_1344_scrub_with_damaged_slot.py`.

**Cost.** By reading, a live writer's file is listed if only the scrub's host cannot read its slot. As in bug 1232, an omission is worse.
