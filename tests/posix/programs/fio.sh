# shellcheck shell=bash
# Writes checksummed blocks on one node and verifies them on the other.
first_mount=$1 second_mount=$2 local_directory=$3

cd "$local_directory" || exit

# File names are absolute, because fio ignores a --directory that follows --filename.
write_and_verify() {
  local options=(--name="$1" --size=8M --verify=crc32c --verify_fatal=1 "${@:2}")
  fio "${options[@]}" --filename="$first_mount/$1" --do_verify=1
  test -s "$second_mount/$1"
  fio "${options[@]}" --filename="$second_mount/$1" --verify_only
}

write_and_verify sequential --rw=write --bs=1M --end_fsync=1
write_and_verify random --rw=randwrite --bsrange=512-64k --fsync=32
write_and_verify asynchronous --rw=randwrite --bs=16k --ioengine=libaio --iodepth=16 --direct=1

# Both nodes write one file at once, each its own half.
options=(--size=4M --rw=randwrite --bs=32k --verify=crc32c --verify_fatal=1)
truncate --size=8M "$first_mount/shared"
fio "${options[@]}" --name=low --filename="$first_mount/shared" \
  --name=high --filename="$second_mount/shared" --offset=4M
fio "${options[@]}" --verify_only --name=low --filename="$second_mount/shared" \
  --name=high --filename="$first_mount/shared" --offset=4M
