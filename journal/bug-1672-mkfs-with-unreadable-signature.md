# Bug 1672: `mkfs` took an unreadable sector for a blank one

**Found by** a review of all tools for the kind of [bug 1511](bug-1511-repair-accepts-damaged-file.md).

**Symptom.** With sector 128 unreadable, where Btrfs has its superblock, `mkfs` formatted the device without `--force`.

**Cause.** Its check for a blank device read unreadable sectors as zeros.

**Fix.** The check fails and names the sector.

**Test.** `tests/regression/bug_1672_mkfs_with_unreadable_signature.py`, which fails with 0.3.2.
`ToolMediumErrorTest.MkfsTellsABlankDeviceFromAnUnreadableOne` had required that format to succeed. It now requires a refusal
without any write, and success with `--force`.

**Cost.** A blank device with a bad sector in one of the 17 samples needs `--force`.
