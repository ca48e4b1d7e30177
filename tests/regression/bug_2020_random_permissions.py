"""Random calls by random users have the same results on two nodes as on the local filesystem."""

import os
import pathlib
import pickle
import random
import stat

import acls
from harness import expect_equal, get_outcome, register_case
from system_calls import libc, raise_on_failure

STEP_COUNT = int(os.environ.get("DISKBOUND_STEP_COUNT", "800"))
SEED = int(os.environ.get("DISKBOUND_SEED", "1"))
IDS = (1001, 1002, 1003)
DIRECTORY_NAMES = ("a", "b", "a/c")
FILE_NAMES = ("f", "g", "a/f", "a/g", "b/f", "a/c/f")
CAPABILITIES = (
    *(acls.CAP_CHOWN, acls.CAP_DAC_OVERRIDE, acls.CAP_DAC_READ_SEARCH, acls.CAP_FOWNER),
    *(acls.CAP_FSETID, acls.CAP_LINUX_IMMUTABLE, acls.CAP_SYS_ADMIN, acls.CAP_MKNOD),
)
AT_FDCWD, AT_SYMLINK_FOLLOW, RENAME_EXCHANGE, RENAME_WHITEOUT = -100, 0x400, 2, 4


def open_and_write(path, flags, mode):
    # The mounts have the option nodev.
    if pathlib.Path(path).is_char_device():
        return
    descriptor = os.open(path, flags | os.O_NONBLOCK, mode)
    if flags & os.O_ACCMODE != os.O_RDONLY and stat.S_ISREG(
        os.fstat(descriptor).st_mode
    ):
        os.write(descriptor, b"x")
    os.close(descriptor)


def update_flags_unless_device(path, flags):
    return pathlib.Path(path).is_char_device() or acls.update_flags(path, flags)


def link_unnamed_file(path, mode):
    descriptor = os.open(os.path.dirname(path) or ".", os.O_TMPFILE | os.O_WRONLY, mode)
    source = f"/proc/self/fd/{descriptor}".encode()
    raise_on_failure(
        libc.linkat(AT_FDCWD, source, AT_FDCWD, path.encode(), AT_SYMLINK_FOLLOW)
    )


def rename_with_flags(source, target, flags):
    # Between two links of one file, a node needs the permissions that ext4 does not check.
    if get_outcome(os.path.samefile, source, target) is True:
        return
    raise_on_failure(
        libc.renameat2(AT_FDCWD, source.encode(), AT_FDCWD, target.encode(), flags)
    )


def list_sorted(function, path):
    return sorted(function(path))


def generate_acl(generator):
    def generate_entries():
        return {id_: generator.randrange(8) for id_ in IDS if generator.random() < 0.35}

    users, groups = generate_entries(), generate_entries()
    has_mask = users or groups or generator.random() < 0.5
    owner, mask = (generator.choice([7, generator.randrange(8)]) for _ in range(2))
    group, others = generator.randrange(8), generator.randrange(8)
    return acls.encode_acl(
        owner, users, group, groups, mask if has_mask else None, others
    )


def generate_call(generator, variant):
    """Returns a function and its arguments, with paths that are relative to the tree."""
    choose = generator.choice
    file, directory = choose(FILE_NAMES), choose(DIRECTORY_NAMES)
    path = choose([file, directory])
    mode = generator.randrange(0o1000) | choose([0, 0o700, 0o770])
    mode |= choose([0, 0, 0o2000, generator.randrange(8) << 9])
    access_mode = choose([os.O_RDONLY, os.O_WRONLY, os.O_RDWR])
    open_flags = access_mode | choose(
        [0, os.O_APPEND, os.O_TRUNC, os.O_CREAT, os.O_CREAT]
    )
    acl_name, name = (
        choose([acls.ACCESS_ACL, acls.DEFAULT_ACL]),
        choose(["user.a", "trusted.a"]),
    )
    calls = [
        *[(open_and_write, file, open_flags, mode)] * 4,
        *[(os.mkdir, directory, mode)] * 2,
        *[(os.setxattr, path, acl_name, generate_acl(generator))] * 3,
        (os.removexattr, path, choose([acls.ACCESS_ACL, name])),
        (os.removexattr, directory, acls.DEFAULT_ACL),
        (os.getxattr, path, choose([acl_name, name])),
        (os.setxattr, path, name, b"value"),
        (list_sorted, os.listxattr, path),
        (list_sorted, os.listdir, directory),
        (link_unnamed_file, file, mode),
        (
            os.mknod,
            file,
            mode | choose([stat.S_IFIFO, stat.S_IFREG, stat.S_IFCHR]),
            choose([0, 1]),
        ),
        (os.chmod, path, mode),
        (os.chown, path, choose([-1, *IDS]), choose(IDS)),
        (os.truncate, file, 0),
        (os.utime, path, choose([None, (1, 2)])),
        (os.unlink, file),
        (os.rmdir, directory),
        (
            rename_with_flags,
            file,
            choose(FILE_NAMES),
            choose([0, RENAME_EXCHANGE, RENAME_WHITEOUT]),
        ),
        (os.rename, directory, choose(DIRECTORY_NAMES)),
    ]
    # A node always behaves as with this setting.
    if pathlib.Path("/proc/sys/fs/protected_hardlinks").read_text().strip() == "1":
        calls.append((os.link, file, choose(FILE_NAMES)))
    if variant == "flags":
        flags = choose([0, 0, 0, acls.IMMUTABLE_FLAG, acls.APPEND_FLAG])
        calls += [(update_flags_unless_device, path, flags)] * 3
    else:
        # FUSE lets the kernel answer this without the flags.
        calls.append((os.access, path, generator.randrange(8)))
    return choose(calls)


def generate_caller(generator, variant):
    """Returns the arguments of set_user_with_capabilities, or None for root."""
    if generator.random() < 0.25:
        return None
    groups = [id_ for id_ in IDS if generator.random() < 0.3]
    probability = generator.choice([0, 0.4]) if variant != "acls" else 0
    capabilities = [
        number for number in CAPABILITIES if generator.random() < probability
    ]
    return generator.choice(IDS), groups, capabilities


def run_in_child(trees, caller, umask, call):
    """Returns the outcome of `call` in each of `trees`."""
    reader, writer = os.pipe()
    if (process_id := os.fork()) == 0:
        try:
            descriptors = [os.open(tree, os.O_PATH) for tree in trees]
            if caller:
                acls.set_user_with_capabilities(*caller)
            os.umask(umask)
            outcomes = []
            for descriptor in descriptors:
                os.fchdir(descriptor)
                outcomes.append(get_outcome(*call))
            os.write(writer, pickle.dumps(outcomes))
        finally:
            os._exit(0)
    os.close(writer)
    with open(reader, "rb") as pipe:
        outcomes = pickle.load(pipe)
    os.waitpid(process_id, 0)
    return outcomes


def describe_file(path):
    status = os.lstat(path)
    attributes = {name: os.getxattr(path, name) for name in os.listxattr(path)}
    size_and_links = stat.S_ISREG(status.st_mode) and (status.st_size, status.st_nlink)
    return oct(status.st_mode), status.st_uid, status.st_gid, size_and_links, attributes


def compare_random_calls(local, mounts, variant):
    generator = random.Random(SEED)
    for step in range(STEP_COUNT):
        caller, call = (
            generate_caller(generator, variant),
            generate_call(generator, variant),
        )
        umask = generator.choice([0, 0o022, 0o077, generator.randrange(0o1000)])
        mount, peer = generator.sample(mounts, 2)
        outcomes = run_in_child([local, mount], caller, umask, call)
        # The kernel checks the mode before the node can refuse a call because of a flag.
        if variant == "flags" and outcomes == ["EPERM", "EACCES"]:
            outcomes[1] = "EPERM"
        description = f"step {step}: {call} by {caller} with umask {umask:o}"
        expect_equal(outcomes[1], outcomes[0], description)
        for name in set(FILE_NAMES + DIRECTORY_NAMES).intersection(call):
            actual = get_outcome(describe_file, f"{peer}/{name}")
            expected = get_outcome(describe_file, f"{local}/{name}")
            expect_equal(actual, expected, f"{name} after {description}")


@register_case("acls", "capabilities", "flags")
def check_results_match_local_filesystem(cluster, variant):
    mounts = cluster.start_nodes("first", "second", lease_seconds=20)
    local = f"{cluster.directory}/local"
    os.mkdir(local)
    for tree in local, mounts[0]:
        os.chmod(tree, 0o777)
    try:
        cluster.start_client().run_call(compare_random_calls, local, mounts, variant)
    finally:
        cluster.run_command("chattr", "-R", "-ia", local)
    cluster.stop_nodes()
    expect_equal(
        cluster.run_tool("fsck", check=False).returncode, 0, "the exit code of fsck"
    )
