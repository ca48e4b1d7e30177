// Display of names that users chose, which may hold any bytes.
#pragma once

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <string>
#include <string_view>

namespace diskbound {

// Returns `text` as a C string literal of printable ASCII characters.
inline std::string QuoteText(std::string_view text) {
  return '"' + absl::CEscape({text.data(), text.size()}) + '"';
}

// Escapes only backslashes and control characters, so that `text` stays on one line.
inline std::string EscapeText(std::string_view text) {
  std::string result;
  for (const char byte : text) {
    result += byte == '\\' || absl::ascii_iscntrl(byte) ? absl::CEscape({&byte, 1})
                                                        : std::string(1, byte);
  }
  return result;
}

}  // namespace diskbound
