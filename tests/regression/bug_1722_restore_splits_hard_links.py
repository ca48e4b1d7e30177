"""The restore of a single file must not separate it from its source's other hard links."""

import os

from harness import expect_equal, expect_true, register_case, write_file
from restores import create_directory


@register_case()
def check_single_link_is_refused(cluster):
    root, _ = create_directory(cluster)
    source = f"{cluster.directory}/scene"
    write_file(source, b"data")

    def run_restore(name, *options):
        return cluster.run_command(cluster.binary, "restore", *options, source, f"{root}/{name}")

    expect_equal(run_restore("first").returncode, 0, "the exit code with one link")
    os.link(source, f"{source}.link")
    result = run_restore("second")
    expect_equal(result.returncode, 1, "the exit code with two links")
    expect_true("has 2 hard links" in str(result.stderr), "the cause is reported")
    expect_true(not os.path.exists(f"{root}/second"), "no copy is created")
    expect_equal(run_restore("first").returncode, 0, "the exit code for an intact target")
    expect_equal(run_restore("second", "--split-links").returncode, 0, "the exit code of a split")
    expect_equal(os.stat(f"{root}/second").st_nlink, 1, "the link count of the copy")
