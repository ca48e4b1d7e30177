# Bug 125: `fsck --repair` dropped healthy data after a temporary read error

**Found by** an independent model tester, in the report "operator".

**Symptom.** One refused read during a repair removed an unrelated file's extended attributes, or 24 MB below an intact
node of a salvaged file.

**Cause.** `VolumeReader` returned zeros for an unreadable sector and only noted it. Attachments and data were not noted,
and only the end of an analysis looked at the note, so the reads of salvage and of `ApplyFix` went unchecked. The pin
lists and the scan for open journals bypassed the reader.

**Fix.** In a repair the reader itself fails at any refused read, and the note is gone. Only `--verify-data` tolerates
one, for an extent with a single owner, because no write depends on that.

**Test.** `ToolMediumErrorTest.RepairLosesNothingToATemporaryReadError` fails a repair's reads of the data area in turn.

**Cost.** A repair stops at more sectors that are lost for good: attachments, unreferenced journals and cross-linked data.
The operator overwrites each with zeros, as the error says.
