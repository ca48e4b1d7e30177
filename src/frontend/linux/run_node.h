// The life of one node process.
#pragma once

#include <functional>

#include "frontend/diagnosis/event_log.h"
#include "frontend/fuse/mount_options.h"

namespace diskbound {

// Joins the cluster, mounts, calls `report_mounted`, and serves requests until the filesystem is
// unmounted or the process receives SIGTERM, SIGINT or SIGHUP. Then commits all writes and leaves
// the cluster. Fails if leaving outlasts two lease periods and the I/O timeout; peers then take the
// node over. Stores the messages of `event_log` on the LUN meanwhile.
Status RunNode(MountOptions options, EventLog& event_log,
               const std::function<void()>& report_mounted);

}  // namespace diskbound
