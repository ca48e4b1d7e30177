# Membership with a damaged sector

## Problem

The slot table was read with one command, so one unreadable sector in an unused slot stopped
takeovers, mounts, `statfs` and `evict`. A corrupt slot decoded as a quarantine without a name, so
nobody closed its journal and its locks stayed. Reading sector by sector fixes only the first, and
makes a node whose slot is unreadable once look departed, which frees its open files.

## Options for a slot that cannot be changed

These were compared by reasoning, and only the last was built.

| option | why not |
| --- | --- |
| Observers close the journal from their memory of the slot | A node that mounts later has no such memory, and the usage and the quarantine are recorded nowhere. |
| Find the owner in the window records, as `fsck` does | They can be empty, and hold neither the name nor the reservation key. |
| Write every heartbeat to two sectors | Doubles the heartbeats' CAWs, and a takeover must win both. |
| Write one backup at the claim, and recover in it | Chosen. It costs one read and one CAW per mount, and a first read of the table reads the backups of the slots in use. |

The slot and its backup need no common commit. The journal is the fence, recovery is idempotent, and
both copies move only forward, so a reader takes the one that is further advanced.

- A damaged slot keeps its last value. No round starts while a live slot is damaged, because its old
  heartbeat count would end the round early. That delays reclamation by up to 16 heartbeats.
- The owner commits its writes at each heartbeat and moves to another slot after 8. Peers honor the
  old slot for 16, so its open files are protected throughout. The move is a rejoin: advisory locks,
  and writes since the last commit, are lost and reported as after a takeover.
- A node never overwrites a corrupt slot. Garbage can repeat, so a delayed CAW could match it twice.
- Damage in a victim's adoption marker or window leaves the slot in quarantine instead of in
  recovery. A flag says that the victim was fenced, because a second preemption cannot show that
  again. Peers repeat such a recovery every half lease period.

## Lease renewal

Renewal ran in series with the open lists, the table read and takeovers, so two lost read replies
evicted a node whose writes worked. Renewal, observation and the report of open files are now three
tasks. A renewal waits at most a quarter of an interval for the report, and otherwise goes out
without incrementing the count. Not waiting at all would publish every report a heartbeat late. The
test for a name in use compared heartbeat counts, and now counts changes of the image.

## Ended incarnations

Each rejoin leaked 233 KiB. A join now destroys the earlier incarnations whose task groups are idle.
In one run of 100 evictions of a real mount, its resident size grew by 1,020 KiB over the first 50
and by 180 KiB over the second 50.
