# Bug 2984: a user outside a file's group keeps its set-group-ID bit through an overlay

**Found by** an independent model tester. Release 0.4.0 has it too.

**Symptom.** An overlay has its upper directory on the volume. A user owns a file with the mode 02666 and a group of which they are no member. They write a program to it,
and make it executable with an ACL. The bit stays, so the file is a set-group-ID executable of that group. With layers on ext4, each of the two calls clears it.

**Promises.** P1 and L19.

**Cause.** overlayfs sends the requests with its mounter's uid. `HasThreadCapability` (`frontend/callers/capabilities.cc`) then grants `CAP_FSETID` for any check with an owner,
so `GetPrivilegeBits` and `RestrictSetGroupId` (`node/inode/permissions.cc`) keep the bit. For an ACL, overlayfs first sends a SETATTR without fields to clear it.

**Fix.** A write, a truncation, an allocation, a `chown` and a change of an ACL use the thread's own groups and `CAP_FSETID`. The request's gid is the mounter's too, which
kept the bit for root's group. A `chmod` keeps the request's credentials: the kernel has checked it, and a copy-up needs the mounter's.

**Cost.** Those calls read `/proc` when the caller's primary group matters.

**Test.** `tests/regression/bug_2984_set_group_id_in_overlay.py`.
