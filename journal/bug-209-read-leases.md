# 209: read leases served stale data after a pause that the clock missed

**Found by** an independent model tester (report "kernel").

**Symptom.** A node was stopped until its takeover, and a preloaded library hid the pause from its clocks. Its first
`pread` after the resume returned the contents from before a peer's `fsync`.

**Cause.** A node with a read lease sends no command, so only its clock tells it that the lease has ended. Leases were
on by default wherever `/proc/cpuinfo` showed no hypervisor. That was a guess: firmware and debuggers stop physical
hosts too, and a hypervisor can hide its flag.

**Fix.** `read_leases` is off by default, and the guess is deleted. No fix exists for `read_leases=on`, which keeps its
documented assumption.

`cluster up` had forced leases on, so no history in ctest ran without them (807). It now uses the default. The history
suites and the coherence cases run with both settings, and the POSIX tests keep leases on.

**Test.** `regression.209.missed_pause_on_physical_host` reads `old` on 9daeea5.

**Cost.** Programs that reread files or repeat locks lose their caches. docs/manual/performance.md has the figures.
