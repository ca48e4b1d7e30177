# Bug 238: `futimens` succeeded on a failed descriptor

- **Found by** an independent model tester (report `kernel`).
- **Symptom.** A file whose writes were lost got the times of its new version.
- **Cause.** FUSE passes no handle with the request.
- **Fix.** Only failed descriptors keep a retired kernel inode, so a change of its attributes fails. The error is
  `ESTALE`, with which a call by path repeats its lookup. The check runs in each attempt, because the request can
  precede the node's notice of its takeover.
- **Test.** `tests/regression/bug_238_futimens_after_loss.py`.
- **Cost.** None.
