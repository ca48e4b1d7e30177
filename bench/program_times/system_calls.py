"""Finds the system calls that observe or change a filesystem, in the output of strace."""

import collections
import dataclasses
import re
from pathlib import Path

# `status` keeps each call on one line.
TRACE_COMMAND = [
    *("strace", "--follow-forks", "--seccomp-bpf", "--decode-fds=path", "--syscall-times"),
    *("--string-limit=0", "--status=successful,failed", "--trace=%file,%desc,%process"),
]
CALL_LINE = re.compile(r"(\d+) +(\w+)\((.*)\) += (\S+).*<([\d.]+)>")
# A busy machine only lengthens a call, but an earlier call can have issued its first command.
TOLERANCE = 0.1
FORK_CALLS = {"clone", "clone3", "fork", "vfork"}
# These take a relative path without a descriptor.
RELATIVE_PATH_CALLS = {
    *("access", "chdir", "chmod", "chown", "creat", "getxattr", "lchown", "lgetxattr", "link"),
    *("listxattr", "llistxattr", "lstat", "mkdir", "open", "readlink", "rename", "rmdir", "stat"),
    *("statfs", "symlink", "truncate", "unlink"),
}
# These can return without a command even if no clock is trusted.
LOCAL_CALLS = {
    *("close", "dup", "dup2", "dup3", "fadvise64", "getcwd", "ioctl", "mmap", "pwrite64"),
    *("pwritev", "write", "writev"),
}


@dataclasses.dataclass
class SystemCall:
    name: str
    seconds: float
    observes_filesystem: bool


def observes_filesystem(name: str, arguments: str, result: str) -> bool:
    if name == "lseek":
        return not arguments.endswith(("SEEK_SET", "SEEK_CUR"))
    if name == "fcntl":
        return "LK" in arguments
    return name not in LOCAL_CALLS and (name, result) != ("getdents64", "0")


def parse_trace(trace: Path, root: Path) -> list[SystemCall]:
    """Returns the calls that use a file below `root`, of a program that starts outside it."""
    lines = trace.read_text(errors="replace").splitlines()
    matches = [match.groups() for match in map(CALL_LINE.fullmatch, lines) if match]
    parents = {result: thread for thread, name, _, result, _ in matches if name in FORK_CALLS}
    is_inside: dict[str, bool] = {}
    calls = []
    for thread, name, arguments, result, seconds in matches:
        is_inside.setdefault(thread, is_inside.get(parents.get(thread, ""), False))
        # An absolute path ignores the working directory.
        arguments = re.sub(r'AT_FDCWD<[^>]*>, "/', '"/', arguments)
        is_relative = name in RELATIVE_PATH_CALLS and not arguments.startswith('"/')
        uses_root = is_inside[thread] if is_relative else f"{root}/" in arguments
        if name in ("chdir", "fchdir") and result == "0":
            is_inside[thread] = uses_root
        if uses_root and name != "execve":
            calls.append(
                SystemCall(name, float(seconds), observes_filesystem(name, arguments, result))
            )
    return calls


def count_round_trips(calls: list[SystemCall], latency_seconds: float) -> dict[str, list[int]]:
    """Returns the number of calls and of their round trips, by the calls' name."""
    counts: dict[str, list[int]] = collections.defaultdict(lambda: [0, 0])
    for call in calls:
        counts[call.name][0] += 1
        counts[call.name][1] += int(call.seconds / latency_seconds + TOLERANCE)
    return dict(sorted(counts.items(), key=lambda item: -item[1][1]))
