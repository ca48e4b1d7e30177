# Bug 1300: a slot with an unknown state crashed the node that recovered it

**Found by** the volume fuzzer, in CI. The input is `/AD+DfL/0g==` in Base64.

**Symptom.** A slot had a state above `kQuarantined` under a correct checksum. No peer took it over, so calls on its
locked files timed out. A mount under its node name aborted in `MakeRecoveredSlot`.

**Cause.** The decoder accepted any byte as a state.

**Fix.** It rejects an unknown one, so the slot counts as damaged and its backup applies.

**Cost.** None.

**Test.** `WrongContentsTest.SlotHasUnknownState`, which aborts without the fix.

**Why ten minutes of fuzzing missed it.** With sanitizers, the volume fuzzer runs about 9 inputs a second. Without
sanitizers or coverage, the same target runs about 90. Of 210,000 random inputs, 19 failed, all for this reason.
