// The low-level API of libfuse, at the version that the mount is written for.
#pragma once

#define FUSE_USE_VERSION 35

#include <fuse_lowlevel.h>
