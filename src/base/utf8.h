// Finds the UTF-8 characters in names, which may hold any bytes.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace diskbound {

// Removes the first character from `text`, and returns its code point. If no UTF-8 character starts
// there, removes one byte and returns nothing.
std::optional<uint32_t> TakeCodePoint(std::string_view& text);

bool IsUtf8(std::string_view text);

}  // namespace diskbound
