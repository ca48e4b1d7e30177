# Bug 1121: `fsck --repair` of a lost journal undid a completed rename

**Found by** reading the repair's rules during the third fix of bug 702, and shown on real mounts.

**Symptom.** A node published `t.png`, opened it again, wrote without a sync and crashed. Its journal was zeroed. After the repair the
file was named `t.png.tmp`.

**Cause.** The repair took the creator's write lock for proof that the rename had not begun. The creator can take that lock again.

**Fix.** The lock counts only while the file has had at most its first commit. Since the third fix of bug 702, a later change before the rename
leaves no intent to decide.

**Test.** `702.changed_published_file_keeps_its_name.unsynced_append`.

**Cost.** Earlier releases do not remove the intent. If such a node commits a draft twice within 3 s of its creation, crashes with the write
lock and loses its journal, the repair now gives the draft its final name, unless that is in use. The file is still marked for its lost writes.
