// The conditions for which `status --check` fails.
#pragma once

#include "tools/admin/status.h"

namespace diskbound {

// Returns a sentence for each condition that needs an operator.
std::vector<std::string> ListHealthProblems(const VolumeStatus& status);

}  // namespace diskbound
