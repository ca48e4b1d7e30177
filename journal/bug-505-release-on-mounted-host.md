# Bug 505: `release-quarantine` failed on a mounted host

**Found by** an independent model tester (report `scsi`).

**Symptom.** On a LUN with reservations it exited with "in use on this host", and used an incarnation.

**Cause.** It preempted the victim's key again. That needs a key of its own, which a host with a mount cannot register.

**Fix.** The release of a quarantined slot sends no preemption: its recovery has removed the key, and the host was reset.

**Test.** `ScsiFilesystemTest.MountedHostReleasesAQuarantine`. **Cost.** None.
