// The records of a member's extended header, for what libarchive does not write or return.
#pragma once

#include <string>
#include <vector>

namespace diskbound {

struct PaxRecord {
  bool operator==(const PaxRecord&) const = default;

  std::string key;
  std::string value;
};

inline constexpr size_t kTarBlockSize = 512;
inline constexpr std::string_view kSparseNameKey = "GNU.sparse.name";

// Says that the file has the mark of lost writes. Other readers ignore a comment silently.
inline PaxRecord MakeLostWritesRecord() { return {"comment", "diskbound: lost writes"}; }

// `header` has all header blocks of one member. Returns no record if it does not start with an
// extended header, and stops at the first invalid one.
std::vector<PaxRecord> DecodePaxRecords(std::string_view header);

// Returns `header` with `records` in place of its own.
std::string ReplacePaxRecords(std::string_view header, const std::vector<PaxRecord>& records);

}  // namespace diskbound
