# Bug 2984: a user outside a file's group keeps its set-group-ID bit through an overlay

**Found by** an independent model tester. **State:** open. Release 0.4.0 has it too.

**Symptom.** An overlay has its upper directory on the volume. A user owns a file with the mode 02666 and a group of which they are no member. They write a program to it,
and make it executable with an ACL. The bit stays, so the file is a set-group-ID executable of that group. With layers on ext4, each of the two calls clears it.

**Promises.** P1 and L19.

**Cause.** overlayfs sends the requests with its mounter's uid. `HasThreadCapability` (`frontend/callers/capabilities.cc`) then grants `CAP_FSETID` for any check with an owner,
so `GetPrivilegeBits` and `RestrictSetGroupId` (`node/inode/permissions.cc`) keep the bit. For an ACL, overlayfs first sends a SETATTR without fields to clear it.

**Fix.** If the thread's uid differs from the request's, use the thread's groups and `CAP_FSETID` for a write, a truncation and a SETATTR without fields.

**Test.** `tests/regression/bug_2984_set_group_id_in_overlay.py`.
