# 2041: an open failed while its key list and its node's slot both had errors

**Found by** the simulator, in seed 54, after a change of allocation had altered the seed's run.

**Symptom.** `open` gave `EIO` during a read error of 4 s on the node's slot.

**Cause.** A node that cannot write a key list announces that in its slot, and polls the slot until a heartbeat has stored it. One failed read ended the call.

**Fix.** The poll continues, for up to a lease period. The slot's backup is no substitute, since peers that can read the slot do not consult it.

**Test.** `UnusableKeySectorTest.OpenOutlastsAReadErrorOfTheNodesSlot`.
