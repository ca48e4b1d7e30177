# Bug 704: a second host, a clone or a remapped LUN defeated fencing

**Found by** a review of the project's own records, as a suspicion.

**A second host under one name.** On the disk server the name is the initiator. The second host's registration admitted
the paused first one again. Without reservations, a clone passed for the first host's next boot, drained the name and freed
its window, but the paused process simply reconnected. In both cases the server executed its late commands.

A login now carries a client id, and a drain fences the name's other clients. A fenced node takes a new id when it next
joins, after it has found the name unused. A first version let a client's own drain end its fence, but a node that resumes
drains at once, because of its unanswered writes. The test is `tests/regression/bug_704_second_host.py`.

**A remapped path.** Linux's ALUA handler consumes the unit attention. With one of four paths remapped silently, a real
mount wrote data to the other LUN and committed it through a good path: 7 of 12 synced files were lost.

A plain write now counts only after a later INQUIRY on its path has shown the right LUN. The test is
`ScsiDeviceTest.DoesNotAcknowledgeWriteToALunThatWasRemappedWithoutUnitAttention`.

**Cost.** On SCSI, one more round trip after each plain write, with at most one such INQUIRY in flight per path. It was not
measured on an array.

**A remapped copy.** A compare-and-write succeeds on a fresh copy of the volume, so all but heartbeats now get the same check, for one more
round trip each. The test is `ScsiDeviceTest.DoesNotAcknowledgeCompareAndWriteToARemappedCopyOfTheLun`.

**Reads, miscompares and refusals** got the check with bug 1043.

**What remains.** WRITE names no LUN identifier, and a path can be remapped after any check, so nothing can keep the first writes from
the other LUN. A check before each write would add a third round trip and still miss those in flight.
`ScsiDeviceTest.OpenBugFirstWriteReachesALunThatWasRemappedWithoutUnitAttention` shows it. The disk server forgets
fenced clients when it restarts, and cannot tell clients of 0.2.0 apart.
