# shellcheck shell=bash
# An incremental backup must contain a file that a rename has put in place since the full backup.
first_mount=$1 second_mount=$2 local_directory=$3

cd "$local_directory" || exit
mkdir "$first_mount"/{products,scratch} restored
create_backup() {
  tar --create --listed-incremental=snapshot --file="$1" --directory="$second_mount" products
}
write_product() { echo "$2" | dd of="$first_mount/$1" conv=fsync status=none; }

write_product products/early old
write_product products/late old
write_product scratch/early new
# Puts all these files' times before the start of the full backup.
sleep 0.4
create_backup full.tar
mv "$first_mount"/{scratch,products}/early
write_product scratch/late new
mv "$first_mount"/{scratch,products}/late
create_backup incremental.tar

for archive in full.tar incremental.tar; do
  tar --extract --listed-incremental=/dev/null --file="$archive" --directory=restored
done
diff --recursive restored/products "$first_mount/products"
