# Bug 2854: remove-tree kept or refused a group's shared tree

**Found by** an independent model tester. Directories of mode 2775 of other members of the caller's group ended in `lost+found` if the check of 400 ms
had not reached them. With 17 owners, the command failed.

**Cause.** The removal recorded only hashes of the permissions that the check had met, each with the directory's owner, and at most 16.

**Fix.** It records the caller's groups and capabilities; see [authority.md](authority.md). An approval is needed only for an ACL or for a further group, and
omits the owner. The caller's own directories add approvals too. The manual states the remaining limit.

**Test.** `bug_2854_*` and `2553.command_matches_ordinary_calls.remove_tree`.

**Cost.** The check reads each distinct ACL once, also of the caller's own directories.
