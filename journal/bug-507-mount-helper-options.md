# Bug 507: mount(8) and fstab ignored `suid` and `dev`

**Found by** an independent model tester (report `scsi`).

**Symptom.** `mount -t diskbound -o suid,dev` mounted with `nosuid,nodev`.

**Cause.** util-linux omits its own defaults from a helper's options, so the helper cannot tell `suid` from no option.

**Fix.** The options `allow_suid` and `allow_dev`, which mount(8) passes on. `suid` and `dev` themselves still have no
effect there. Taking the absence of `nosuid` for `suid` was rejected: every existing fstab line would become less safe.

**Test.** `tests/regression/bug_507_mount_helper_options.py`. **Cost.** An fstab line needs the new names.
