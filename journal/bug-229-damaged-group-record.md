# Bug 229: one bad bitmap sector kept a lock held, and failed `setxattr` and `rmdir`

- **Found by** an independent model tester (report `seeds`), from seed 914053657 and three others.
- **Symptom.** A peer's `flock` gave `EAGAIN` for ever after an unlock, and the other calls gave `EIO`.
- **Cause.** These changes free a block in their own transaction, which needs the block's group record.
- **Fix.** After damage, the transaction is repeated with the block in a garbage inode, as commits of data already were.
- **Test.** `DamagedSpaceTest.UnreadableGroupRecordFailsNoChangeThatFreesItsBlocks`.
- **Cost.** Each such change occupies one more block until the record is repaired.
- **Not fixed.** A staged write still frees its temporary tree nodes directly. It fails without an effect if their
  record fails during the write.
