// Reads the extended attributes of node/api/diagnostics.h.
#pragma once

#include <linux/limits.h>
#include <sys/xattr.h>

#include <cstring>

#include "node/api/diagnostics.h"
#include "tools/admin/text.h"

namespace diskbound {

template <typename Entry>
Result<std::vector<Entry>> ReadDiagnosticList(const std::string& path, const char* attribute_name) {
  Bytes bytes(XATTR_SIZE_MAX);
  const ssize_t size = getxattr(path.c_str(), attribute_name, bytes.data(), bytes.size());
  if (size < 0 && (errno == EOPNOTSUPP || errno == ENODATA)) {
    return MakeError(EINVAL, "{} is not inside a Diskbound mount", QuoteText(path));
  }
  if (size < 0) {
    return MakeError(errno, "{}: {}", QuoteText(path), std::strerror(errno));
  }
  DiagnosticList<Entry> list;
  Decoder decoder(std::span(bytes).first(size));
  decoder(list);
  if (!decoder.IsValid()) {
    return MakeError(EPROTO, "the node of {} runs another release", QuoteText(path));
  }
  return std::move(list.entries);
}

}  // namespace diskbound
