# Bug 2430: one unreadable journal stopped all snapshots

**Found by** a model's inventory of the open bugs of 0.4.0.

**Symptom.** A node's journal became unreadable, and the node rejoined. From then on each `snapshot create` timed out, after about 240 cuts in 4 s. So no backup could start.

**Cause.** The old slot stays in recovery, because nobody can close its journal. A cut seals the journal of every recovering slot, failed at that one, and was repeated on `EAGAIN`.

**Fix.** A seal only has to prevent later commits in the old epoch, and a fenced or drained incarnation cannot commit. `FenceIncarnation` now stores that knowledge as the
slot's `is_quiescent` when the journal is damaged, and a cut omits such a slot. The offline tools already gave the flag this meaning, so the format is unchanged.
If damage cancels a cut, the caller gets that error with the sector, and `snapshot create` gives up after three such cuts.

**What remains, on purpose.** Snapshots give `EIO` while the owner could still commit: if it is live and has not yet met the sector, or if it has crashed on a LUN without
reservations. Mounting that node again ends both.

| option | result |
| --- | --- |
| Omit every journal that cannot be sealed | Wrong. A paused owner's commit could land after the cut if the sector works again. The mutant `unfenced_owner_needs_seal` is this. |
| Fail at the first damaged cut | By reading, it breaks `SlotWithoutABackupCancelsTheCutUnlessItIsUnused`, in which one read is refused. |
| Let idle nodes read their journal periodically, and rejoin | Not built. A brief refusal would then cost an idle node its locks. |

**Tests.** `LostJournalCutTest`, and `tests/regression/bug_2430_lost_journal_stops_snapshots.py`.

A tester then found that a node which had been writing still stops changes of the catalog: bug 3144.
