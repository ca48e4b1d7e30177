// The name under which a program will publish a temporary file.
#pragma once

#include <string_view>

namespace diskbound {

// Returns `name` without its temporary suffix, if it has one. This is part of the format.
inline std::string_view GetStem(std::string_view name) {
  for (const std::string_view suffix : {".tmp", ".part"}) {
    // The stem is never empty, "." or "..".
    if (name.ends_with(suffix) && !name.starts_with('.')) {
      return name.substr(0, name.size() - suffix.size());
    }
  }
  return name;
}

}  // namespace diskbound
