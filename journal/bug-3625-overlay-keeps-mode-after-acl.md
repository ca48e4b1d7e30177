# Bug 3625: an overlay enforced the old mode after `setfacl` or `cp -a`

**Found by** an independent model tester, who compared random calls in an overlay on the volume with one on ext4. It takes one node and no fault.

**Symptom.** After `setfacl -m g::-,o::- file`, `ls` showed mode 600, and other users still read the file. After `cp -a`, they could not read a file with mode 644.

**Cause.** An access ACL sets the mode, but the reply to SETXATTR has no attributes, so the kernel only marks its copy as old. overlayfs copies that mode into its own inode at once,
and checks callers against it. It checks the volume's inode only with the mounter's credentials.

**Fix.** For a request of overlayfs, the helper refreshes the kernel's attributes before the reply.

**Test.** `tests/regression/bug_3625_overlay_keeps_mode_after_acl.py`; its four variants fail without the fix. **Cost.** One GETATTR for each ACL that an overlay sets, and a read of the caller's
stack for each ACL on a host with an overlay.
