// What the commands that walk trees share: their progress line, and the output of paths.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

namespace diskbound {

// The last line of standard error, which shows the progress if that is a terminal.
class ProgressLine {
 public:
  ProgressLine();
  ProgressLine(const ProgressLine&) = delete;
  ProgressLine& operator=(const ProgressLine&) = delete;
  ~ProgressLine() { Erase(); }

  void Show(std::string_view text);
  // Must precede other output.
  void Erase();

 private:
  const bool is_terminal_;
  bool is_shown_ = false;
};

// A walk keeps descriptors open for each level of its tree.
void RaiseDescriptorLimit();

// Returns `path` for a line of text. Backslashes, control characters and bytes that are not UTF-8
// become the escapes that `printf %b` reads.
std::string EscapePath(std::string_view path);

// Sets the member `key` of `object` to `path`. If that is not UTF-8, also sets `key`_base64.
void SetJsonPath(nlohmann::ordered_json& object, const std::string& key, std::string_view path);

// Prints a JSON array to standard output as its elements arrive, one per line.
class JsonArrayPrinter {
 public:
  void PrintElement(const nlohmann::ordered_json& element);
  void Finish() const;

 private:
  bool has_element_ = false;
};

}  // namespace diskbound
