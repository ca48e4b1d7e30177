# Refused commands and timeouts in the simulator

No seed refused a command, let a call time out or reached a limit, and most known faults of the node
were in those three areas. When timeouts moved below `Filesystem`, the checkers needed new rules.

## Which call made a commit

The checker gave a commit to the call during which its command was sent. That fails once a call can
return first: its compare-and-write is resent under a new id, and a retry of the same name may be
running. It now uses transaction numbers. A call owns those whose intents reached the LUN between
its invocation and its return, so the ranges of a call and its retry are disjoint.

## What explains an error

- A reported loss needs a write lock that the LUN showed when its holder's journal closed. The
  history alone cannot say that, because locks are released in the background.
- A refusal is classified by the record in its sector. Tracking which call sent each command would
  be exact, but would excuse a call for reading a sector that it does not need.
- The first version required the kind `kMediumError`. A listing reports an unreadable bucket as
  `kCorruption`, and users see `EIO` for both, so both count.
- An unreadable region or window record, or an unwritable journal, ends in `ENOSPC` on a volume
  with free blocks. The checker accepts that. `EIO` would be more accurate.
- `ENOSPC` was accepted with an eighth of the volume free. The bound is now 1/64, plus 32 blocks and
  the request. Free blocks are counted at the return, after the node's decision.
- Without any fault, a burst of changes can delay a lock holder's commit beyond 1.2 s, and a peer's
  change then fails with `EAGAIN`. The checker accepts that only beside a commit that took as long.
- A node that has left a damaged slot can leave its window in quarantine until it unmounts. After
  such a refusal, the final check requires that space back only after the unmount.

## Bugs found

| first seen within | bug |
| ---: | --- |
| 2,000 seeds | Validating a stale cached entry returned the medium error of an inode that the call did not need. A conflict now takes precedence. |
| 8,000 | After a refused commit only the write buffer recorded the loss, so `fsync` on a new handle succeeded. |
| 120,000 | Once `fsync` had reported one loss, the node ignored later losses of that incarnation on the file. |
| 120,000 | A partly refused initialization left valid group records. The volume reserve took blocks from them while their region still counted them as free. |
| 210,000 | An `O_SYNC` append appeared twice. Its commit had an unknown outcome, the write buffer tried again and got `kRevoked`, and the call was repeated under the next incarnation. A call that may have had an effect now fails with `EIO`. |

About 1 seed in 1,700 left blocks in use after everything was deleted. The first guess was the
extent tree. In the seed that was traced, an empty directory trie had not been merged. The failures
ended when merges were deferred instead.
