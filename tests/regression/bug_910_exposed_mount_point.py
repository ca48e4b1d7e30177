"""The mount point after a node that the systemd unit's commands started has unmounted."""

from case_cluster import detach_mount
from harness import expect_equal, get_outcome, register_case, write_file
from packaged_files import create_service_mount_point, start_service


@register_case()
def check_unmounted_directory_refuses_files(cluster):
    cluster.create_volume(lease_seconds=20)
    mount = create_service_mount_point(cluster)
    result = start_service(cluster, {"DEVICE": cluster.device, "MOUNTPOINT": mount})
    assert result.returncode == 0, result
    write_file(f"{mount}/before", b"data")
    detach_mount(mount)
    expect_equal(get_outcome(write_file, f"{mount}/after", b"data"), "EPERM", "a new file")
