#include "cli/tree_output.h"

#include <absl/strings/escaping.h>
#include <sys/resource.h>
#include <unistd.h>

#include <iostream>
#include <nlohmann/json.hpp>

#include "base/result.h"
#include "base/utf8.h"

namespace diskbound {

ProgressLine::ProgressLine() : is_terminal_(isatty(STDERR_FILENO) != 0) {}

void ProgressLine::Show(std::string_view text) {
  if (is_terminal_) {
    Erase();
    std::cerr << text;
    is_shown_ = true;
  }
}

void ProgressLine::Erase() {
  if (std::exchange(is_shown_, false)) {
    std::cerr << "\r\x1b[K";
  }
}

void RaiseDescriptorLimit() {
  if (rlimit limit{}; getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
  }
}

std::string EscapePath(std::string_view path) {
  std::string text;
  while (!path.empty()) {
    const std::string_view start = path;
    const std::optional<uint32_t> code_point = TakeCodePoint(path);
    const std::string_view bytes = start.substr(0, start.size() - path.size());
    if (code_point == '\\') {
      text += "\\\\";
    } else if (!code_point || code_point < ' ' || (code_point >= 0x7f && code_point < 0xa0)) {
      for (const char byte : bytes) {
        text += fmt::format("\\x{:02x}", static_cast<uint8_t>(byte));
      }
    } else {
      text += bytes;
    }
  }
  return text;
}

void SetJsonPath(nlohmann::ordered_json& object, const std::string& key, std::string_view path) {
  object[key] = path;
  if (!IsUtf8(path)) {
    object[key + "_base64"] = absl::Base64Escape({path.data(), path.size()});
  }
}

void JsonArrayPrinter::PrintElement(const nlohmann::ordered_json& element) {
  std::cout << (std::exchange(has_element_, true) ? ",\n" : "[\n")
            << element.dump(-1, ' ', /*ensure_ascii=*/false,
                            nlohmann::json::error_handler_t::replace);
}

void JsonArrayPrinter::Finish() const { std::cout << (has_element_ ? "\n]\n" : "[]\n"); }

}  // namespace diskbound
