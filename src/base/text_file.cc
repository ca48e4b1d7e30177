#include "base/text_file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <fstream>

namespace diskbound {

Result<std::string> ReadTextFile(const std::filesystem::path& path) {
  // No stream, because a node reads /proc several times for each file that a program writes.
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) {
    return MakeSystemError("open", path.native());
  }
  const absl::Cleanup close_descriptor = [descriptor] { close(descriptor); };
  // Files in /proc report no size, so only the end of the file tells it.
  std::string text;
  for (std::array<char, 4096> buffer;;) {
    const ssize_t size = TEMP_FAILURE_RETRY(read(descriptor, buffer.data(), buffer.size()));
    if (size < 0) {
      return MakeSystemError("read", path.native());
    }
    if (size == 0) {
      return text;
    }
    text.append(buffer.data(), size);
  }
}

Status WriteTextFile(const std::filesystem::path& path, std::string_view text) {
  const std::string temporary_path = path.native() + ".tmp";
  std::ofstream stream(temporary_path);
  stream << text;
  stream.close();
  if (!stream || std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return MakeSystemError("write", path.native());
  }
  return {};
}

}  // namespace diskbound
