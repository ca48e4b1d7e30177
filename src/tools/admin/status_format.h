// A VolumeStatus as tables and as JSON. Node names may hold any bytes, and the tables escape them.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "tools/admin/status.h"

namespace diskbound {

// The volume's space and one row per node with its lease, recovery or quarantine.
std::string FormatStatus(const VolumeStatus& status);

// One row per node with its rates, and whom it waits for.
std::string FormatActivity(const VolumeStatus& status);

nlohmann::ordered_json ConvertToJson(const VolumeStatus& status);

}  // namespace diskbound
