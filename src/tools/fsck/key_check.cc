#include "tools/fsck/key_check.h"

#include "format/key_records.h"

namespace diskbound {
namespace {

template <typename Body>
Task<Status> CheckRecordsOfSlots(Analysis& analysis, std::string_view name, KeyRowRun run) {
  CO_ASSIGN_OR_RETURN(const std::vector<RecordValue> values,
                      co_await analysis.reader.ReadRecords(run.sector, run.slot_count));
  for (uint32_t index = 0; index < run.slot_count; ++index) {
    // A tombstone is the first step of a node's own repair. See also kSpareRequestListRow.
    if (!values[index].Decode<Body>() && !values[index].Decode<Tombstone>() &&
        !values[index].Decode<RequestList>()) {
      const RecordAddress address = {run.sector + index};
      analysis.ReportBadRecord(fmt::format("{} of slot {}", name, run.first_slot + index), address);
      analysis.AddFix(ReplaceRecord(RepairStage::kFixedRecords, address, Body()));
    }
  }
  co_return Status();
}

}  // namespace

Task<Status> CheckKeyRecords(Analysis& analysis) {
  constexpr size_t kConcurrency = 16;
  const Superblock& superblock = analysis.superblock;
  // Format 1 has only hints in place of request lists, and `upgrade` replaces those.
  if (superblock.key_table_layout == KeyTableLayout::kNone) {
    co_return Status();
  }
  CO_RETURN_IF_ERROR(
      co_await RunConcurrently(kKeyRowCount, kConcurrency, [&](uint64_t row) -> Task<Status> {
        for (const KeyRowRun run : superblock.GetKeyRowRuns(row)) {
          CO_RETURN_IF_ERROR(co_await CheckRecordsOfSlots<KeyList>(analysis, "key list", run));
        }
        co_return Status();
      }));
  co_return co_await RunConcurrently(superblock.slot_count, kConcurrency, [&](uint64_t index) {
    const SlotIndex slot(index);
    return CheckRecordsOfSlots<RequestList>(
        analysis, "request list", {superblock.GetRequestListAddress(slot).sector, slot, 1});
  });
}

}  // namespace diskbound
