#include "tools/backup/pax_records.h"

#include <fmt/format.h>

#include <charconv>
#include <numeric>
#include <utility>

namespace diskbound {
namespace {

constexpr size_t kTarSizeOffset = 124;
constexpr size_t kTarSizeWidth = 12;
constexpr size_t kTarChecksumOffset = 148;
constexpr size_t kTarChecksumWidth = 8;
constexpr size_t kTarTypeOffset = 156;

// Returns 0 if `text` does not start with a number.
size_t ParseLeadingNumber(std::string_view text, int base) {
  size_t number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number, base);
  return number;
}

std::string_view GetRecordBytes(std::string_view header) {
  if (header.size() < kTarBlockSize || header[kTarTypeOffset] != 'x') {
    return {};
  }
  return header.substr(kTarBlockSize,
                       ParseLeadingNumber(header.substr(kTarSizeOffset, kTarSizeWidth), 8));
}

size_t RoundUpToTarBlock(size_t size) {
  return (size + kTarBlockSize - 1) / kTarBlockSize * kTarBlockSize;
}

// "LENGTH KEY=VALUE\n", where LENGTH includes its own digits.
std::string EncodePaxRecord(const PaxRecord& record) {
  const std::string text = fmt::format(" {}={}\n", record.key, record.value);
  size_t length = text.size();
  while (length != text.size() + std::to_string(length).size()) {
    ++length;
  }
  return std::to_string(length) + text;
}

}  // namespace

std::vector<PaxRecord> DecodePaxRecords(std::string_view header) {
  std::vector<PaxRecord> records;
  for (std::string_view rest = GetRecordBytes(header);;) {
    const std::string_view text = rest.substr(0, ParseLeadingNumber(rest, 10));
    const size_t space = text.find(' ');
    const size_t separator = text.find('=', space);
    if (separator == std::string_view::npos || !text.ends_with('\n')) {
      return records;
    }
    records.push_back({std::string(text.substr(space + 1, separator - space - 1)),
                       std::string(text.substr(separator + 1, text.size() - separator - 2))});
    rest.remove_prefix(text.size());
  }
}

std::string ReplacePaxRecords(std::string_view header, const std::vector<PaxRecord>& records) {
  if (records.empty()) {
    return std::string(header);
  }
  std::string body;
  for (const PaxRecord& record : records) {
    body += EncodePaxRecord(record);
  }
  std::string block(header.substr(0, kTarBlockSize));
  if (std::exchange(block[kTarTypeOffset], 'x') == 'x') {
    header.remove_prefix(kTarBlockSize + RoundUpToTarBlock(GetRecordBytes(header).size()));
  }
  block.replace(kTarSizeOffset, kTarSizeWidth, fmt::format("{:011o} ", body.size()));
  block.replace(kTarChecksumOffset, kTarChecksumWidth, kTarChecksumWidth, ' ');
  const int checksum = std::accumulate(block.begin(), block.end(), 0, [](int sum, char byte) {
    return sum + static_cast<uint8_t>(byte);
  });
  block.replace(kTarChecksumOffset, kTarChecksumWidth, fmt::format("{:06o}{} ", checksum, '\0'));
  body.resize(RoundUpToTarBlock(body.size()), '\0');
  return block + body + std::string(header);
}

}  // namespace diskbound
