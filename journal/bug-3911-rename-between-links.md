# Bug 3911: a rename between two links of one file needs the permissions of a rename

**Found by** a comparison with ext4. The known issues listed it without a number or a test.

**Symptom.** A user without write permission for the directory gets `EACCES`. On ext4 the call does nothing, and succeeds.

**Open.** No fix was attempted.

**Test.** `tests/regression/bug_3911_rename_between_links.py`, an expected failure.
