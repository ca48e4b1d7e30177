# Bug 3940: `close` of a new file committed nothing beside a second descriptor

**State:** fixed; no release has it. **Found by** an independent model tester of [bug 3502's fix](bug-3502-empty-file-is-marked.md).

**Symptom.** A process created a file, opened it again, and wrote through the second descriptor or truncated the file. It closed the first, and its node crashed.
The write was lost, or the intact file was marked.

**Cause.** The exemption for a shell's redirection took any descriptor from 1 to 9 for a duplicate, and only a write through the created handle ended it.

**Fix.** The exemption belongs to the file, and ends at any open or change. Deleting it would have raised a redirection from 3 compare-and-writes to 7.

**Test.** `tests/regression/bug_3940_close_beside_second_descriptor.py`. **Cost:** one hash lookup for each of those requests; not timed.
