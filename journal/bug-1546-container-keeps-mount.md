# 1546: a container's copy of the mount blocked the next mount

- **Found by** an independent model tester.
- **Symptom.** `umount` succeeded, and the next mount said only that the node name was in use.
- **Cause.** The old node still served the copy in the container's mount namespace.
- **Fix.** If the name's holder runs on this host, the error gives its process id, the possible causes, and the commands that find its users and stop it.
- **Rejected.** Attaching the running node again, as ext4 does with its superblock. People mount again to change an option or to upgrade, and would get neither.
- **Test.** `regression.1546.error_names_process_and_remedy` follows the message's advice. It fails on 0.3.2.
- **Cost.** None.
