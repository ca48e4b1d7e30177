# 931: a write returned before peers' kernels had a size that covers it

- **Found by** the kernel simulation, in 4 of 10,000 new seeds. Not reproduced on real mounts.
- **Symptom.** After a write had returned, another node's mapping still ended before that write's bytes.
- **Cause.** A concurrent write had grown the file and had not returned. The second write lay within the new size, so it pushed nothing.
- **Fix.** A write first recalls the size key if its node has an unpushed size, or if `lock_epoch` shows that a peer may have held the lock since the node's last recall.
- **Rejected.** Skipping the recall at an unchanged size misses a truncation that is followed by an equal growth.
- **Test.** `SizePushRaceTest`, formerly an expected failure, and the mutant `write_pushes_an_inherited_size`.
- **Cost.** While a peer has the file open, the first write after an open or a handover of the lock waits for one recall, or for that peer's takeover if it has failed, and times out if it has stalled. The delay was not measured.
