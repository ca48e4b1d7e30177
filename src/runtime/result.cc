#include "runtime/result.h"

#include <spdlog/spdlog.h>

#include <cstdlib>
#include <system_error>

namespace diskbound {

std::string Error::ToString() const {
  return message.empty() ? std::generic_category().message(code) : message;
}

tl::unexpected<Error> MakeSystemError(std::string_view action, std::string_view subject) {
  const Error error{.code = errno};
  return MakeError(error.code, "{} {}: {}", action, subject, error.ToString());
}

void FailCheck(const char* condition, const char* file, int line) {
  spdlog::critical("{}:{}: invariant violated: {}", file, line, condition);
  spdlog::default_logger()->flush();
  std::abort();
}

}  // namespace diskbound
