#include "base/text_file.h"

#include <array>
#include <cstdio>
#include <fstream>

namespace diskbound {

Result<std::string> ReadTextFile(const std::filesystem::path& path) {
  std::ifstream stream(path);
  if (!stream) {
    return MakeSystemError("open", path.native());
  }
  // Files in /proc report no size, so only the end of the stream tells it.
  std::string text;
  for (std::array<char, 4096> buffer{}; stream; text.append(buffer.data(), stream.gcount())) {
    stream.read(buffer.data(), buffer.size());
  }
  if (stream.bad()) {
    return MakeSystemError("read", path.native());
  }
  return text;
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
