# Bug 2655: files with two links bypassed a quota

**Found by** an independent model tester, in release 0.4.0.

**Symptom.** A project with a limit of 4 MB reported 21 MB, after the rename of a directory of linked files, or after `link` into it and `unlink` of the first
name.

**Cause.** A directory's admission omitted the files that store their project. A second link moved no charge, and the unlink that did could not be refused.

**Fix.** The admission includes those files. A link or a rename into a project with a quota moves the charge at once, and is admitted.

| option | verdict |
| --- | --- |
| Admit the link, but leave the charge | Twenty links of 1 MB each fit in 4 MB, and twenty unlinks then bring 20 MB. |
| Refuse links between projects with `EXDEV`, as XFS does | The only complete fix, but it breaks programs that follow the manual. |
| Refuse the unlink | `remove-tree` and recounts cannot be refused, and a deletion must work. |
| **Move the charge with the link** | [Bug 3120](bug-3120-open-quota-bugs.md) remains. |

**Test.** Case 2655, and `QuotaAdmissionTest.EachLinkThatEntersIsAdmittedAndCharged`.
