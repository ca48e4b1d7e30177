// Value-or-error results, early-return macros and invariant checks.
#pragma once

#include <fmt/format.h>

#include <cerrno>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <utility>

namespace diskbound {

// The conditions on which code branches. Several share one errno value, so that value is only what
// a user sees: GetErrno is the one mapping.
enum class ErrorKind : uint8_t {
  // Error::code says everything: the result of a system call, or a POSIX result such as ENOENT.
  kPosix,

  // These had no effect, and map to ETIMEDOUT.
  // The device or a peer did not respond in time, or the call has been cancelled.
  kUnavailable,
  // The incarnation has ended. The work may be repeated under the next one.
  kRevoked,
  // A transaction needs another attempt: after a delay, or at once.
  kConflict,
  kRestart,
  // The call needs an ACL that is not in memory. RunCall reads it and repeats the call.
  kAclNotLoaded,

  // Another owner holds a write lock or an advisory lock. Only this maps to EAGAIN, which language
  // runtimes take for an empty pipe.
  kLockHeld,
  // The call had no effect, and must be repeated after CallWaiter::deferred_wait: ESTALE.
  kDeferred,

  // These map to EIO.
  // A block does not match its pointer. It has been freed and reused, or, if the pointer is still
  // current afterwards, it is corrupt.
  kChecksumMismatch,
  // The device holds invalid contents.
  kCorruption,
  // The device refused a command, and will not execute it later.
  kMediumError,
  // A write or a commit may have taken effect, or may do so later.
  kUnknownOutcome,
  // Writes that were accepted, or locks that were granted, have been lost.
  kDataLoss,

  // Results of fencing, which BlockDevice describes: ENOTSUP, EACCES and ENOENT.
  kCannotDrain,
  kNotRegistered,
  kKeyAlreadyRemoved,

  // These map to EBUSY.
  // Another mount has the node name, or an offline tool owns the volume.
  kJoinRefused,
  // Another process holds this host's reservation key, or a foreign reservation.
  kRegistrationRefused,
};

// `kind` must not be kPosix.
int GetErrno(ErrorKind kind);

// An errno value and, where the code alone would not tell an operator enough, a message.
struct Error {
  int code = 0;
  std::string message;
  ErrorKind kind = ErrorKind::kPosix;
  // The number of the sector whose contents or medium error caused the failure, if it is known.
  std::optional<uint64_t> sector{};

  // Returns `message`, or the text of `code` if there is none.
  [[nodiscard]] std::string ToString() const;
};

template <typename T>
using Result = tl::expected<T, Error>;
using Status = Result<void>;

inline tl::unexpected<Error> MakeError(int code) { return tl::unexpected(Error{code, {}}); }

template <typename... Arguments>
tl::unexpected<Error> MakeError(int code, fmt::format_string<Arguments...> format,
                                Arguments&&... arguments) {
  return tl::unexpected(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

inline tl::unexpected<Error> MakeError(ErrorKind kind) {
  return tl::unexpected(Error{GetErrno(kind), {}, kind});
}

template <typename... Arguments>
tl::unexpected<Error> MakeError(ErrorKind kind, fmt::format_string<Arguments...> format,
                                Arguments&&... arguments) {
  return tl::unexpected(
      Error{GetErrno(kind), fmt::format(format, std::forward<Arguments>(arguments)...), kind});
}

// Returns the error in errno, with a message of the form "`action` `subject`: reason".
tl::unexpected<Error> MakeSystemError(std::string_view action, std::string_view subject);

template <typename T>
bool HasErrorCode(const Result<T>& result, int code) {
  return !result && result.error().code == code;
}

template <typename T>
bool HasErrorKind(const Result<T>& result, ErrorKind kind) {
  return !result && result.error().kind == kind;
}

// Whether `result` reports a sector that is corrupt or that the device refuses.
template <typename T>
bool IsDamage(const Result<T>& result) {
  return HasErrorKind(result, ErrorKind::kCorruption) ||
         HasErrorKind(result, ErrorKind::kMediumError);
}

[[noreturn]] void FailCheck(const char* condition, const char* file, int line);

}  // namespace diskbound

// Stops the process if an invariant is broken, in every build. Never applied to input or to the
// contents of the device.
#define CHECK(condition) \
  ((condition) ? static_cast<void>(0) : ::diskbound::FailCheck(#condition, __FILE__, __LINE__))

#define DISKBOUND_CONCATENATE_TOKENS(first, second) first##second
#define DISKBOUND_CONCATENATE(first, second) DISKBOUND_CONCATENATE_TOKENS(first, second)
#define DISKBOUND_PROPAGATE(keyword, name, ...)      \
  auto name = (__VA_ARGS__);                         \
  if (!name) {                                       \
    keyword tl::unexpected(std::move(name.error())); \
  }
#define DISKBOUND_ASSIGN(keyword, name, target, ...) \
  DISKBOUND_PROPAGATE(keyword, name, __VA_ARGS__)    \
  target = std::move(*name)

#define RETURN_IF_ERROR(...)                                    \
  do {                                                          \
    DISKBOUND_PROPAGATE(return, propagated_result, __VA_ARGS__) \
  } while (false)
#define CO_RETURN_IF_ERROR(...)                                    \
  do {                                                             \
    DISKBOUND_PROPAGATE(co_return, propagated_result, __VA_ARGS__) \
  } while (false)
#define ASSIGN_OR_RETURN(target, ...) \
  DISKBOUND_ASSIGN(return, DISKBOUND_CONCATENATE(result_, __LINE__), target, __VA_ARGS__)
#define CO_ASSIGN_OR_RETURN(target, ...) \
  DISKBOUND_ASSIGN(co_return, DISKBOUND_CONCATENATE(result_, __LINE__), target, __VA_ARGS__)
