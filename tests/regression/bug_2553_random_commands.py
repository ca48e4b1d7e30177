"""Under random credentials, each command that sends an ioctl has the result of ordinary calls."""

import collections
import ctypes
import os
import pathlib
import pickle
import random
import stat
import subprocess
import tarfile

import acls
import client_library
from harness import expect_equal, get_outcome, register_case, wait_until, write_file
from system_calls import libc, raise_on_failure

STEP_COUNT = int(os.environ.get("DISKBOUND_STEP_COUNT", "60"))
SEED = int(os.environ.get("DISKBOUND_SEED", "1"))
IDS = (0, 1001, 1002, 1003)
CAPABILITIES = (
    *(acls.CAP_CHOWN, acls.CAP_DAC_OVERRIDE, acls.CAP_DAC_READ_SEARCH, acls.CAP_FOWNER),
    *(acls.CAP_FSETID, acls.CAP_SYS_ADMIN),
)
# `id_maps` is None in the node's user namespace, and otherwise has the mapped uids and gids.
Caller = collections.namedtuple("Caller", "uid gid groups capabilities id_maps")


def generate_caller(generator):
    def generate_subset(values, probability):
        return [value for value in values if generator.random() < probability]

    uid, gid = generator.choice(IDS), generator.choice(IDS)
    # More groups than a removed tree records.
    groups = generate_subset(IDS, 0.4) + generator.choice([[], [], list(range(500, 540))])
    capabilities = generate_subset(CAPABILITIES, generator.choice([0, 0.5, 1]))
    id_maps = None
    if generator.random() < 0.4:
        id_maps = [sorted({own, *generate_subset(IDS, 0.6)}) for own in (uid, gid)]
        for id_map in id_maps:
            generator.shuffle(id_map)
    return Caller(uid, gid, groups, capabilities, id_maps)


def enter_user_namespace(id_maps):
    """The id at index N of a map becomes N in the namespace."""
    clone_newuser = 0x10000000
    reader, writer = os.pipe()
    if (process_id := os.fork()) == 0:
        os.read(reader, 1)
        for name, ids in zip(("uid_map", "gid_map"), id_maps):
            lines = [f"{index} {id_} 1\n" for index, id_ in enumerate(ids)]
            pathlib.Path(f"/proc/{os.getppid()}/{name}").write_text("".join(lines))
        os._exit(0)
    result = libc.unshare(clone_newuser)
    os.write(writer, b"x")
    raise_on_failure(result)
    assert os.waitpid(process_id, 0)[1] == 0


def set_caller(caller):
    """The credentials also apply to the programs that this process starts."""
    pr_set_securebits, no_root_and_no_setuid_fixup, pr_cap_ambient, ambient_raise = 28, 5, 47, 2
    uid, gid = caller.uid, caller.gid
    os.setgroups(caller.groups)
    if caller.id_maps:
        enter_user_namespace(caller.id_maps)
        uid, gid = caller.id_maps[0].index(uid), caller.id_maps[1].index(gid)
    raise_on_failure(libc.prctl(pr_set_securebits, no_root_and_no_setuid_fixup, 0, 0, 0))
    os.setresgid(gid, gid, gid)
    os.setresuid(uid, uid, uid)
    bits = sum(1 << capability for capability in caller.capabilities)
    header = (ctypes.c_uint32 * 2)(0x20080522, 0)
    raise_on_failure(libc.capset(header, (ctypes.c_uint32 * 6)(bits, bits, bits)))
    for capability in caller.capabilities:
        raise_on_failure(libc.prctl(pr_cap_ambient, ambient_raise, capability, 0, 0))


def run_as(caller, function, *arguments):
    reader, writer = os.pipe()
    if (process_id := os.fork()) == 0:
        try:
            set_caller(caller)
            os.write(writer, pickle.dumps(get_outcome(function, *arguments)))
        finally:
            os._exit(0)
    os.close(writer)
    with open(reader, "rb") as pipe:
        outcome = pickle.load(pipe)
    os.waitpid(process_id, 0)
    return outcome


def run_program(*command):
    """Returns whether the program has succeeded, and the sorted lines of its output."""
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode in (0, 1), result
    return result.returncode == 0, sorted(result.stdout.splitlines())


def create_trees(generator, *roots):
    """Creates the same random tree at each of `roots`."""
    for name in ("", "/f", "/a", "/a/f", "/a/b", "/a/b/f", "/c"):
        uid, gid = generator.choice(IDS), generator.choice(IDS)
        mode = generator.choice([0o777, 0o777, 0o777, 0o1777, 0o2775, generator.randrange(0o2000)])
        acl = generator.random() < 0.2 and acls.encode_acl(
            users={generator.choice(IDS): generator.choice([5, 7])},
            group=generator.choice([0, 7]),
            groups={generator.choice(IDS): generator.choice([3, 4, 7])},
            others=generator.choice([0, 7]),
        )
        for path in (root + name for root in roots):
            write_file(path, b"data") if name.endswith("f") else os.mkdir(path)
            os.chown(path, uid, gid)
            os.chmod(path, mode)
            if acl:
                os.setxattr(path, acls.ACCESS_ACL, acl)


def describe_tree(root):
    """Returns nothing if `root` does not exist."""
    return run_program("find", root, "-printf", r"%P %y %m %U %G\n")[1]


def compare_removal(binary, _generator, caller, tree, local_tree):
    original = describe_tree(tree)
    is_removed, _ = run_as(caller, run_program, "rm", "-rf", local_tree)
    has_succeeded, _ = run_as(caller, run_program, binary, "remove-tree", tree)
    return (has_succeeded, describe_tree(tree)), (is_removed, [] if is_removed else original)


def compare_scan(binary, _generator, caller, tree, _local_tree):
    # With -size, find omits a file that it cannot stat.
    tests = ("-type", "f", "-size", "-2")
    _, expected = run_as(caller, run_program, "find", tree, *tests, "-printf", r"%U %G %p\n")
    _, lines = run_as(caller, run_program, binary, "scan", tree)
    files = [line.split() for line in lines if line.endswith("/f")]
    return sorted(f"{fields[2]} {fields[3]} {fields[-1]}" for fields in files), expected


def publish_file(directory, path, mode):
    with client_library.diskbound.Publisher(directory) as publisher:
        publisher.publish_file(path, b"new", mode=mode, replace=True)


def replace_file(directory, path, mode):
    # A publisher's descriptor is a file without a name in its directory.
    os.close(os.open(directory, os.O_TMPFILE | os.O_WRONLY))
    temporary_path = f"{directory}/{path}.new"
    os.close(os.open(temporary_path, os.O_CREAT | os.O_WRONLY, mode))
    try:
        os.rename(temporary_path, f"{directory}/{path}")
    except OSError:
        os.unlink(temporary_path)
        raise


def compare_publication(_binary, generator, caller, tree, local_tree):
    path = generator.choice(["f", "g", "a/f", "a/b/f", "a/b/g"])
    mode = generator.choice([0o640, 0o6755])
    return (
        (run_as(caller, publish_file, tree, path, mode), describe_tree(tree)),
        (run_as(caller, replace_file, local_tree, path, mode), describe_tree(local_tree)),
    )


def read_archive(path):
    with tarfile.open(path) as archive:
        members = [member for member in archive if member.name.endswith("/f")]
        return sorted((each.name, each.uid, each.gid) for each in members)


def compare_backup(binary, _generator, caller, tree, local_tree):
    # Only the owner of a project's root may record the base of the next backup.
    for root in tree, local_tree:
        os.chown(root, caller.uid, -1)
    for command in ("project", "create", tree), ("snapshot", "create", f"{tree}@first"):
        assert run_program(binary, *command)[0]
    archive_command = ("sh", "-c", 'tar -C "$0" -cf "$0.tar" . || exit 1', local_tree)
    is_readable, _ = run_as(caller, run_program, *archive_command)
    send_command = (binary, "send", f"{tree}@first", "--output", f"{local_tree}-full")
    has_succeeded, _ = run_as(caller, run_program, *send_command)
    results = (
        has_succeeded and read_archive(f"{local_tree}-full.000001.tar"),
        is_readable and read_archive(f"{local_tree}.tar"),
    )
    for action in "release", "delete":
        assert run_program(binary, "snapshot", action, f"{tree}@first")[0]
    return results


def compare_administration(binary, generator, caller, tree, local_tree):
    """The changes of a project need what quotactl(2) does, and those of a snapshot what chmod(2)."""
    for root in tree, local_tree:
        os.chmod(root, 0o777)
        get_outcome(os.removexattr, root, acls.ACCESS_ACL)
    assert run_program(binary, "project", "create", tree)[0]
    command = generator.choice(
        [
            ("quota", "set", tree, "--files", "1000"),
            ("project", "delete", tree),
            ("snapshot", "create", f"{tree}@first"),
        ]
    )
    expected = caller.uid == 0 and acls.CAP_SYS_ADMIN in caller.capabilities and not caller.id_maps
    if command[0] == "snapshot":
        expected = run_as(caller, os.chmod, local_tree, 0o777) == "ok"
    has_succeeded, _ = run_as(caller, run_program, binary, *command)
    run_program(binary, "snapshot", "delete", f"{tree}@first")
    return has_succeeded, expected


def change_file(path, operation):
    descriptor = os.open(path, os.O_WRONLY)
    operation(descriptor)
    os.close(descriptor)


def get_mode_after_empty_chown(path):
    # Where ext4 gives EPERM, a node succeeds without an effect.
    get_outcome(os.chown, path, -1, -1)
    return os.stat(path).st_mode


def compare_set_id_bits(_binary, generator, caller, tree, local_tree):
    """The kernel leaves these checks to the node, as it does those of an ioctl."""
    acl = acls.encode_acl(users={IDS[1]: 7}, group=7, others=7)
    function, *arguments = generator.choice(
        [
            (change_file, lambda descriptor: os.write(descriptor, b"new")),
            (change_file, lambda descriptor: os.ftruncate(descriptor, 1)),
            (change_file, lambda descriptor: os.posix_fallocate(descriptor, 0, 9)),
            (os.chown, -1, generator.choice([0, 1])),
            (get_mode_after_empty_chown,),
            (os.setxattr, acls.ACCESS_ACL, acl),
            (os.listxattr,),
        ]
    )
    mode = generator.choice([0o6777, 0o6766])
    results = []
    for root in tree, local_tree:
        os.chmod(f"{root}/f", mode)
        get_outcome(os.removexattr, f"{root}/f", acls.ACCESS_ACL)
        os.setxattr(f"{root}/f", "trusted.name", b"value")
        outcome = run_as(caller, function, f"{root}/f", *arguments)
        results.append((function.__name__, outcome, stat.filemode(os.stat(f"{root}/f").st_mode)))
    return results


COMPARISONS = {
    "remove_tree": compare_removal,
    "scan": compare_scan,
    "publish": compare_publication,
    "send": compare_backup,
    "administration": compare_administration,
    "set_id_bits": compare_set_id_bits,
}


def compare_random_steps(binary, mount, local, variant):
    if variant == "publish":
        client_library.load_library(binary)
    generator = random.Random(SEED)
    for step in range(STEP_COUNT):
        tree, local_tree = f"{mount}/{step}", f"{local}/{step}"
        create_trees(generator, tree, local_tree)
        caller = generate_caller(generator)
        description = f"step {step} by {caller} in {describe_tree(tree)}"
        actual, expected = COMPARISONS[variant](binary, generator, caller, tree, local_tree)
        expect_equal(actual, expected, description)


@register_case(*COMPARISONS)
def check_command_matches_ordinary_calls(cluster, variant):
    (mount,) = cluster.start_nodes("node", lease_seconds=8)
    local = f"{cluster.directory}/local"
    os.mkdir(local)
    for directory in local, mount:
        os.chmod(directory, 0o777)
    cluster.start_client().run_call(compare_random_steps, cluster.binary, mount, local, variant)
    if variant == "remove_tree":

        def has_freed_removed_trees():
            usage = os.statvfs(mount)
            return usage.f_files - usage.f_ffree <= len(describe_tree(mount))

        wait_until(has_freed_removed_trees, "the removed trees are freed")
        expect_equal(describe_tree(f"{mount}/lost+found"), [], "the contents of lost+found")
