# shellcheck shell=bash
# SQLite's WAL mode keeps its index in a shared mapping, which is not coherent between nodes. While
# one node uses the database, the other must be refused; it would otherwise overwrite commits.
first_mount=$1 second_mount=$2 local_directory=$3

sqlite3 "$first_mount/database" 'PRAGMA journal_mode=WAL; CREATE TABLE tiles(id)'

# The `.system` commands run while the outer connection is open.
sqlite3 -bail "$first_mount/database" <<EOF
INSERT INTO tiles VALUES(1);
.system sqlite3 "$second_mount/database" "INSERT INTO tiles VALUES(0)" 2>"$local_directory/error"
.system sqlite3 "$first_mount/database" "INSERT INTO tiles VALUES(2)"
INSERT INTO tiles VALUES(3);
EOF
# SQLite retries for ten seconds before it reports this.
grep 'locking protocol' "$local_directory/error"

sqlite3 "$second_mount/database" 'INSERT INTO tiles VALUES(4)'
test "$(sqlite3 "$first_mount/database" 'PRAGMA integrity_check' 'SELECT * FROM tiles' | xargs)" = \
  'ok 1 2 3 4'
