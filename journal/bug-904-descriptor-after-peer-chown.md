# Bug 904: fchmod gives EPERM after a peer's chown

**Found by.** An independent model tester, who tried `default_permissions` before it became the default.

**Symptom.** The new owner's `fchmod`, `fchown` and `futimens` on a descriptor from before a peer's `chown` give EPERM.

**Cause.** `setattr_prepare` compares the kernel's cached owner, without a request.

**Fix.** None. Any `stat` or lookup of the file on that node refreshes the owner.

**Test.** `tests/regression/bug_904_descriptor_after_peer_chown.py`. It is an expected failure.

**Cost.** None.

**Rejected, and left open.** A fix would have to make every `chown` recall all nodes that have the file open, and so
wait for failed ones. Write-only handles have no key that can be recalled. That was not built.
