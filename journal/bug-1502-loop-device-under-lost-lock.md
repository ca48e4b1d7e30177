# Bug 1502: a loop device wrote for the holder of a lost lock

- **Found by** an independent model tester.
- **Symptom.** A job under `flock` had mounted an ext4 image. After a takeover, a peer took the lock and added a file to the image.
  The first job resumed, its changes in the image succeeded, and the peer's file was gone.
- **Cause.** A loop device writes from a kernel thread, which has no descriptors and no holder among its ancestors.
- **Fix.** A kernel thread never writes through a handle that was open when the node lost a lock, or that a holder has opened since.
  [Writes on behalf of a holder](writes-for-lock-holders.md) has the options.
- **Test.** `tests/regression/bug_1502_loop_device_under_lost_lock.py`. Its four refusals fail without the fix: with the lock
  open, with the lock closed, with a holder that was killed during the pause, and with a device that the holder attaches later.
- **Cost.** The loop devices of unrelated jobs on that node fail too, with an error. Those that are attached after the loss work, and
  so do all after a takeover that ends no lock.
