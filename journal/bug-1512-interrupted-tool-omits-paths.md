# Bug 1512: an interrupted `scrub` named none of the files that it had counted

**Found by** an independent model tester.

**Symptom.** After SIGTERM, `scrub` had printed "1 problems" and no path.

**Cause.** It printed its report at the end. So did `fsck` and `extract --json`, and an operational error lost the findings too.
An interrupted `fsck --repair` had by then removed the entries that it never named.

**Fix.** All three print each finding at once. With `--json` the lines go to standard error. So do those of `fsck`, marked as preliminary,
because a further pass can assign a cross-linked block to another owner.

**Rejected.** A signal handler misses SIGKILL, a crash of the host and a tool that waits for a stalled LUN.

**Test.** `tests/regression/bug_1512_interrupted_tool_omits_paths.py` stalls one sector, so that the tool cannot finish. With 0.3.2, its four
cases time out without the path.

**Cost.** One write per finding. On a terminal, `fsck` shows each problem twice.
