#include "base/utf8.h"

#include <boost/nowide/utf/utf.hpp>

namespace diskbound {

std::optional<uint32_t> TakeCodePoint(std::string_view& text) {
  namespace utf = boost::nowide::utf;
  const char* end = text.begin();
  const uint32_t code_point = utf::utf_traits<char>::decode(end, text.end());
  const bool is_valid = utf::is_valid_codepoint(code_point);
  text.remove_prefix(is_valid ? end - text.begin() : 1);
  return is_valid ? std::optional(code_point) : std::nullopt;
}

bool IsUtf8(std::string_view text) {
  while (!text.empty()) {
    if (!TakeCodePoint(text)) {
      return false;
    }
  }
  return true;
}

}  // namespace diskbound
