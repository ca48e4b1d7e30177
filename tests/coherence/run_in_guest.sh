#!/bin/bash
# Runs a command under a Debian kernel in an emulated guest without a network. The guest sees /usr
# and the current directory, both read-only. The packages are unpacked, not installed.
# Call counters can hang such a guest, so COMMAND must mount with $GUEST_MOUNT_OPTIONS.
# Usage: [GUEST_UID=65534] run_in_guest.sh KERNEL_PACKAGE COMMAND...
# Example: run_in_guest.sh linux-image-6.12-amd64 tests/coherence/run_cases.py \
#   --lease-seconds 12
set -euo pipefail
if (($# < 2)); then
  echo "usage: $0 KERNEL_PACKAGE COMMAND..." >&2
  exit 2
fi
# A metapackage depends on the current kernel of its series.
kernel_package=$(apt-cache depends "$1" | awk '/Depends: linux-image/ { print $2 }')
kernel_package=${kernel_package:-$1}
shift
user_id=${GUEST_UID:-0}
PATH=$PATH:/usr/sbin:/sbin
directory=$(mktemp --directory)
trap 'rm -r "$directory"' EXIT
unpacked=$directory/unpacked
root=$directory/root

(cd "$directory" && apt-get -qq -o APT::Sandbox::User="$(id -un)" download "$kernel_package" busybox-static)
for package in "$directory"/*.deb; do
  dpkg-deb --extract "$package" "$unpacked"
done
[[ -d $unpacked/lib ]] || ln -s usr/lib "$unpacked/lib"
version=$(ls "$unpacked/lib/modules")
depmod --basedir "$unpacked" "$version"

mkdir -p "$root"/{dev,etc,modules,proc,run,sys,tmp,usr}
# Before Linux 6.6, tmpfs has no user attributes.
mkfs.ext4 -q -O ^has_journal "$directory/tmp.img" 8G
ln -s usr/{bin,lib,lib64,sbin} "$root/"
ln -s /proc/mounts "$root/etc/mtab"
ln -s /usr/share/base-passwd/passwd.master "$root/etc/passwd"
cp -a /etc/alternatives "$root/etc/"
cp "$unpacked/bin/busybox" "$root/"
mapfile -t modules < <(modprobe --dirname "$unpacked" --set-version "$version" --show-depends --all \
  virtio_pci 9pnet_virtio 9p fuse loop overlay tcp_diag virtio_blk crc32c_generic ext4 |
  awk '$1 == "insmod" && !is_listed[$2]++ { print $2 }')
cp "${modules[@]}" "$root/modules/"
printf '%q ' "$@" >"$root/command"
# QEMU 7.2 can run a stale translation of code that another CPU is patching, and the kernel then
# panics with int3. So the guest boots on one CPU, and a socket keeps receive timestamps enabled,
# which every disk server's first and last connection would otherwise toggle.
cat >"$root/keep_timestamps.py" <<EOF
import os, signal, socket
SO_TIMESTAMPNS = 35
# The first TCP connection also patches code, when it initializes the kernel's hash secrets.
listener = socket.create_server(("127.0.0.1", 0))
holder = socket.create_connection(listener.getsockname())
holder.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
if os.fork() == 0:
    signal.pause()
EOF
cat >"$root/init" <<EOF
#!/busybox sh
for module in ${modules[*]##*/}; do /busybox insmod /modules/\$module; done
/busybox mount -t proc proc /proc
/busybox mount -t sysfs sysfs /sys
/busybox mount -t devtmpfs devtmpfs /dev
/busybox mkdir -m 1777 /dev/shm
/busybox chmod 666 /dev/fuse
/busybox mount -t ext4 /dev/vda /tmp
/busybox chmod 1777 /tmp
/busybox mkdir -p ${PWD@Q}
/busybox mount -t 9p -o ro,cache=loose,msize=512000 usr /usr
/busybox mount -t 9p -o ro,cache=loose,msize=512000 work ${PWD@Q}
/busybox ip link set lo up
/busybox tr -d - </proc/sys/kernel/random/uuid >/etc/machine-id
/usr/bin/python3 /keep_timestamps.py || /busybox poweroff -f
for path in /sys/devices/system/cpu/cpu[1-9]/online; do echo 1 >\$path; done
cd ${PWD@Q} && PATH=/usr/bin:/usr/sbin GUEST_MOUNT_OPTIONS=call_counters=off \\
  /usr/bin/setpriv --reuid $user_id --regid $user_id --clear-groups bash /command
echo "guest exit code: \$?"
/busybox poweroff -f
EOF
chmod +x "$root/init"
(cd "$root" && find . | cpio --quiet --create --format newc --owner 0:0) >"$directory/initramfs"

share_options=security_model=none,readonly=on,multidevs=remap
qemu-system-x86_64 -accel tcg -cpu max -smp 4 -m 4G -nographic -nic none -no-reboot \
  -kernel "$unpacked/boot/vmlinuz-$version" -initrd "$directory/initramfs" \
  -append 'console=ttyS0 quiet panic=-1 maxcpus=1 tsc=reliable' \
  -drive "file=$directory/tmp.img,format=raw,if=virtio,cache=unsafe" \
  -virtfs "local,path=/usr,mount_tag=usr,$share_options" \
  -virtfs "local,path=$PWD,mount_tag=work,$share_options" </dev/null | tee "$directory/console"
grep -q '^guest exit code: 0' "$directory/console"
