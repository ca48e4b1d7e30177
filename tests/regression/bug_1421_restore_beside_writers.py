"""A restore must keep a file that is published while it runs."""

import concurrent.futures
import os
import time

from harness import expect_equal, read_file, register_case, wait_until, write_file
from restores import (
    ROOT_BUCKET_INDEX,
    create_backup,
    create_directory,
    damage_and_repair,
    expect_restore_succeeds,
    run_restore,
)


@register_case()
def check_concurrently_published_file_is_kept(cluster):
    root, peer = create_directory(cluster)
    for index in range(40):
        write_file(f"{root}/tiles/{index:03}", b"old")
    create_backup(cluster, root)
    damage_and_repair(cluster, root, ROOT_BUCKET_INDEX)
    write_file(f"{peer}/new", b"new")
    cluster.inject_fault("--initiator", "node", "--latency", "2ms")
    with concurrent.futures.ThreadPoolExecutor(1) as executor:

        def publish_file():
            if not cluster.is_control:
                wait_until(lambda: os.listdir(f"{peer}/tiles"), "the restore has started")
                time.sleep(0.8)
            os.rename(f"{peer}/new", f"{peer}/tiles/039")

        publication = executor.submit(publish_file)
        if cluster.is_control:
            publication.result()
        assert run_restore(cluster, root).returncode == 0
        publication.result()
    expect_equal(read_file(f"{peer}/tiles/039"), b"new", "the published file")
    expect_equal(len(os.listdir(f"{peer}/tiles")), 41, "the entry count")


@register_case()
def check_entry_types_and_attributes(cluster):
    root, _ = create_directory(cluster)
    script = (
        "mkdir -p a/b empty; echo x >a/b/file; ln a/b/file link; ln -s missing dangling; "
        "ln -s a directory_link; mkfifo fifo; chown -hR 1000:1001 .; chmod 2550 a; chmod 4711 link"
    )
    assert cluster.run_command("sh", "-ec", script, cwd=f"{root}/tiles/7").returncode == 0

    def list_entries():
        result = cluster.run_command("find", f"{root}/tiles", "-printf", "%p %M %U %G %n %l\n")
        return sorted(result.stdout.splitlines())

    expected_entries = list_entries()
    create_backup(cluster, root)
    damage_and_repair(cluster, root, ROOT_BUCKET_INDEX)
    for _ in range(2):
        assert run_restore(cluster, root).returncode == 0
        expect_equal(list_entries(), expected_entries, "the entries")


@register_case("utimensat", "linkat")
def check_file_published_before_call_is_kept(cluster, variant):
    """utimensat ends the copy, and linkat follows the last check."""
    root, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    write_file(f"{root}/tiles", b"old")
    create_backup(cluster, root)
    os.unlink(f"{root}/tiles")
    write_file(f"{peer}/new", b"new")
    expect_restore_succeeds(cluster, root, hook=(variant, f"mv {peer}/new {peer}/tiles"))
    expect_equal(read_file(f"{peer}/tiles"), b"new", "the published file")
    expect_equal(os.listdir(peer), ["tiles"], "the entries")


@register_case("file", "symlink", "directory")
def check_entry_published_after_the_last_check_is_kept(cluster, variant):
    root, peer = create_directory(cluster)
    create_backup(cluster, root)
    source = f"{cluster.directory}/backup/tiles/7/entry"
    if variant == "file":
        write_file(source, b"old")
    elif variant == "symlink":
        os.symlink("old", source)
    else:
        os.mkdir(source)
    write_file(f"{peer}/new", b"new")
    hook = "linkat" if variant == "file" else "renameat2", f"mv {peer}/new {peer}/tiles/7/entry"
    expect_restore_succeeds(cluster, root, hook=hook)
    expect_equal(read_file(f"{peer}/tiles/7/entry"), b"new", "the published file")
    expect_equal(os.listdir(f"{peer}/tiles/7"), ["entry"], "the entries")
