"""A restore must not publish a copy that lacks attributes, since a repetition would keep it."""

import os
import shutil

from harness import expect_equal, register_case, write_file
from restores import (
    create_backup,
    create_directory,
    expect_equal_to_backup,
    expect_restore_succeeds,
    run_restore,
)

OWNER_ID = 1000
CALL_NAMES = "chown", "setxattr", "utimensat", "linkat", "renameat2"


def create_backup_of_deleted_tree(cluster):
    root, peer = create_directory(cluster)
    write_file(f"{root}/tiles/7/scene", b"old")
    os.link(f"{root}/tiles/7/scene", f"{root}/tiles/link")
    os.symlink("link", f"{root}/tiles/7/symlink")
    os.mkfifo(f"{root}/tiles/fifo")
    for name in "7", "link", "7/symlink", "fifo":
        os.lchown(f"{root}/tiles/{name}", OWNER_ID, -1)
    for name in "7", "link":
        os.setxattr(f"{root}/tiles/{name}", "user.origin", b"satellite")
    create_backup(cluster, root)
    shutil.rmtree(f"{root}/tiles")
    return root, peer


def interrupt_each_call(cluster, call_name, command, expected_exit_code):
    root, peer = create_backup_of_deleted_tree(cluster)
    for call_count in range(1, 20):
        counter = f"{cluster.directory}/calls-{call_count}"
        script = f"echo >>{counter}; [ $(wc -l <{counter}) != {call_count} ] || {command}"
        result = run_restore(cluster, root, "--threads=1", hook=(call_name, script))
        if os.path.getsize(counter) < call_count:
            return
        expect_equal(result.returncode, expected_exit_code, f"the exit code at call {call_count}")
        expect_restore_succeeds(cluster, peer)
        expect_equal_to_backup(cluster, root)
        expect_equal(os.listdir(root), ["tiles"], "the entries beside the target")
        shutil.rmtree(f"{root}/tiles")
    raise AssertionError(f"the restore keeps calling {call_name}")


@register_case(*CALL_NAMES)
def check_repetition_after_failed_call(cluster, variant):
    interrupt_each_call(cluster, variant, "false", 1)


@register_case(*CALL_NAMES)
def check_repetition_after_kill(cluster, variant):
    interrupt_each_call(cluster, variant, "kill -KILL $PPID", -9)
