# Bug 3821: before Linux 7.3, `syncfs` of an overlay hid a failed commit

- **Found by** an independent model tester, on Debian's 6.12.
- **Symptom.** With the upper directory on the volume and a full thin pool, `syncfs` of the overlay returned 0. After a crash, the file was empty.
- **Cause.** The [fix of 2754](bug-2754-syncfs-errors-before-linux-7-3.md) drops an error unless a thread is in `syncfs` with a descriptor of the volume. An overlay's descriptor has another device.
- **Fix.** The node keeps the error if another thread in `syncfs` has overlayfs in its kernel stack, or if that stack is unreadable.
- **Test.** `bug_3821_syncfs_of_overlay_hides_failure.py`, which fails without the fix under Linux 6.12.
- **Cost,** by reading. The stack does not name the upper mount. So while an unrelated overlay is in `syncfs`, a failed periodic writeback can cause
  one false `EIO`, and a killed caller keeps waiting.
