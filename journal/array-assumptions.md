# Which faults need an array that breaks an assumption

**Problem.** Nine old bugs stayed open with the remark that the array is at fault. That is an excuse unless the manual states the assumption,
and the fault cannot occur while it holds. The manual's [table](../docs/manual/scsi.md#what-the-array-must-guarantee) now has each of them.
This file has the arguments. They are reasoning; each bug's file names the test that shows it. No real array was used.

## A path keeps its LUN (704, 1043)

Both need a path that leads to another LUN while a node uses it, so neither occurs under the assumption.

No host can do without it. READ and WRITE name an address on a path, and no LUN identifier. Take two runs that are equal until a write
leaves the host, and remap the path just then in the second. The host has seen the same answers, so it sends the write in both. Likewise, a
mapping that changes and returns between two INQUIRY commands leaves their answers the same. Checks can only limit the harm.

## An acknowledged write stays (716, 706)

A sector returns to earlier contents only if the array has lost a write or has written without a command. A node's own delayed command cannot
do it: a compare-and-write expects an image that never returns, and the blocks of an unanswered plain write are not reused.

The earlier image has a valid checksum. If the lost write was the last commit and all nodes have restarted, the whole LUN equals a state
that a crash could have left, so no format can detect every such loss. Detecting most of them needs a tree of versions, whose root every
commit of every node would rewrite. An independent model tester found that ext4 and XFS also lose a synced append silently. An array
that knows of the loss reports a deferred error, which [nodes log](bug-1509-deferred-error-is-not-logged.md).

Without FUA, only a disabled cache makes a write durable. [Bug 1661](bug-1661-reset-hides-enabled-cache.md) leaves the case in which the cache is
disabled at the checks before and after the write, and no error is visible. The host then sees the same answers as on a healthy array.

## Compare-and-write is atomic (706)

LIO's defect breaks this assumption. Recognizing LIO by name is a courtesy. The defect appears only after the target has refused a
COMPARE AND WRITE, and lasts until the backstore is created again. A test for it would thus break the LUN that it tests, and `probe` must
be safe on a volume in use. A passed race would not prove atomicity either.

## Capacity is reserved (502, 1072, 1232; the limits of 1191 and 1301)

Each begins with a write that the LUN refuses although its sector is intact, which a writable LUN with reserved capacity never does.

Writes are the only messages between nodes. While the LUN refuses them, a node sees the same bytes whether or not its peer:

| bug | has done this | so the node can only |
| --- | --- | --- |
| 502 | sent a commit that is delayed | fail, or risk a wrong answer |
| 1072 | accepted further writes to a locked file | wait, or report a stale size |
| 1232 | crashed | list its unsynced writes as lost, or omit a real loss |
| 1301 | reported a directory's times | advance them at every change, which serializes the directory, or rely on clocks |

For the first three, Diskbound chooses the error, so none of them loses data.

## The LUN can fence (703, 711; 1251 and 1252 without reservations)

With reservations, a takeover removes the victim's key and ends its commands before it closes the journal. No write of the victim lands
afterwards, and its slot is freed. Only an interrupted preemption leaves a quarantine.

Without them, a node can be paused between its last check and its WRITE, which has no condition. A paused node and a dead one leave the
same bytes for any length of time. So the write can land, and its slot and pool must stay unused until somebody knows that the host was reset.
No file is affected. The tester proposed that `mkfs` refuse such a LUN. That was not done: it loses nothing, and every command that
writes already warns of it.
