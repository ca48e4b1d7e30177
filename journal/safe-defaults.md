# Defaults of the operator tools and the SCSI back end

A review of every warning in the documents found places where the default could lose data.

## A paused node and an offline tool

`mkfs --force`, and a repair that resets a damaged window record, hand out blocks to which a paused
node may still have writes queued. The documents only warned about it.

| option | result |
| --- | --- |
| Wait longer | A pause has no bound. |
| Carry the old windows into the new volume as quarantines | The new metadata can lie under an old window, and a damaged record does not say what to carry. |
| Refuse unless each such node can be preempted, or the operator confirms a reset | Chosen. It is the rule of `release-quarantine`. |

The refusal comes before the first write. The tests of random damage now pass the confirmation,
because they damage window records of unfenced nodes.

## A remapped LUN

The identifier was checked only when a failed path returned. Now a unit attention stops the path until
an INQUIRY has confirmed it.

- A command is refused with "retry" instead of waiting inside the path. A waiting write would not count
  as in flight, and could be sent after the reservation key had been replaced.
- The unit attention alone is not enough, since the kernel or multipathd can consume it. Each path is
  also polled every 3 to 4 s, which is about 80 INQUIRYs a second from 64 hosts with 4 paths.
- The first version polled a full queue every 10 ms: 918 commands in 15 s, against a test's limit of
  200. Control commands now back off like the others.
- With polling, a new designator after a firmware update would have stopped every path at once. Only
  EUI-64 and NAA designators are compared, if the LUN has any.

## Damage reports

One failed read logs in up to three layers, each of which adds something: the sector, the inode, the
request. A limit at each call would need the same state in all of them, so one filter on the log's
output drops identical reports for a minute. spdlog's `dup_filter_sink` drops only consecutive copies,
and the layers' messages alternate.

## Incarnation numbers

They remain finite. Reusing one means rewriting every intent, lock and slot that names it, while a
paused node may still hold it. `status` now warns at a quarter, and `mkfs --incarnations` sets the
number. [incarnation-exhaustion.md](incarnation-exhaustion.md) covers a volume that has none left.

## Mistakes of an operator

A second review ran the commands with wrong arguments and in the wrong states. Each finding has a test.

| finding | fix |
| --- | --- |
| `release-quarantine --host-was-reset=false` went ahead. CLI11 lets a flag take a value, and `required` only counts occurrences. | The flag takes no value. The other confirmations are bound to booleans and were right. |
| `mkfs --force` took any slot with a key as fenced. A quarantined slot has one although its preemption was never confirmed, and ENOENT from a preemption was ignored, which is right only where the window stays in quarantine. | Both need `--hosts-were-reset`. ENOENT shows only after the maintenance flag is set, so this refusal clears the flag again. A second `mkfs` after an interrupted one can now need the confirmation too. |
| The guard against repairing a reformatted device read only sector 0, which ext4 and LVM leave zero. | It reads the first block. |
| `fsck` printed "the volume is clean" and exited with 0 after an interrupted repair, when nothing can mount. | Exit code 4. |
| With a full disk under standard output, a short report was lost with exit code 0, and a long one aborted the process: `fmt::print` throws, inside a coroutine. | Reports go to `std::cout`, whose state is checked once at the end. |

A wrong guess: that the tools' unregistration could end the reservation and readmit a paused host. The
placeholder key prevents that.

## The tools' own retries

`AdminVolume` still settles unknown outcomes apart from `WriteChannel`. Moving `mkfs`, `grow` and
`status` to the node's classes would remove no code, because `fsck --repair` needs all of it. The two
now share the encoding of a bare record, and the tools' commands share one retry loop.
