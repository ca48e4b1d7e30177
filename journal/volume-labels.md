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

## The end copy

It is in the device's last sector, the only far address that can be found without a superblock. Groups are
4 MiB and aligned to 1 MiB, so on about one in four devices the data area would end exactly there. `mkfs` and
`grow` then omit one group. An existing volume of that kind gets no copy until its device grows.

The copy survives a deliberate reuse of the device, so a repair could now find a volume under a new Btrfs,
which leaves the first block empty. If the volume record and both superblocks at the start are gone, the repair
requires zeros in the first 128 KiB.

A missing label is not a problem for `fsck`, because monitoring would otherwise report every existing volume.

### A remaining race

`grow` runs without a lock. One that stalls just before it writes the copy could resume after the LUN has been
enlarged again and a second `grow` has made that sector part of the data area. It writes by compare-and-write,
so it changes a file only if the file has the sector's earlier bytes there. It then reads the volume record
again and restores the bytes. If it is killed between those two commands, the extent fails its checksum.

Closing that needs an address that never becomes file data. The spare group records of the last region are
such addresses, but a complete region may have none.
