# Bug 705: `fsck --repair` freed the slot of an unfenced node

**Found by** the project's own records, as a suspicion.

**Symptom.** A paused node had no window, and its slot and the slot's backup were zeroed. The repair made the slot free,
so reclamation and `mkfs` took the node for stopped, although its delayed writes could still land.

**Cause.** Without a backup or a pool, `ReconstructSlot` assumed that the slot was unused.

**Fix.** Such a repair needs `--hosts-were-reset`, as `mkfs` does. A first attempt exempted slots whose request list names
no node, but only a peer's request writes that name.

**Test.** `RepairTest.FreesASlotWithAnUnknownOwnerOnlyIfHostsWereReset`.

**Cost.** The repair of a damaged slot that was never used needs the flag too.
