# Bug 1671: the manual's restore omitted ACLs and the times of directories

**Found by** reading, during the design of [`diskbound restore`](restore-command.md). It was not run with the former commands.

**Cause.** They called `rsync` without `--acls`. The group bits of a file with an ACL are its mask, so the copy gave its group whatever
a named user had. They also linked the files after creating the directories, which changed those times.

**Fix.** `diskbound restore` copies a file with all its attributes or not at all. With `--skip-attribute system.posix_acl_access`, it
restricts the mode so that nobody gains access.

**Test.** `tests/regression/bug_1671_restore_omits_attributes.py`.

**Cost.** An import from a host with SELinux needs `--skip-attribute security.selinux`.
