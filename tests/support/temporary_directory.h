#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>

#include "base/result.h"

namespace diskbound {

// A new directory that is removed, with its contents, when the object is destroyed.
class TemporaryDirectory {
 public:
  TemporaryDirectory() {
    std::string path = testing::TempDir() + "diskbound-test-XXXXXX";
    CHECK(mkdtemp(path.data()) != nullptr);
    path_ = std::filesystem::canonical(path);
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() {
    std::error_code ignored_error;
    std::filesystem::remove_all(path_, ignored_error);
  }

  [[nodiscard]] const std::filesystem::path& GetPath() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace diskbound
