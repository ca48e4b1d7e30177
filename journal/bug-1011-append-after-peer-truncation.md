# 1011: `RWF_APPEND` overwrote a peer's append after a truncation

- **Found by** reading the code during the fix of 110, and confirmed on real mounts.
- **Symptom.** A peer truncates a file. An `RWF_APPEND` write that then races with the peer's append overwrites it.
- **Cause.** The node took the kernel's sizes at the previous write and at the request's arrival as the bounds of an append's offset. The truncated size lay below both, so the caller was not inspected.
- **Fix.** The bounds include both ends of each shrink since the previous write.
- **Test.** `regression.1011.append_beside_regrowth.visible_caller`, which fails on 653f0d1.
- **Cost.** The first write of a hidden caller after a peer's truncation can get `EINTR`.
