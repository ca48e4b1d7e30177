# shellcheck shell=bash
# With PRAGMA mmap_size, SQLite reads the database through a mapping, and relies on its locks to see
# the commits of other processes. A stale mapping makes it overwrite them.
first_mount=$1 second_mount=$2

sqlite3 "$first_mount/database" 'CREATE TABLE tiles(id)'

# The `.system` commands run while the outer connection is open.
sqlite3 -bail "$first_mount/database" <<EOF
PRAGMA mmap_size=100000000;
INSERT INTO tiles VALUES(1);
SELECT * FROM tiles;
SELECT * FROM tiles;
.system sqlite3 "$second_mount/database" "INSERT INTO tiles VALUES(2)"
INSERT INTO tiles VALUES(3);
EOF
test "$(sqlite3 "$second_mount/database" 'PRAGMA integrity_check' 'SELECT * FROM tiles' | xargs)" = \
  'ok 1 2 3'
