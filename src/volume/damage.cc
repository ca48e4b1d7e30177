#include "volume/damage.h"

#include <spdlog/spdlog.h>

#include "format/record.h"

namespace diskbound {

tl::unexpected<Error> MakeDamageError(int code, uint64_t sector, std::string_view description) {
  return MakeError(code, "{} {} (block {}): {}", kDamagePrefix, sector, sector / kSectorsPerBlock,
                   description);
}

tl::unexpected<Error> ReportDamage(uint64_t sector, std::string_view description) {
  tl::unexpected<Error> error = MakeDamageError(EIO, sector, description);
  spdlog::error("{}", error.value().message);
  return error;
}

}  // namespace diskbound
