"""A restore must not publish a copy that lacks attributes, since a repetition would keep it."""

import os

from bug_1341_directory_restore import create_backup, create_directory, run_restore
from harness import expect_equal, register_case, write_file

OWNER_ID = 1000


@register_case()
def check_repetition_restores_attributes(cluster):
    root, _ = create_directory(cluster)
    path = f"{root}/tiles/scene"
    write_file(path, b"old")
    os.chown(path, OWNER_ID, -1)
    create_backup(cluster, root)
    os.unlink(path)
    # rsync exits with 23 if it cannot set an attribute, as on a nearly full volume.
    wrapper = 'rsync() { command rsync "$@" --no-owner; return 23; }'
    assert run_restore(cluster, root, wrapper).returncode != 0
    assert run_restore(cluster, root).returncode == 0
    expect_equal(os.stat(path).st_uid, OWNER_ID, "the restored owner")
