# Shared registrations and failed paths

## The problem

A path got a new reservation key once its own writes had ended. A review found reports of arrays with
one registration per host adapter. There, a key on path 0 readmits a fenced write that path 1 still
holds. On a model of such an array, two runs damaged 2 and 1 fsynced files.

A second fault hid the first. A failed path kept its confirmed key, so a fenced node's writes timed
out instead of reporting the conflict, and the node did not rejoin until that path returned.

## Which paths must be settled

| option | verdict |
| --- | --- |
| All paths of the host | Safe, but one failed path with a lost write prevents a rejoin on every array. |
| All paths of the adapter | Unsafe with one registration per host, and with software iSCSI, where each session is its own SCSI host. A dead controller leaves a lost write on every adapter, so conforming arrays would lose the rejoin too. |
| Count this host's entries in READ KEYS | An array may list one entry per path and still change them together. |
| Compare every pair of paths | A path that Linux deletes and adds again still has the key, which looks like sharing, so the knowledge decays. |
| Compare one path with the others, and generalize to pairs within and between adapters | Chosen. It costs at most one command per path, once per process. Pairs that were never compared count as shared. |

Only the last was built; the others were rejected by reasoning.

The first version measured with the caller's key. All mock tests passed, and a LIO test failed: it
reuses the key of an earlier process, so the second path "had" the key and counted as shared. The
measurement now uses a random key of its own.

## A returning path could undo a preemption

Writing the tests showed a fault that the review had not. A returning path is registered between two
confirmations by a witness path. If the two share a registration, a preemption in between is undone
and the witness confirms the result. The path is now asked first. If it has the key, nothing is
registered. If it lacks the key and the witness still has it afterwards, the two are separate.

## A key that only failed paths have

READ KEYS finds a preemption. It does not help a node that nobody has preempted and whose working
paths lack the key, because they have no witness. That node abandons its key after one command
timeout in which another path answers. An outage of all paths does not start that timer.

## What remains

On an array that shares registrations, a lost write on every adapter delays a rejoin until one of those
paths answers or is deleted. A timeout would assume a bound on the fabric's delay, so there is none.
A deleted path no longer blocks others, or a host would in time need a remount, which knows no more.

## The limit on registrations

A mount option that limits the registered paths was not built. It needs rules for replacing failed and
standby paths and for removing stale keys from the others, and a smaller multipath map has the same
effect. `diskbound registrations` lists the keys and frees those of an unmounted host.
