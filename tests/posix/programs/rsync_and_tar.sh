# shellcheck shell=bash
# Copies a tree with every kind of file onto the volume, and compares it on the other node.
first_mount=$1 second_mount=$2 local_directory=$3

cd "$local_directory" || exit
mkdir -p tree/nested/{empty,'with space'}
for index in $(seq 30); do
  head -c $((index * index * 1000)) /dev/urandom >"tree/nested/$index"
done
echo text >tree/$'line\nbreak\xff'
ln tree/nested/1 tree/hard_link
ln -s nested/2 tree/symbolic_link
mkfifo tree/fifo
truncate --size=20M tree/sparse
echo end >>tree/sparse
chmod 2750 tree/nested
chmod 400 tree/nested/3
touch --date='2001-02-03 04:05:06.789' tree/nested/4
setfattr --name=user.sensor --value=multispectral tree/nested tree/nested/5

# The archive holds names, contents, links, modes, owners, modification times and attributes.
create_archive() {
  tar --create --directory="$1" --sort=name --xattrs --xattrs-include='user.*' --format=posix \
    --pax-option='exthdr.name=%d/%f,delete=atime,delete=ctime' .
}
expect_equal_tree() {
  create_archive tree >expected.tar
  create_archive "$1" | cmp - expected.tar
}

# A negative --modify-window makes rsync compare nanoseconds.
rsync_options=(--archive --hard-links --xattrs --modify-window=-1)
rsync "${rsync_options[@]}" --sparse tree/ "$first_mount/rsync/"
expect_equal_tree "$second_mount/rsync"

rm tree/nested/6
echo changed | dd of=tree/nested/30 bs=1 seek=5000 conv=notrunc status=none
rsync "${rsync_options[@]}" --delete --inplace --no-whole-file tree/ "$second_mount/rsync/"
expect_equal_tree "$first_mount/rsync"

create_archive "$first_mount/rsync" >"$first_mount/tree.tar"
mkdir "$first_mount/tar"
tar --extract --preserve-permissions --xattrs --file="$second_mount/tree.tar" \
  --directory="$second_mount/tar"
expect_equal_tree "$first_mount/tar"

cp --archive "$first_mount/tar" "$first_mount/copy"
expect_equal_tree "$second_mount/copy"
