"""The Linux LIO target in one guest, and open-iscsi initiators in others."""

import re
from collections.abc import Iterable

from guests import FABRICS, Guest, wait_until

TARGET_NAME = "iqn.2027-01.test.diskbound:lio"
CONFIGURATION = "/sys/kernel/config/target"
MULTIPATH_DEVICE = "/dev/mapper/mpatha"

# A dead path fails after about 9 s and then logs in again by itself.
PATH_LOSS_SETTINGS = """
node.session.timeo.replacement_timeout = 2
node.session.reopen_max = 0
node.conn[0].timeo.noop_out_interval = 2
node.conn[0].timeo.noop_out_timeout = 5
"""
NO_PATH_LOSS_SETTINGS = "node.conn[0].timeo.noop_out_interval = 0\n"


def get_initiator_name(guest: Guest) -> str:
    return f"iqn.2027-01.test.diskbound:{guest.name}"


class LioTarget:
    """A target with one portal group on each fabric, like an array with two ports."""

    def __init__(self, guest: Guest) -> None:
        self.guest = guest
        self._lun_count = 0
        self._user_space_lun_count = 0
        self._portal_groups = [
            f"{CONFIGURATION}/iscsi/{TARGET_NAME}/tpgt_{fabric + 1}" for fabric in FABRICS
        ]
        # LIO keeps APTPL registrations in the pr directory, and fails REGISTER without it.
        guest.run_command("""
            mkdir -p /etc/target/pr /var/target/pr
            modprobe -a target_core_iblock target_core_file iscsi_target_mod dm-mod""")
        for fabric, portal_group in zip(FABRICS, self._portal_groups, strict=True):
            guest.run_command(f"""
                mkdir -p {portal_group}/np/{guest.get_address(fabric)}:3260
                echo 0 >{portal_group}/attrib/authentication
                echo 1 >{portal_group}/enable""")

    def add_block_lun(self, size: int) -> int:
        """Adds a LUN on a RAM disk, without a write cache, which set_backing_store_stalled() can stall."""
        self.guest.run_command(f"""
            modprobe brd rd_nr=1 rd_size={size // 1024}
            dmsetup create backing --noudevsync --table '0 {size // 512} linear /dev/ram0 0'""")
        return self._add_lun("iblock_0", "udev_path=/dev/dm-0", {})

    def add_user_space_lun(self, size: int, **attributes: int) -> int:
        """Adds a LUN on memory_backstore, whose COMPARE AND WRITE stays atomic after fencing."""
        self.guest.run_command("modprobe target_core_user")
        lun = self._add_lun(
            "user_0",
            f"dev_config=memory,dev_size={size},max_data_area_mb=128,hw_max_sectors=2048",
            attributes,
        )
        uio = f"uio{self._user_space_lun_count}"
        self._user_space_lun_count += 1
        self.guest.start_command(
            f"memory_backstore /dev/{uio} $(cat /sys/class/uio/{uio}/maps/map0/size) {size}"
        )
        return lun

    def limit_user_space_luns(self, size: int) -> None:
        """Sets the capacity that memory_backstore reports."""
        self.guest.run_command(f"echo {size} >/tmp/size; mv /tmp/size /tmp/reported_size")

    def add_sparse_lun(self, size: int, vendor: str = "LIO-ORG", **attributes: int) -> int:
        """Adds a LUN on a sparse file, with the given LIO device attributes."""
        path = f"/dev/shm/lun{self._lun_count}"
        parameters = f"fd_dev_name={path},fd_dev_size={size}"
        return self._add_lun("fileio_0", parameters, attributes, vendor)

    def set_backing_store_stalled(self, *, is_stalled: bool) -> None:
        """Holds or releases the commands that the block LUN has already accepted."""
        self.guest.run_command(
            f"dmsetup {'suspend --nolockfs' if is_stalled else 'resume'} --noudevsync backing"
        )

    def start_abort_log(self) -> None:
        """Clears the kernel's log, and makes LIO log each command that it aborts."""
        self.guest.run_command("""
            echo 'func target_handle_abort +p' >/proc/dynamic_debug/control
            dmesg -c >/dev/null""")

    def list_aborted_opcodes(self) -> list[int]:
        """Returns the opcodes that LIO has answered with TASK ABORTED since start_abort_log()."""
        log = self.guest.run_command("dmesg")
        return [int(code, 16) for code in re.findall(r"TASK_ABORTED status for CDB: (\w+)", log)]

    def admit_initiator(self, initiator: Guest) -> None:
        for portal_group in self._portal_groups:
            for lun in range(self._lun_count):
                mapping = f"{portal_group}/acls/{get_initiator_name(initiator)}/lun_{lun}"
                self.guest.run_command(
                    f"mkdir -p {mapping}; ln -s {portal_group}/lun/lun_{lun} {mapping}/lun"
                )

    def _add_lun(
        self, backend: str, parameters: str, attributes: dict[str, int], vendor: str = "LIO-ORG"
    ) -> int:
        lun = self._lun_count
        self._lun_count += 1
        store = f"{CONFIGURATION}/core/{backend}/lun{lun}"
        commands = [
            f"mkdir -p {store}",
            f"echo {parameters} >{store}/control",
            f"echo 1 >{store}/enable",
            f"echo {vendor} >{store}/wwn/vendor_id",
            f"echo {lun + 1:016x} >{store}/wwn/vpd_unit_serial",
            *(f"echo {value} >{store}/attrib/{name}" for name, value in attributes.items()),
        ]
        for portal_group in self._portal_groups:
            commands += [
                f"mkdir {portal_group}/lun/lun_{lun}",
                f"ln -s {store} {portal_group}/lun/lun_{lun}/store",
            ]
        self.guest.run_command("\n".join(commands))
        return lun


def start_initiator(guest: Guest, *, detects_path_loss: bool) -> None:
    guest.write_file(
        "/etc/iscsi/initiatorname.iscsi", f"InitiatorName={get_initiator_name(guest)}\n"
    )
    guest.write_file(
        "/etc/iscsi/iscsid.conf", PATH_LOSS_SETTINGS if detects_path_loss else NO_PATH_LOSS_SETTINGS
    )
    guest.run_command("modprobe -a iscsi_tcp sd_mod dm-multipath dm-round-robin")
    guest.start_command("iscsid --foreground")
    wait_until(lambda: "ISCSIADM" in guest.run_command("cat /proc/net/unix"), "iscsid listens")


def log_in(guest: Guest, portal: str, target_name: str = TARGET_NAME) -> None:
    node = f"iscsiadm --mode node --targetname {target_name} --portal {portal}"
    guest.run_command(f"{node} --op new; {node} --login")


def find_disks(
    guest: Guest, lun: int, path_count: int, target_name: str = TARGET_NAME
) -> list[str]:
    """Returns the device of each path to `lun`, in the order of the logins."""
    script = f"""
        for session in /sys/class/iscsi_session/*; do
          [ $(cat $session/targetname) != {target_name} ] || ls $session/device/target*/*:{lun}/block
        done"""

    def list_disks() -> list[str]:
        status, output = guest.try_command(script)
        return [f"/dev/{name}" for name in output.split()] if status == 0 else []

    wait_until(
        lambda: len(list_disks()) == path_count, f"{guest.name} has {path_count} paths to LUN {lun}"
    )
    disks = list_disks()
    guest.run_command(f"until ls {' '.join(disks)} >/dev/null 2>&1; do sleep 0.1; done")
    return disks


def create_multipath_map(guest: Guest, disks: Iterable[str], sector_count: int) -> None:
    """Creates MULTIPATH_DEVICE without multipathd, which would claim the other LUNs too."""
    paths = [f"{disk} 1" for disk in disks]
    table = f"0 {sector_count} multipath 0 0 1 1 round-robin 0 {len(paths)} 1 {' '.join(paths)}"
    guest.run_command(
        f"dmsetup create mpatha --noudevsync --uuid mpath-shared --table '{table}'; dmsetup mknodes"
    )


def start_multipathd(guest: Guest) -> None:
    """Starts udev and multipathd, which makes MULTIPATH_DEVICE of the first LUN that appears."""
    guest.write_file(
        "/etc/multipath.conf",
        "defaults {\n  find_multipaths greedy\n  user_friendly_names yes\n}\n",
    )
    guest.run_command("""
        mkdir -p /etc/multipath
        modprobe -a dm-service-time scsi_dh_alua
        udevd --daemon >/dev/console 2>&1""")
    guest.start_command("multipathd -d")
    wait_until(
        lambda: "idle" in guest.try_command("multipathd show daemon")[1], "multipathd is ready"
    )


def wait_for_map_paths(guest: Guest, path_count: int) -> list[str]:
    """Waits until MULTIPATH_DEVICE has `path_count` paths, and returns their kernel names."""
    script = f"ls /sys/block/$(basename $(realpath {MULTIPATH_DEVICE}))/slaves 2>/dev/null || true"
    wait_until(
        lambda: len(guest.run_command(script).split()) == path_count,
        f"the map of {guest.name} has {path_count} paths",
    )
    return guest.run_command(script).split()
