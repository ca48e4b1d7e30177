# The SCSI back end

The facts about Linux below were read in `drivers/scsi`, `drivers/md/dm-mpath.c` and
`drivers/target` of 6.1.197. Only the chosen options were built, so there are no comparative figures.

## Many commands in flight

`SG_IO` on a block device blocks, cannot be interrupted, gets no retries from the kernel
(`allowed = 0`), and has a minimum timeout of 7 s. It can take far longer while the error handler
runs. Even `open` blocks then.

- The sg driver's `write` and `read` are asynchronous, with 16 commands per descriptor. But a process
  can exit while its commands are still in the host, and its successor cannot tell.
- Chosen: a thread per command in flight, on the block device. The process cannot end before its
  commands have left the host. Its `O_EXCL` claim lasts as long, so the next process that gets the
  claim knows that they have. Our own timer gives the caller `kUnknown`, and the command keeps a
  private copy of its data. The price is one copy and two thread switches per command.

## Multipath

`SG_IO` on the map goes to whichever path is current and does not fail over. `IOC_PR_REGISTER` on the
map registers all paths at once, which is wrong for a path that still has an old write in flight. So
the map only names the paths, and selection and failover are ours.

With one timeout for everything, a heartbeat on a silently dead path would wait 15 s of the 16 s after
which peers suspect the node. Heartbeats and reads therefore give up on a path after a fifth of the
timeout, but only while another path is usable. A stalled path is ranked last and not removed:
otherwise one slow data write on the only path would block the heartbeats.

## What Drain can promise

- Preempting our own key looked like the way to abort our own commands. LIO skips the calling nexus
  under an All Registrants reservation, so with one path it aborts nothing.
- Moving one path to a temporary key, and preempting the real key from there, opens a moment in which
  a peer's preemption misses that path.
- A LUN reset is certain, and aborts the commands of all 64 hosts.
- Chosen: a write without a status is settled once the host has returned it and the same path has
  answered a later command. That rests on SAM's rules for aborts and logins, which the manual lists as
  a requirement. On a path that stays dead, the answer is ENOTSUP.

SCSI has no initiator names in our sense: an earlier process may have used paths that are gone. The
first version therefore answered ENOTSUP until the process had registered. That made every mount fail,
because a mount drains before it registers. Now the first Drain takes the host's exclusive claim and
has every present path answer. The paths that are gone are left to the preemption of the earlier key,
which recovery always sends. Without reservations nothing covers them, and Drain is always ENOTSUP.

## Three ways to undo a fence

1. **A new key admits old writes**, because the registration belongs to the path. A path gets a new
   key only after its writes have ended, and a write that waits for a slot or a retry is refused if
   the key has changed meanwhile.
2. **A returning path registers a key that was just preempted.** Checking before and after leaves a
   window if the path is used in between. Ours carries no write until a path that had the key before
   has confirmed it afterwards.
3. **The reservation ends with its last registration.** If all other nodes unmount, a fenced node that
   resumes can write into blocks that were reused. "Stay if I am the last" fails when two nodes leave at
   once. So a node unregisters only if it sees a placeholder key, and otherwise becomes the placeholder.

## An absent key

LIO removes the victim's key first and waits for its commands second; a test with a stalled backing
store shows both steps. So an absent key does not prove that the commands have ended. After its own
unanswered PREEMPT AND ABORT, a host answers EAGAIN while that command is inside the host. It cannot
see another host's, so an absent key then gives ENOENT, and the window goes into quarantine. The first
version reported success there; see assumption-review.md.

## A sense code that looks harmless

NOT READY reads like "not executed", but LIO also reports a failed write of its backing store as NOT
READY 08/00. Only 04/xx is sent again.
