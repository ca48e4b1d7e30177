# 1544: generic mount options failed

- **Found by** an independent model tester.
- **Symptom.** With `nofail`, an absent device made `mount -a` exit with 32. `nosymfollow`, `silent`, `strictatime`, `-N`, `1g` and `5min` were rejected, and
  the message for `data_cache=1g` asked for a larger size.
- **Cause.** mount(8) leaves `nofail` and `-N` to a helper. The node knew only some of the generic options and one spelling of each unit.
- **Fix.** The helpers implement both. As for ext4, `nofail` covers only a device that does not exist. A wrong unit has a message of its own.
- **Refused on purpose.** `strictatime`, for [bug 1504](bug-1504-relatime.md). `Gb` and `gb`, which often mean bits. `nosymfollow` without root and a loop
  device, because libfuse 3.14 cannot pass it on.
- **Test.** `regression.1544.*`, which fail on 0.3.2.
- **Cost.** None.
