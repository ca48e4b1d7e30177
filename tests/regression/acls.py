"""ACLs as Linux's extended attributes, capabilities, and the flags of chattr(1)."""

import ctypes
import fcntl
import os
import struct

from harness import set_user
from system_calls import libc, raise_on_failure

ACCESS_ACL, DEFAULT_ACL = "system.posix_acl_access", "system.posix_acl_default"
OWNER_TAG, USER_TAG, OWNING_GROUP_TAG, GROUP_TAG, MASK_TAG, OTHERS_TAG = (
    1,
    2,
    4,
    8,
    16,
    32,
)
IMMUTABLE_FLAG, APPEND_FLAG = 0x10, 0x20
FS_IOC_GETFLAGS, FS_IOC_SETFLAGS = 0x80086601, 0x40086602
CAP_CHOWN, CAP_DAC_OVERRIDE, CAP_DAC_READ_SEARCH, CAP_FOWNER, CAP_FSETID = range(5)
CAP_LINUX_IMMUTABLE, CAP_SYS_ADMIN, CAP_MKNOD = 9, 21, 27


def encode_acl(owner=7, users=None, group=0, groups=None, mask=7, others=0):
    """`users` and `groups` map ids to permissions. A `mask` of None is omitted."""
    entries = [
        (OWNER_TAG, owner, -1),
        (OWNING_GROUP_TAG, group, -1),
        (OTHERS_TAG, others, -1),
    ]
    entries += [(USER_TAG, bits, uid) for uid, bits in (users or {}).items()]
    entries += [(GROUP_TAG, bits, gid) for gid, bits in (groups or {}).items()]
    entries += [] if mask is None else [(MASK_TAG, mask, -1)]
    entries.sort(key=lambda entry: (entry[0], entry[2]))
    return struct.pack("<I", 2) + b"".join(
        struct.pack("<HHi", *entry) for entry in entries
    )


def set_user_with_capabilities(user_id, groups=(), capabilities=()):
    pr_set_keepcaps, capability_version = 8, 0x20080522
    raise_on_failure(libc.prctl(pr_set_keepcaps, 1, 0, 0, 0))
    set_user(user_id, groups)
    bits = sum(1 << capability for capability in capabilities)
    header = ctypes.create_string_buffer(struct.pack("Ii", capability_version, 0))
    raise_on_failure(libc.capset(header, struct.pack("6I", bits, bits, 0, 0, 0, 0)))


def update_flags(path, flags=None):
    """Returns the immutable and append-only flags of `path`, and replaces them unless None."""
    protection_flags = IMMUTABLE_FLAG | APPEND_FLAG
    descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK | os.O_NOFOLLOW)
    try:
        (previous,) = struct.unpack_from(
            "I", fcntl.ioctl(descriptor, FS_IOC_GETFLAGS, bytes(8))
        )
        if flags is not None:
            argument = struct.pack("I4x", previous & ~protection_flags | flags)
            fcntl.ioctl(descriptor, FS_IOC_SETFLAGS, argument)
        return previous & protection_flags
    finally:
        os.close(descriptor)
