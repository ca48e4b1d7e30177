#include "node/volume/damage.h"

#include <spdlog/spdlog.h>

#include "format/record.h"

namespace diskbound {

tl::unexpected<Error> MakeDamageError(ErrorKind kind, SectorNumber sector,
                                      std::string_view description) {
  tl::unexpected<Error> error = MakeError(kind, "{} {} (block {}): {}", kDamagePrefix, sector,
                                          GetContainingBlock(sector), description);
  error.value().sector = sector.GetValue();
  return error;
}

tl::unexpected<Error> ReportDamage(SectorNumber sector, std::string_view description,
                                   ErrorKind kind) {
  tl::unexpected<Error> error = MakeDamageError(kind, sector, description);
  spdlog::error("{}", error.value().message);
  return error;
}

}  // namespace diskbound
