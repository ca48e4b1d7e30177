// Value-or-error results, early-return macros and invariant checks.
#pragma once

#include <fmt/format.h>

#include <cerrno>
#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <utility>

namespace diskbound {

// An errno value and, where the code alone would not tell an operator enough, a message.
struct Error {
  int code = 0;
  std::string message;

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

// Returns the error in errno, with a message of the form "`action` `subject`: reason".
tl::unexpected<Error> MakeSystemError(std::string_view action, std::string_view subject);

template <typename T>
bool HasErrorCode(const Result<T>& result, int code) {
  return !result && result.error().code == code;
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
