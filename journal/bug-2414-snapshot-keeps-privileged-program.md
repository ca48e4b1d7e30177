# Bug 2414: a snapshot kept a removed set-user-ID program executable

**Found by** a review of the known issues. On a mount with `suid`, any user could run the old version of a program with its privileges, after root had replaced it.

**Cause.** A snapshot shows the modes of its instant, and has no mount of its own that could be `nosuid`.

**Fix.** The OPEN of an `execve` of such a file fails with `EACCES`, unless all of the caller's mounts of the volume have `nosuid`. The node's own options
would miss a remount. An overlay on a snapshot is exempt. Hiding the bits instead would lose them in each copy.

**Test.** `bug_2414_*`.

**Cost.** One more query of the attributes per `execve` in a snapshot.
