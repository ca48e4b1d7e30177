#include "base/result.h"

#include <spdlog/spdlog.h>

#include <cstdlib>
#include <system_error>

namespace diskbound {

int GetErrno(ErrorKind kind) {
  switch (kind) {
    case ErrorKind::kPosix:
      break;
    case ErrorKind::kUnavailable:
    case ErrorKind::kRevoked:
    case ErrorKind::kConflict:
    case ErrorKind::kRestart:
    case ErrorKind::kAclNotLoaded:
      return ETIMEDOUT;
    case ErrorKind::kLockHeld:
      return EAGAIN;
    case ErrorKind::kDeferred:
      return ESTALE;
    case ErrorKind::kChecksumMismatch:
    case ErrorKind::kCorruption:
    case ErrorKind::kMediumError:
    case ErrorKind::kUnknownOutcome:
    case ErrorKind::kDataLoss:
      return EIO;
    case ErrorKind::kCannotDrain:
      return ENOTSUP;
    case ErrorKind::kNotRegistered:
      return EACCES;
    case ErrorKind::kKeyAlreadyRemoved:
      return ENOENT;
    case ErrorKind::kJoinRefused:
    case ErrorKind::kRegistrationRefused:
      return EBUSY;
  }
  FailCheck("kind != ErrorKind::kPosix", __FILE__, __LINE__);
}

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
