# A profile that limits commands, and the rates of `probe`

## Problem

The first three profiles limit bytes and CAWs, so a small read costs almost nothing. Real arrays limit commands: an older disk array that
writes 1.3 GB/s serves 14,000 random commands/s ([HP P2000 G3](http://qdpma.com/Storage/HP_P2000.html)), and an entry-level controller an
[estimated](http://www.stornews.com/?p=382) 120,000. With 100,000 commands/s, release 0.3.2 missed the lab's load in virtual time, at
410 tiles/s and 2.44 GB/s, although it passed on modest. No published rate of CAWs was found.

## The profile

`limited` is modest with `--command-rate 100000`. A CAW reads and writes, so it counts twice. The command rate is a third stage in front of the
link and the CAW engine, and no command overtakes another.

## `probe`

An operator could not know what a LUN allows before formatting it. `probe` now measures reads and CAWs of one sector for about half a second.

| option | result |
| --- | --- |
| 256 commands in flight from the start | By calculation, 25 s of queue at 10 CAWs/s, which would end the leases of a volume in use. |
| Queue depths 1, 4, 16, 64 and 256 for 50 ms each, ending once a command takes 50 ms. Chosen. | Within 5% of both limits of `limited`, and under 1 s at 10 CAWs/s (`RateProbeTest`). |
| CAWs on many sectors | Closer to the limit of an array that locks each sector. Rejected: the manual promises that only sector 7 is written. |
| CAWs that miscompare, on many sectors | They write nothing, so they could overstate the rate. |

So the rates are lower bounds. The tile rate divides them by 5 CAWs and 50 commands. Those are the costs of publishing, reading and deleting a tile on a saturated
LUN, rounded up: a prototype took 4.1 CAWs, 32 reads and 3 writes. Not measured: any real array.
