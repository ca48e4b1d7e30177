# Making a volume look used

## Problem

`blkid -p` exited with 2 on a formatted volume, `wipefs` listed nothing, and `mkswap` overwrote it without a
warning. Every host that has mounted the volume stays registered, so reservations do not stop such a tool.
Both superblocks were in the first 65 KiB, which most formatting tools overwrite together.

## The signature

Sector 0 is frozen, and its last 8 bytes are a checksum. Only the chosen option was run. The others were
rejected from our knowledge of the formats.

| option | verdict |
| --- | --- |
| Protective MBR or GPT | Needs `55 AA` inside the checksum. A nonce could produce those bytes, but the checksum also covers the size of the fourth partition, the earlier `fsck` would report the sector as damaged, and partition mappings would hold a multipath device open. |
| LVM, md or Stratis label | Fits in unused sectors, but udev rules start the owner's daemon, which may activate or repair the device. |
| Firmware RAID or DRBD label at the end | Moves when the LUN grows, and some existing volumes have no room there. |
| ext2, Minix or HFS magic in sector 2 | `fsck -A` would find a checker that writes. |
| VxFS magic in sector 2 | Chosen. Debian has no checker for it, and Linux's driver is read-only. The version field is 0, which no VxFS has. |
| A Diskbound prober in libblkid | The right name, but it would take years to reach hosts. |

With util-linux 2.38.1, `blkid -p` prints `TYPE="vxfs" USAGE="filesystem"`, `wipefs` lists the signature and
`partx` finds no table. `mkswap` warns and **still overwrites the first block**. `fsck --repair` restores that
block. It also erases the swap signature in sector 7, which it used to leave behind.

The cost is a misleading name in `lsblk`. The sector therefore also holds a sentence that names Diskbound.

## The second copy of the superblock

It is in the last sector before the data area. The data area starts at the first multiple of 1 MiB beyond the
journal table, so every format 1 volume has that sector free, and no `grow` moves it. With the default 256 slots it
is more than 80 MiB from the start.

| location | result |
| --- | --- |
| The device's last sector | Built first, and removed. `grow` has no lock. One that stalled before its write could resume after a second `grow` had made the sector file data. A compare-and-write, a second read of the volume record and an undo narrowed the race, but a kill before the undo still damaged a file that had zeros there. It also cost one group on about one in four devices. |
| The last sector, written only under the maintenance lock | Not built. The lock is a lease, so a paused holder has the same race, and a volume grown online would have no copy. |
| A spare group record of the last region | Not built. A complete region may have none. |
| The last sector before the data area | Chosen. The address and the contents are constant, so the write needs no lock. |

We had assumed that the last sector was the only distant address that can be found without a superblock. A search
finds this one: it reads the last sector of each MiB, and accepts a superblock whose layout puts the copy there.
It ends at 16 GiB, twice the largest default metadata area, which is 16,384 reads for `mkfs` on a large blank device.
On `disk-server --size 1T --memory --latency 1ms` and a busy 32-core host, `mkfs` took 0.33 to 0.41 s in three runs,
against 0.15 to 0.19 s for the previous release.
It does not reach the copy of a volume with more than about 33 million incarnations. An overwrite that reaches the
copy has also destroyed every journal.

The copy can survive a deliberate reuse of the device, so a repair could find a volume under a new Btrfs,
which leaves the first block empty. If the volume record and both superblocks at the start are gone, the repair
requires zeros in the first 128 KiB. `mkfs` erases the copy of the volume that it replaces.

A missing label is not a problem for `fsck`, because monitoring would otherwise report every existing volume.
