"""mkfs must not take an unreadable sector for a blank one."""

from harness import expect_true, register_case


@register_case()
def check_unreadable_sector_needs_force(cluster):
    cluster.start_server()
    # The sector of a Btrfs superblock.
    cluster.inject_fault("--fail", "--kind", "read", "--sectors", 128)
    result = cluster.run_tool("mkfs", check=False)
    expect_true(result.returncode == 1 and "sector 128" in result.stderr, str(result))
    cluster.run_tool("mkfs", "--force", "--hosts-were-reset")
