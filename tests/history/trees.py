"""Helpers of the tests of commands that walk trees."""

import os
import subprocess

from cluster import BINARY

OTHER_USER_ID = 2001
# Names that a shell, a terminal, JSON or a character set conversion could change.
UNUSUAL_NAMES = [
    b"new\nline",
    b"tab\tand space ",
    b"back\\x41slash",
    b'"quoted"',
    b"-option",
    b"\x1b[31m",
    b"latin\xe9",
    b"\xff\xfe",
    b"\xed\xa0\x80",
    b"\xc2\x9b",
    "caf\u00e9".encode(),
    "cafe\u0301".encode(),
    b"100%3D=x",
    b"n" * 255,
]


def run_command(*arguments, exit_code=0, user=None, **options):
    """Runs diskbound, and returns the process with its output as bytes."""
    # `user` may lack the permission to search the directories of the binary and of tsan.supp.
    if user is not None:
        options["env"] = {**os.environ, "TSAN_OPTIONS": "halt_on_error=1"}
    with open(BINARY, "rb") as binary:
        process = subprocess.run(
            [
                "diskbound",
                *(str(item) if isinstance(item, int) else item for item in arguments),
            ],
            executable=f"/proc/self/fd/{binary.fileno()}",
            pass_fds=[binary.fileno()],
            user=user,
            group=user,
            extra_groups=None if user is None else [],
            check=False,
            timeout=600,
            **{"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, **options},
        )
    if process.returncode != exit_code:
        raise AssertionError(
            f"{arguments} exited with {process.returncode}: {process.stderr}"
        )
    return process


def unescape_path(text):
    return text.decode("unicode_escape").encode("latin-1")


def list_paths(root):
    """Returns the paths of everything below `root` as bytes."""
    return [
        os.path.join(directory, name)
        for directory, directory_names, file_names in os.walk(os.fsencode(root))
        for name in directory_names + file_names
    ]
