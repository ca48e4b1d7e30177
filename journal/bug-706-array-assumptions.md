# Bug 706: four assumptions about arrays

**Found by** a review of the project's own records, as a suspicion.

| suspicion | shown | fix | test |
| --- | --- | --- | --- |
| A renamed LIO target passes `probe`. | on LIO with another `vendor_id` | LIO is also recognized by the company id in its NAA designator. | `ScsiFitnessTest.RecognizesLioUnderAnotherVendorString`, `test_probe_reports_each_defect` |
| `probe` undoes a simultaneous write to the superblock on LIO. | not run | It uses sector 7, which no volume does. | `ProbeTest.WritesOnlyASectorThatNoVolumeUses` |
| A write cache that is enabled later goes unnoticed without FUA. | with a real mount, which lost a synced file | Each identity check also reads the caching page. A path that shows WCE synchronizes the cache and leaves service. | `ScsiDurabilityTest.WritesStopWhileTheCacheOfALunWithoutFuaIsEnabled` |
| A deleted path's write lands under the next key, if paths share a registration. | on the mock target only | The path blocks a new key until one at its address answers. | `SharedRegistrationTest.NewKeyWaitsForTheWriteOfADeletedPath` |

**Cost.** On an array with one registration per host, deleting a lost path no longer lets a node rejoin; a new mount does.

**The lost commit** after a reset was shown and fixed as [bug 1661](bug-1661-reset-hides-enabled-cache.md).

**What remains.** A LIO target that changes both identifiers passes `probe`. A commit is lost if the cache is enabled, emptied and disabled
again between two checks, without an error or unit attention that the node sees. A new process cannot know of its predecessor's deleted
paths. Each needs an array that breaks [a stated assumption](array-assumptions.md).
