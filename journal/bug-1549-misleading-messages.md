# 1549: two misleading messages

- **Found by** an independent model tester.
- **Symptom.** `diskbound stauts`, `help` and `version` printed "A subcommand is required". After a clean `umount`, `cluster down` said that the node had exited unexpectedly.
- **Cause.** CLI11 checks for a missing subcommand before it reports extra arguments. `cluster down` is not the node's parent, so it cannot learn an exit code.
- **Fix.** The error names the word and lists the subcommands, at any level. `help` and `version` work. A node's last log line says that it has stopped
  cleanly, and `cluster down` looks for that.
- **Rejected.** Taking a missing mount or the line "unmounted" as proof. Both precede leaving the cluster, which can still fail.
- **Test.** `regression.1549.*`, which fail on 0.3.2.
- **Cost.** None.
