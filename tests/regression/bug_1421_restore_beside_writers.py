"""Step 3 of "A sector fails" must keep a file that is published while it runs."""

import concurrent.futures
import os
import time

from bug_1341_directory_restore import (
    ROOT_BUCKET_INDEX,
    create_backup,
    create_directory,
    damage_and_repair,
    run_restore,
)
from harness import expect_equal, read_file, register_case, wait_until, write_file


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


def expect_published_file_is_kept(cluster, wrapper):
    """`wrapper` is a shell function that calls publish_file within the restore of one file."""
    root, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    write_file(f"{root}/tiles", b"old")
    create_backup(cluster, root)
    os.unlink(f"{root}/tiles")
    write_file(f"{peer}/new", b"new")
    publisher = f"publish_file() {{ command mv {peer}/new {peer}/tiles; }}"
    run_restore(cluster, root, f"{publisher}\n{wrapper}")
    expect_equal(read_file(f"{peer}/tiles"), b"new", "the published file")
    expect_equal(os.listdir(peer), ["tiles"], "the entries")


@register_case()
def check_file_published_during_its_copy_is_kept(cluster):
    expect_published_file_is_kept(cluster, 'cp() { command cp "$@" && publish_file; }')


@register_case(is_open=True)
def check_file_published_after_the_last_check_is_kept(cluster):
    expect_published_file_is_kept(cluster, 'mv() { publish_file && command mv "$@"; }')
