# Bug 2924: a mount in another time namespace takes over a running node

- **Found by** an independent model tester, in release 0.4.0.
- **Symptom.** A node runs, and a second mount with the same name starts on its host, in a time namespace with another boot time.
  It succeeds at once, and the first node loses its locks and unsynced writes. Both then take each other over for as long as they run:
  49 of the volume's finite incarnation numbers were used in about 15 s.
- **Promise.** A second mount under one name gives `EBUSY`, or takes over a node that has been silent for 16 s.
- **Cause.** `/proc/PID/stat` adds the reader's boot time offset to a start time. `LinuxHost::IsRunning` takes the mismatch for a reused
  process id, and `FindPredecessors` then does not observe the slot's heartbeats.
- **Fix.** `LinuxHost` subtracts the offset in `/proc/self/timens_offsets`, and allows for one clock tick of rounding. With the offset in the machine id,
  a restart in a new namespace would have lost its fast takeover.
- **Test.** `tests/regression/bug_2924_time_namespace_hides_node.py`.
