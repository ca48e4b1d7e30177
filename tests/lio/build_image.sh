#!/bin/bash
# Builds the kernel and initramfs of the qemu guests from Debian packages, which it downloads and
# unpacks but does not install.
# Usage: build_image.sh OUTPUT_DIRECTORY PROGRAM...
set -euo pipefail
script_directory=$(dirname "$(realpath "$0")")
mkdir -p "$1"
output_directory=$(realpath "$1")
shift
PATH=$PATH:/usr/sbin:/sbin

packages=(
  busybox-static corosync dlm-controld dmsetup gfs2-utils multipath-tools ocfs2-tools open-iscsi
  sg3-utils tgt udev
)
programs=(
  corosync corosync-quorumtool dlm_controld dlm_tool dmsetup iscsiadm iscsid mkfs.gfs2 mkfs.ocfs2
  mount.ocfs2 multipath multipathd o2cb ocfs2_hb_ctl sg_persist sg_vpd tgtadm tgtd udevadm
)
# multipathd needs these at the same paths as on Debian.
multipath_files=(
  lib/multipath lib/udev/scsi_id
  lib/udev/rules.d/{55-dm,56-dm-mpath,60-multipath,60-persistent-storage,95-dm-notify}.rules
)
modules=(
  brd crc32c-intel crc32c_generic dlm dm-multipath dm-round-robin dm-service-time fuse gfs2
  iscsi_target_mod iscsi_tcp loop ocfs2 ocfs2_dlmfs ocfs2_stack_o2cb scsi_dh_alua sd_mod
  target_core_file target_core_iblock target_core_user virtio_blk virtio_console virtio_net virtio_pci
)

unpacked=$output_directory/unpacked
root=$output_directory/root

unpack_packages() {
  local libraries kernel package staging=$output_directory/staging
  kernel=$(apt-cache depends linux-image-amd64 | awk '/Depends: linux-image/ { print $2 }')
  # The libraries that the host has are copied from the host.
  mapfile -t libraries < <(apt-get --simulate --no-install-recommends install "${packages[@]}" |
    awk '$1 == "Inst" && $2 ~ /^lib/ { print $2 }')
  rm -rf "$staging" "$unpacked"
  mkdir -p "$staging/tree"
  (cd "$staging" && apt-get -qq -o APT::Sandbox::User="$(id -un)" download \
    "$kernel" "${packages[@]}" "${libraries[@]}")
  for package in "$staging"/*.deb; do
    dpkg-deb --extract "$package" "$staging/tree"
  done
  depmod --basedir "$staging/tree" "$(ls "$staging/tree/lib/modules")"
  echo "${packages[*]}" >"$staging/tree/package-list"
  mv "$staging/tree" "$unpacked"
  rm -r "$staging"
}

install_program() {
  install --strip "$1" "$root/bin/"
  LD_LIBRARY_PATH=$unpacked/usr/lib/x86_64-linux-gnu:$unpacked/lib/x86_64-linux-gnu:$unpacked/usr/lib:$unpacked/lib \
    ldd "$1" | awk '$2 == "=>" { print $3 }' | xargs cp --dereference --update --target-directory "$root/lib"
}

grep -qsxF "${packages[*]}" "$unpacked/package-list" || unpack_packages
kernel_version=$(ls "$unpacked/lib/modules")

rm -rf "$root"
mkdir -p "$root"/{bin,lib,lib64}
ln -s bin "$root/sbin"
install "$script_directory/guest_init.sh" "$root/init"
install "$unpacked/bin/busybox" "$root/bin/"
cp --dereference /lib64/ld-linux-x86-64.so.2 "$root/lib64/"
for program in "${programs[@]}"; do
  install_program "$(find "$unpacked"/{bin,sbin,usr/sbin,usr/bin} -name "$program" -type f -print -quit)"
done
ln -s udevadm "$root/bin/udevd"
(cd "$unpacked" && cp --recursive --parents --target-directory "$root" "${multipath_files[@]}")
for program in "$@"; do
  install_program "$program"
done

(cd "$unpacked" &&
  modprobe --dirname . --set-version "$kernel_version" --show-depends --all "${modules[@]}" |
  grep -o 'lib/modules/[^ ]*' | sort -u |
    xargs cp --parents --target-directory "$root" "lib/modules/$kernel_version/modules.dep")
cp "$unpacked/boot/vmlinuz-$kernel_version" "$output_directory/vmlinuz"
(cd "$root" && find . | cpio --quiet --create --format newc --owner 0:0) >"$output_directory/initramfs.cpio"
