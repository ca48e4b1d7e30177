# Bug 2204: fallocate and deleted files ignored the quota

**Found by** an independent model tester, from the code and then on real mounts.

**Symptom.** With a limit of 4 MB, an `fallocate` of 100 MB succeeded. So did 50 MB of writes to a file that was opened and then deleted, as temporary files are.

**Cause.** `fallocate` checked only the volume's space. A deleted file was limited by the project of its last write, and had none. Reading its `parent` at the
first write does not help, because an orphan stores its pin links there.

**Fix.** `fallocate` is admitted like a write of its range, and an unlink records the project in this node's open file. A peer's unlink and a replacing rename do
not. Recording it at each open would cover them, but add a lookup of ancestors to every open for writing.

**Test.** `QuotaTest.AllocationMustFit` and `FileThatIsDeletedBeforeItsFirstWriteMustFit`.

**Later.** The project is now [recorded at each open for writing](bug-2902-unnamed-file-of-removed-directory.md), which covers a peer's unlink and a replacing rename
(`QuotaAdmissionTest.FileThatAPeerDeletesKeepsItsQuota` and `FileThatARenameReplacesKeepsItsQuota`).

## Stores into the holes of a mapped file

**Symptom.** Under a limit of 4 MB, a program stored 128 MiB into a sparse mapping. Such stores also took root's reserve.

**Cause.** Only `write` was admitted. The first store to a page sends a page read, which does not say whether it is for a load, and later a writeback.

| option | verdict |
| --- | --- |
| Refuse the writeback | It discards accepted stores. |
| Count each hole that is read into writable pages as used | A program that only loads a large sparse file would get SIGBUS in an empty project. |
| Refuse the read of a hole whenever the project is full | Programs that never store would get SIGBUS in a project that `write` has filled. |
| Look for a writable mapping in `/proc` | `mprotect` can follow the read. |
| **Refuse it if the project is full and this node has written back a sparse file of it** | The same program now stores 8.4 to 9.3 MB in five runs, and then gets SIGBUS, as on ext4. A peer reads every completed store. |

**Cost.** The first page read of a hole after a writeback passes the admission. In that state a load from a hole gives SIGBUS too.

**What remains.** The kernel sends no request for a store to a cached clean page. A program that first loads the holes can fill all of them, once: the bound is the
page cache. Only a drop of those pages would bring a request, and it would silently discard another filesystem's running read into the mapping (bug 602).

**Tests.** Case 2204, which failed with `used_bytes is 134217728`, and whose `stores_into_cached_holes` is an expected failure;
`QuotaAdmissionTest.HolesAreNotMappedOnceStoresHaveFilledTheQuota` and `FullProjectAllowsLoadsFromHoles`; `RootReserveTest.UserMapsNoHolesOnceStoresHaveReachedTheReserve`.
