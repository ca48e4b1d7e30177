// Errors that name a damaged sector.
#pragma once

#include <cstdint>
#include <string_view>

#include "runtime/result.h"

namespace diskbound {

// Starts every report of damage. DamageLogFilter selects messages by it.
inline constexpr std::string_view kDamagePrefix = "damage at sector";

// Returns the error `code` with a message that names `sector`.
tl::unexpected<Error> MakeDamageError(int code, uint64_t sector, std::string_view description);

// Logs `sector` as damaged and returns EIO.
tl::unexpected<Error> ReportDamage(uint64_t sector, std::string_view description);

}  // namespace diskbound
