// Errors that name a damaged sector.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/result.h"
#include "device/block_device.h"

namespace diskbound {

// Starts every report of damage. DamageLogFilter selects messages by it.
inline constexpr std::string_view kDamagePrefix = "damage at sector";

// Returns an error of `kind` with a message that names `sector`.
tl::unexpected<Error> MakeDamageError(ErrorKind kind, SectorNumber sector,
                                      std::string_view description);

// Logs `sector` as damaged and returns an error of `kind`.
tl::unexpected<Error> ReportDamage(SectorNumber sector, std::string_view description,
                                   ErrorKind kind = ErrorKind::kCorruption);

}  // namespace diskbound
