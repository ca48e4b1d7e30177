# Bug 3080: allow_suid overrode a later nosuid

**Found by** an independent model tester. `mount -t diskbound -o allow_suid,nosuid` allowed set-user-ID programs, and `allow_dev,nodev` devices.

**Cause.** mount(8) passes its own flags before all other options, and the last option prevailed.

**Fix.** `nosuid` and `nodev` prevail in any position, since the user's order is unknown.

**Test.** `507.mount_helper_allows_suid_and_dev`. **Cost.** `user,allow_suid` now gives `nosuid`.
