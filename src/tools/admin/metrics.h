// A VolumeStatus for Prometheus.
#pragma once

#include "tools/admin/status.h"

namespace diskbound {

// Returns the text exposition format. Bytes of a node name that are not UTF-8 become U+FFFD.
std::string FormatMetrics(const VolumeStatus& status);

}  // namespace diskbound
