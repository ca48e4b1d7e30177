# Bug 1723: `restore` does not report every damaged directory

**Found by** an independent model tester. With an unreadable state sector or block of extended attributes, and no missing
entry, `restore` exited with 0, although the manual promised `Input/output error`. Nothing is lost.

**Cause.** `VerifyEntry` takes a directory's type from its entry, and reads none of its records.

**Open.** A fix would share the directory check of `repair` with `VerifyEntry`, and also run it for TARGET itself. Until
then the manual states the condition, and lists it as a known issue. There is no regression case.
