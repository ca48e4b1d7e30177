// Display of names that users chose, which may hold any bytes.
#pragma once

#include <absl/strings/escaping.h>

#include <string>
#include <string_view>

namespace diskbound {

// Returns `text` as a C string literal of printable ASCII characters.
inline std::string QuoteText(std::string_view text) {
  return '"' + absl::CEscape({text.data(), text.size()}) + '"';
}

}  // namespace diskbound
