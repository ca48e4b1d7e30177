# Bug 805: fixes had narrowed their tests

- **214.** The old test refused every read after the commit of `open(O_TRUNC)`, and required success. It fails with `EIO`: the node
  cannot find the peers whose size it must lower, and success would leave them the old size. It is now the expected failure
  `LossMarkTest.OpenBugTruncatingOpenFailsAfterItsCommit`.
- **316.** `rename_with_bare_names` and `rename_behind_write` cover the dropped cases. What remains has the expected failures
  `rename_directly_behind_write` and `rename_without_default_permissions`.
- **712.** The checker still accepts that `EIO`. `bad_sectors_of_an_unused_slot_fail_no_file` is the expected failure.
