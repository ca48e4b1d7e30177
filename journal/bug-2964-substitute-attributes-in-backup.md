# Bug 2964: after `fsck --repair`, a snapshot and its backup silently have a directory's substitute attributes

**Found by** an independent model tester. Release 0.4.0 has it too.

**Symptom.** `fsck --repair` replaces a directory's lost inode. Earlier snapshots that shared the inode then show the owner root and the mode 0700.
`send` of such a snapshot stores those, prints nothing and exits with 0.

**Promises.** N3, N10 and Z3.

**Cause.** `GetCopiedBody` (`tools/fsck/version_writer.cc`) gives the snapshots the substitute on purpose, so that the files stay readable. It sets the access time to 0 instead of
`kLostInodeAccessTime`, and `send` looks for neither value.

**Fix.** The copy gets `kLostInodeAccessTime`, and `send` names such a directory. `restore` copies that marker, and prints nothing.

**Test.** `tests/regression/bug_2964_substitute_attributes_in_backup.py`.
