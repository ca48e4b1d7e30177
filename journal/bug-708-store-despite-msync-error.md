# Suspicion 708: a store reached the file although `msync` gave `EIO`

- **Found by** an independent model tester (report `seeds`), as a lead.
- **Symptom.** A node with writable pages was paused until its takeover, and a peer wrote the file. In 1 of 8 runs, a store
  just after the resume gave no SIGBUS; `msync` failed, and the file had both the store and the peer's byte.
- **Cause.** The node had dropped its pages for the peer's old request before it noticed the takeover, so its handles
  stayed intact. The peer had marked the file, and the log shows that `msync` made the one report of that mark.
- **Verdict.** No bug: the store was made to a current page under a new write lock, and an error from `msync` never
  withdraws a store. The needless mark is the remainder of [bug 230](bug-230-intact-file-is-marked.md).
