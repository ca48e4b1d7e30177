#include "format/name_hash.h"

#include <map>

#include "format/name_stem.h"

namespace diskbound {
namespace {

uint64_t HashText(std::string_view text, uint64_t volume_key) {
  return ComputeChecksum({reinterpret_cast<const uint8_t*>(text.data()), text.size()}, volume_key);
}

}  // namespace

NameHash::NameHash(std::string_view name, uint64_t volume_key)
    : name_hash_(HashText(name, volume_key)), stem_hash_(HashText(GetStem(name), volume_key)) {}

HashInput ChooseHashInput(const std::vector<DirectoryEntry>& entries, size_t depth) {
  // A frequent stem then separates at most 1/64 of the other names from their stems.
  constexpr size_t kMinNameDepth = 2;
  // Leaves 14 levels that separate any two names. Above them are two million leaves.
  constexpr size_t kMaxStemDepth = 6;
  if (depth < kMinNameDepth) {
    return HashInput::kStem;
  }
  // A file and its temporary replacement stay together.
  const size_t max_count = std::max<size_t>(2, entries.size() / 2);
  std::map<std::string, size_t> stem_counts;
  const bool has_frequent_stem = std::ranges::any_of(entries, [&](const DirectoryEntry& entry) {
    return ++stem_counts[GetStem(entry.name)] > max_count;
  });
  return has_frequent_stem || depth > kMaxStemDepth ? HashInput::kName : HashInput::kStem;
}

}  // namespace diskbound
