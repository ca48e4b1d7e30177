#!/bin/busybox sh
# shellcheck shell=dash
# Process 1 of a guest. Runs a shell on the virtio serial port, and powers off when it ends.
/bin/busybox mkdir -p /busybox /proc /sys /dev /etc /mnt /run/lock /tmp /var/log
/bin/busybox --install -s /busybox
export PATH=/bin:/busybox
# The kernel loads modules on demand through /sbin/modprobe.
ln -s busybox /bin/modprobe
ln -s busybox /bin/sh
ln -s /run /var/run
ln -s /proc/mounts /etc/mtab
echo root:x:0:0::/:/bin/sh >/etc/passwd
mount -t proc proc /proc
mount -t sysfs sysfs /sys
mount -t devtmpfs devtmpfs /dev
mkdir /dev/shm
mount -t tmpfs tmpfs /dev/shm
modprobe -a virtio_pci virtio_console virtio_net crc32c_generic crc32c-intel configfs fuse loop
mount -t configfs configfs /sys/kernel/config
ip link set lo up
tr -d - </proc/sys/kernel/random/uuid >/etc/machine-id

port=/sys/class/virtio-ports
until [ -n "$(ls $port)" ] && [ -c "/dev/$(ls $port)" ]; do
  sleep 0.1
done
sh <>"/dev/$(ls $port)" >&0 2>&0
poweroff -f
