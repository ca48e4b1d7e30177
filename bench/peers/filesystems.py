"""Formats and mounts OCFS2, GFS2 or Diskbound at /mnt in every guest."""

from collections.abc import Callable, Sequence

from guests import Guest, map_concurrently

# The lock managers get their own fabric; the disk is on fabric 0.
LOCK_FABRIC = 1


def mount_ocfs2(guests: Sequence[Guest], device: str) -> None:
    configuration = (
        f"cluster:\n\tname = peers\n\theartbeat_mode = local\n\tnode_count = {len(guests)}\n\n"
    )
    for guest in guests:
        configuration += (
            f"node:\n\tcluster = peers\n\tname = {guest.name}\n\tnumber = {guest.index}\n"
            f"\tip_address = {guest.get_address(LOCK_FABRIC)}\n\tip_port = 7777\n\n"
        )

    def join_cluster(guest: Guest) -> None:
        guest.write_file("/etc/ocfs2/cluster.conf", configuration)
        guest.run_command("""
            modprobe -a ocfs2 ocfs2_stack_o2cb ocfs2_dlmfs
            echo o2cb >/sys/fs/ocfs2/cluster_stack
            mkdir /dlm
            mount -t ocfs2_dlmfs none /dlm
            o2cb register-cluster peers""")

    map_concurrently(join_cluster, guests)
    guests[0].run_command(
        f"yes | mkfs.ocfs2 -q -F -b 4K -C 4K -N {len(guests)} -J size=32M --nodiscard --fs-features=indexed-dirs {device}",
        600,
    )
    # Simultaneous mounts fail on a busy host. Starting the heartbeats first makes serial ones fast.
    map_concurrently(lambda guest: guest.run_command(f"ocfs2_hb_ctl -S -d {device} peers"), guests)
    for guest in guests:
        guest.run_command(f"mount.ocfs2 -o noatime {device} /mnt")


def mount_gfs2(guests: Sequence[Guest], device: str) -> None:
    nodes = "".join(
        f"node {{\nname: {guest.name}\nnodeid: {guest.index + 1}\nring0_addr: {guest.get_address(LOCK_FABRIC)}\n}}\n"
        for guest in guests
    )
    configuration = (
        "totem {\nversion: 2\ncluster_name: peers\n}\nquorum {\nprovider: corosync_votequorum\n}\n"
        f"nodelist {{\n{nodes}}}\n"
    )

    def join_cluster(guest: Guest) -> None:
        guest.write_file("/etc/corosync/corosync.conf", configuration)
        guest.write_file(
            "/etc/dlm/dlm.conf", "enable_fencing=0\nenable_startup_fencing=0\nprotocol=tcp\n"
        )
        guest.run_command(
            f"""
            modprobe -a dlm gfs2
            mkdir -p /dev/misc /var/lib/corosync
            ln -s /dev/dlm* /dev/misc/
            corosync >/dev/console 2>&1
            until corosync-quorumtool -s | grep -q 'Total votes: *{len(guests)}'; do sleep 1; done
            dlm_controld >/dev/console 2>&1
            until dlm_tool status | grep -q 'quorate 1'; do sleep 1; done""",
            300,
        )

    map_concurrently(join_cluster, guests)
    guests[0].run_command(
        f"mkfs.gfs2 -q -O -K -p lock_dlm -t peers:shared -j {len(guests)} -J 32 {device}", 600
    )
    for guest in guests:
        guest.run_command(f"mount -t gfs2 -o noatime {device} /mnt", 300)


def mount_diskbound(guests: Sequence[Guest], device: str) -> None:
    guests[0].run_command(f"diskbound mkfs --force {device}", 600)
    # Call counters can hang an emulated guest.
    command = f"diskbound mount {device} /mnt -o call_counters=off"
    map_concurrently(lambda guest: guest.run_command(command, 300), guests)


MOUNT_FUNCTIONS: dict[str, Callable[[Sequence[Guest], str], None]] = {
    "diskbound": mount_diskbound,
    "ocfs2": mount_ocfs2,
    "gfs2": mount_gfs2,
}
