#include "format/name_stem.h"

#include <absl/container/inlined_vector.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>

namespace diskbound {
namespace {

// The parts of a name between its dots.
using NameParts = absl::InlinedVector<absl::string_view, 8>;

// The intent of a rename within one leaf has room for two such names.
constexpr size_t kMaxTemporaryNameSize = 128;
// The "XXXXXX" of mkstemp.
constexpr size_t kRandomPartSize = 6;

bool IsTemporaryMarker(absl::string_view part) {
  static constexpr absl::string_view kMarkers[] = {
      "temp",     "part",       "partial",    "filepart",   "new",      "lock",
      "download", "crdownload", "incomplete", "inprogress", "_copying_"};
  return absl::StartsWithIgnoreCase(part, "tmp") ||
         std::ranges::any_of(kMarkers, [&](absl::string_view marker) {
           return absl::EqualsIgnoreCase(part, marker);
         });
}

// Distinguishes "png", "JP2" and "geojson" from process ids and random strings.
bool IsExtension(absl::string_view part) {
  constexpr size_t kMaxExtensionSize = 7;
  return part.size() < kRandomPartSize
             ? std::ranges::any_of(part, absl::ascii_isalpha)
             : part.size() <= kMaxExtensionSize && std::ranges::all_of(part, absl::ascii_islower);
}

// Removes the first marker up to the next extension, or else everything after the last extension.
// The first part is neither. Returns whether `parts` has changed.
bool RemoveTemporaryParts(NameParts& parts) {
  const auto marker = std::find_if(parts.begin() + 1, parts.end(), IsTemporaryMarker);
  if (marker != parts.end()) {
    parts.erase(marker, std::find_if(marker + 1, parts.end(), IsExtension));
    return true;
  }
  const auto extension = std::find_if(parts.rbegin(), parts.rend() - 1, IsExtension);
  if (extension == parts.rbegin() || extension == parts.rend() - 1) {
    return false;
  }
  parts.erase(extension.base(), parts.end());
  return true;
}

}  // namespace

std::string GetStem(std::string_view name) {
  const bool is_hidden = name.starts_with('.');
  NameParts parts =
      absl::StrSplit(absl::string_view(name.data(), name.size()).substr(is_hidden ? 1 : 0), '.');
  if (name.size() > kMaxTemporaryNameSize || parts.size() < 2 || parts.front().empty()) {
    return std::string(name);
  }
  bool is_temporary = is_hidden && parts.back().size() == kRandomPartSize;
  if (is_temporary) {
    parts.pop_back();
  }
  while (RemoveTemporaryParts(parts)) {
    is_temporary = true;
  }
  return is_temporary ? absl::StrJoin(parts, ".") : std::string(name);
}

}  // namespace diskbound
