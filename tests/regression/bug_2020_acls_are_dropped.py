"""Copies keep their ACLs, every node enforces them, and files without one need no more commands."""

import os
import re
import shutil
import statistics
import time

from acls import ACCESS_ACL, DEFAULT_ACL, encode_acl
from client_library import diskbound, load_library
from harness import (
    expect_equal,
    expect_true,
    get_outcome,
    read_file,
    register_case,
    set_user,
    write_file,
)
from lun_file import get_inode_sector
from restores import (
    create_backup,
    create_directory,
    damage_block,
    describe_tree,
    expect_equal_to_backup,
    expect_restore_succeeds,
)

READER_ID, DENIED_ID = 1001, 1002
READER_ACL = encode_acl(users={READER_ID: 5, DENIED_ID: 0}, group=5, mask=7, others=5)
COPY_COMMANDS = {
    "cp": "cp -a $1 $2",
    "mv": "cp -a $1 $1.copy && mv $1.copy $2",
    "rsync": "rsync -aAX $1/ $2",
    "tar": "mkdir $2 && tar --format=posix --acls -cC $1 . | tar --acls -xpC $2",
    "setfacl": "cp -r --preserve=timestamps $1 $2 && cd $1 && getfacl -R . > $1.acl && cd $2 &&"
    " setfacl --restore=$1.acl",
}


def create_tree_with_acls(top):
    os.makedirs(f"{top}/shared")
    write_file(f"{top}/shared/plain", b"data")
    os.mkdir(f"{top}/shared/private", 0o700)
    os.setxattr(f"{top}/shared", DEFAULT_ACL, READER_ACL)
    os.mkdir(f"{top}/shared/inner")
    os.mkfifo(f"{top}/shared/inner/fifo")
    write_file(f"{top}/shared/inner/scene", b"data")
    # rsync does not set the time of a directory or FIFO that already has the source's second.
    for directory, _, names in os.walk(top):
        for name in ".", *names:
            os.utime(f"{directory}/{name}", (1, 2))


def start_user(cluster, user_id):
    client = cluster.start_client()
    client.run_call(set_user, user_id)
    return client


@register_case(*COPY_COMMANDS)
def check_copy_keeps_acls(cluster, variant):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    source = f"{cluster.directory}/source"
    create_tree_with_acls(source)
    result = cluster.run_command(
        "sh", "-c", COPY_COMMANDS[variant], "sh", source, f"{node}/copy"
    )
    expect_equal((result.returncode, result.stderr), (0, ""), "the result")
    copy = describe_tree(f"{peer}/copy")
    for path, expected in describe_tree(source).items():
        expect_equal(copy[path], expected, path)
    for user_id, expected in (READER_ID, b"data"), (DENIED_ID, "EACCES"):
        client = start_user(cluster, user_id)
        outcome = client.get_outcome(read_file, f"{peer}/copy/shared/inner/scene")
        expect_equal(outcome, expected, f"the read by {user_id}")


@register_case("read_leases=off", "read_leases=on", "call_counters=off")
def check_change_is_visible_on_peer(cluster, variant):
    node, peer = cluster.start_nodes(
        "node", "peer", mount_options=variant, lease_seconds=20
    )
    os.makedirs(f"{node}/a/b")
    write_file(f"{node}/a/b/tile", b"data")
    client = start_user(cluster, READER_ID)
    for path in "a", "a/b/tile":
        descriptor = os.open(f"{peer}/{path}", os.O_RDONLY)
        for permissions, others in (0, 5), (5, 0), (0, 5), (5, 5):
            # The repetitions make the peer acquire its keys.
            for _ in range(30):
                client.get_outcome(read_file, f"{peer}/a/b/tile")
            os.fstat(descriptor)
            acl = encode_acl(users={READER_ID: permissions}, mask=5, others=others)
            os.setxattr(f"{node}/{path}", ACCESS_ACL, acl)
            expect_equal(
                get_outcome(os.getxattr, descriptor, ACCESS_ACL),
                acl,
                f"the ACL of {path}",
            )
            outcome = client.get_outcome(read_file, f"{peer}/a/b/tile")
            expect_equal(
                outcome, b"data" if permissions else "EACCES", f"the read after {path}"
            )
        os.close(descriptor)


@register_case("call_counters=on", "call_counters=off")
def check_permission_check_adds_no_read(cluster, variant):
    """The kernel asks for the ACLs of the files that the caller does not own."""
    trace = f"{cluster.directory}/trace"
    [node] = cluster.start_nodes(
        "node",
        mount_options=variant,
        lease_seconds=20,
        server_arguments=("--trace", trace),
    )
    paths = [node, f"{node}/a", f"{node}/a/b", f"{node}/a/b/tile"]
    os.makedirs(paths[2])
    write_file(paths[3], b"data")
    sectors = set(map(get_inode_sector, paths))
    client = start_user(cluster, READER_ID)

    def count_reads():
        with open(trace, "rb") as file:
            file.seek(0, os.SEEK_END)
            client.run_call(read_file, paths[3])
            matches = re.findall(rb'"sector": ?(\d+)\D', file.read())
        return sum(int(sector) in sectors for sector in matches)

    def measure_reads(owner):
        """Returns the usual number of reads of an open, once the node has renewed its keys."""
        for path in paths:
            os.chown(path, owner, owner)
        time.sleep(2)
        return statistics.mode(count_reads() for _ in range(100))

    owner_read_count, other_read_count = map(measure_reads, (READER_ID, DENIED_ID))
    expect_true(
        0 < other_read_count <= owner_read_count,
        f"an open takes {other_read_count} reads, and {owner_read_count} for the owner",
    )


@register_case()
def check_publisher_applies_default_acl(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    os.makedirs(f"{node}/shared/plain")
    os.setxattr(f"{node}/shared", DEFAULT_ACL, READER_ACL)
    load_library(cluster.binary)
    os.umask(0o077)
    with diskbound.Publisher(f"{node}/shared") as publisher:
        os.umask(0)
        for name, size in ("small", 10), ("large", 2 << 20):
            files = [
                diskbound.File(path, bytes(size), mode=0o666)
                for path in (name, f"plain/{name}")
            ]
            expect_equal(publisher.publish_batch(files), [None, None], "the errors")
            acl = encode_acl(6, {READER_ID: 5, DENIED_ID: 0}, group=5, mask=6, others=4)
            expect_equal(
                os.getxattr(f"{peer}/shared/{name}", ACCESS_ACL),
                acl,
                f"the ACL of {name}",
            )
            expect_equal(
                os.listxattr(f"{peer}/shared/plain/{name}"),
                [],
                "the other's attributes",
            )
            expect_equal(
                os.stat(f"{peer}/shared/plain/{name}").st_mode, 0o100600, "its mode"
            )


@register_case()
def check_restore_and_extract_keep_acls(cluster):
    root, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    source, parent = f"{cluster.directory}/backup/tiles", f"{cluster.directory}/parent"
    create_tree_with_acls(source)
    os.mkdir(parent)
    # No copy may inherit these.
    for directory in root, parent:
        os.setxattr(directory, DEFAULT_ACL, encode_acl(users={DENIED_ID: 7}))
    expect_restore_succeeds(cluster, root)
    expect_equal_to_backup(cluster, peer)
    cluster.stop_nodes()
    cluster.run_tool("extract", f"{parent}/output")
    expect_equal(
        describe_tree(f"{parent}/output/files/tiles"), describe_tree(source), "the copy"
    )
    shutil.rmtree(f"{cluster.mount_node('node')}/tiles")
    cluster.stop_nodes()
    expect_equal(
        cluster.run_tool("fsck", check=False).returncode, 0, "the exit code of fsck"
    )


@register_case()
def check_damaged_acl_grants_nothing(cluster):
    root, peer = create_directory(cluster)
    for name in ACCESS_ACL, DEFAULT_ACL:
        os.setxattr(f"{root}/tiles", name, READER_ACL)
    create_backup(cluster, root)
    damage_block(cluster, f"{root}/tiles", "ACL")
    client = start_user(cluster, DENIED_ID)
    expect_equal(client.get_outcome(os.listdir, f"{peer}/tiles"), "EIO", "the listing")
    assert (
        cluster.run_command(cluster.binary, "repair", f"{root}/tiles").returncode == 0
    )
    expect_equal(
        oct(os.stat(f"{peer}/tiles").st_mode), "0o40700", "the mode after the repair"
    )
    expect_restore_succeeds(cluster, root)
    expect_equal_to_backup(cluster, peer)
