// Paths from a volume's root, as users give them to the tools.
#pragma once

#include <filesystem>
#include <string>

namespace diskbound {

// Returns the form that PathNode::GetPath has.
inline std::string NormalizePath(const std::string& path) {
  const std::filesystem::path normal = (std::filesystem::path("/") / path).lexically_normal();
  return normal.has_filename() ? normal : normal.parent_path();
}

// Both paths must be normalized.
inline bool IsInTree(const std::string& path, const std::string& top) {
  return top == "/" || path == top || path.starts_with(top + "/");
}

}  // namespace diskbound
