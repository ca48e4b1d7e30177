#!/usr/bin/python3
"""plocate's daily job walks the volume. Needs plocate. --control adds the volume's types to PRUNEFS.

The job's command is the last ExecStart of plocate's unit and of the drop-ins in the source tree of BINARY.
"""

from scenario import check_output

check_output(r'''
touch $M0/tile.png
if $IS_CONTROL; then export EXTRA_TYPES='fuse.diskbound fuseblk.diskbound'; fi
shopt -s nullglob
export DAILY_COMMAND=$(sed -n 's/^ExecStart=//p' /usr/lib/systemd/system/plocate-updatedb.service \
  "${BINARY%/*}"/../packaging/systemd/plocate-updatedb.service.d/*.conf | tail -1)
# PRUNEPATHS excludes /tmp, so the mount moves to the manual's mount point.
unshare -m bash -ec 'mount -t ramfs ramfs /mnt; mkdir /mnt/imagery; mount --move ${M1%/lab} /mnt/imagery
  eval "$DAILY_COMMAND" --require-visibility no --add-prunefs \"\$EXTRA_TYPES\" --database-root /mnt --output database'
echo "$(plocate --count --database database tile.png) indexed tiles"
''', expected="0 indexed tiles")
