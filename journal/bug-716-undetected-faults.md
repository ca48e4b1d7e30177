# Bug 716: four suspected wrong answers

**Found by** the project's own records, as a suspicion.

| part | shown | result |
| --- | --- | --- |
| An unregistered host reads a write that a power loss undoes. | Only on the mock target, since no other here loses its cache. | Fixed: it reads with FUA unless the LUN rejects that, and no longer synchronizes the cache when it registers. |
| Checksums miss a sector that reverts. | On real mounts: a synced append disappears without an error. | Open. The old image is valid, and nothing that points to a record holds its version. That needs a new format. |
| `statfs` counts damaged space as free. | On real mounts: 16.9 MB of 64 MB are free when writes fail. | Open, and not tried. `statfs` reads only the slots, and a damaged record's number of free blocks is unknown. |
| SQLite calls an intact database malformed after a takeover. | On real mounts. | Fixed. SQLite maps `EIO` from a read to that message, so a read after a lost lock now gives `ENOLCK`, at no cost. The kernel still reports a failed page read as `EIO` or `SIGBUS`. |

**Tests.** `ScsiDurabilityTest.ReadsOfAnUnregisteredHostAreDurable`, and one case and two expected failures in
`tests/regression/bug_716_undetected_faults.py`.

**Cost.** On a LUN that rejects FUA and hides its caching page, an unregistered host sends each read twice.

## `fsck` names a lost write

A reverted inode leaves its newer blocks allocated without an owner. No crash does that, so if `fsck` finds a leak and no problem
other than accounting errors, it says that the array has probably lost a write (`suggests_lost_write` in its JSON). A damaged record
also leaks blocks, and then it says nothing. The test is `tests/regression/bug_716_lost_write_is_not_named.py`, whose first case fails
with 0.3.2. It costs no command.
