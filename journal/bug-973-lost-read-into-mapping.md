# 973: a synchronous read into a shared mapping was lost once

**Found by** the coherence case `read_into_mapping_beside_peer`, under ThreadSanitizer on a loaded machine, at 1729342.

**Symptom.** After one of twelve reads, the mapping did not hold the data.

**Not reproduced.** 48 further runs of that build passed, as did 240 without the sanitizer, and 168 of 9daeea5.

**Open.** There are two guesses, and evidence for neither.

- The sanitizer was restarting its symbolizer in the helper's threads, on descriptor numbers of other threads. de1f4f1 ended that.
- `ReadIntoCallerBuffer` skips the copy if `UnknownBuffers::CheckBuffer` calls the buffer intact. That check misses a writeback between the
  pin and the request, and also applies to a synchronous read whose origin was misjudged.
