#include "tools/admin/tool_table.h"

#include "tools/admin/text.h"

namespace diskbound {
namespace {

constexpr uint64_t kToolTableChecksumKey = 0x736c6f6f74;  // "tools"

ToolTable DecodeToolTable(const Sector& bytes) {
  const std::optional<RecordImage> image =
      DecodeRecord(bytes, kToolTableChecksumKey, kToolTableSector);
  const std::optional<ToolTable> table = image ? DecodeBody<ToolTable>(image->body) : std::nullopt;
  const auto is_known = [](const ToolEntry& entry) { return entry.kind <= ToolKind::kEviction; };
  return table && std::ranges::all_of(table->entries, is_known) ? *table : ToolTable();
}

std::string_view GetToolName(ToolKind kind) {
  constexpr std::array kNames = {"mkfs",          "fsck --repair", "upgrade",
                                 "fsck --repair", "grow",          "evict or release-quarantine"};
  return kNames[static_cast<size_t>(kind)];
}

}  // namespace

std::string ToolEntry::ToString() const {
  if (identity.host_name.empty()) {
    return fmt::format("{} on an unknown host", GetToolName(kind));
  }
  return fmt::format("{} (process {} on host {})", GetToolName(kind), identity.process.process_id,
                     QuoteText(identity.host_name));
}

void ToolTable::AddEntry(const ToolEntry& entry) {
  if (std::ranges::count(entries, entry.id, &ToolEntry::id) > 0) {
    return;
  }
  entries.push_back(entry);
  for (size_t index = 0; EncodeBody(*this).size() > kRecordCapacity;) {
    CHECK(index + 1 < entries.size());
    // The id is new, so that whoever has fenced one of the tools does not remove the others.
    const ToolEntry anonymous = {.id = entry.id + 1 + static_cast<uint64_t>(entries[index].kind),
                                 .kind = entries[index].kind};
    const auto first = std::ranges::find(entries, anonymous.kind, &ToolEntry::kind);
    *first = anonymous;
    if (first == entries.begin() + index) {
      ++index;
    } else {
      entries.erase(entries.begin() + index);
    }
  }
}

Task<Result<ToolTable>> ReadToolTable(const AdminVolume& volume) {
  co_return (co_await volume.ReadSector(kToolTableSector)).map(DecodeToolTable);
}

Task<Result<ToolTable>> UpdateToolTable(const AdminVolume& volume,
                                        std::function<void(ToolTable&)> change) {
  for (int attempt = 0; attempt < AdminVolume::kMaxConflictCount; ++attempt) {
    CO_ASSIGN_OR_RETURN(const Sector current, co_await volume.ReadSector(kToolTableSector));
    ToolTable table = DecodeToolTable(current);
    change(table);
    const Sector image = EncodePlainRecord({kToolTableSector}, EncodeBody(table),
                                           kToolTableChecksumKey, volume.runtime.GenerateRandom());
    CO_ASSIGN_OR_RETURN(const bool is_written,
                        co_await volume.CompareAndWrite(kToolTableSector, current, image));
    if (is_written) {
      co_return table;
    }
  }
  co_return MakeError(EBUSY, "the tool table changed during {} attempts to update it",
                      AdminVolume::kMaxConflictCount);
}

}  // namespace diskbound
