# Bug 716: four suspected wrong answers

**Found by** the project's own records, as a suspicion.

| part | shown | result |
| --- | --- | --- |
| An unregistered host reads a write that a power loss undoes. | Only on the mock target, since no other here loses its cache. | Fixed: it reads with FUA unless the LUN rejects that, and no longer synchronizes the cache when it registers. |
| Checksums miss a sector that reverts. | On real mounts: a synced append disappears without an error. | Open. The old image is valid, and nothing that points to a record holds its version. That needs a new format. |
| `statfs` counts damaged space as free. | On real mounts: 16.9 MB of 64 MB are free when writes fail. | Open, and not tried. `statfs` reads only the slots, and a damaged record's number of free blocks is unknown. |
| SQLite calls an intact database malformed after a takeover. | On real mounts. | Open. SQLite maps `EIO` from a read to that message, and a descriptor with a lost lock is promised to give `EIO`. A new connection works. |

**Tests.** `ScsiDurabilityTest.ReadsOfAnUnregisteredHostAreDurable`, and three expected failures in
`tests/regression/bug_716_undetected_faults.py`.

**Cost.** On a LUN that rejects FUA and hides its caching page, an unregistered host sends each read twice.
