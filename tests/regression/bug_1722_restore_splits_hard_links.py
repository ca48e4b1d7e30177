"""The restore of a single file must report that the copy lacks its source's other hard links."""

import os

from harness import expect_equal, register_case, write_file
from restores import create_directory


@register_case()
def check_omitted_links_are_reported(cluster):
    root, _ = create_directory(cluster)
    source = f"{cluster.directory}/scene"
    write_file(source, b"data")
    for link_count in 1, 2:
        result = cluster.run_command(cluster.binary, "restore", source, f"{root}/copy{link_count}")
        expect_equal(result.returncode, 0, "the exit code")
        expect_equal("hard links" in str(result.stderr), link_count > 1, "the notice's presence")
        os.link(source, f"{source}{link_count}")
