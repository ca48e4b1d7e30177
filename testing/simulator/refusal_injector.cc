#include "testing/simulator/refusal_injector.h"

#include "testing/simulator/trace.h"

namespace diskbound {

void RefusalInjector::AddMediumError(Duration duration) {
  const VolumeView view(cluster_.GetLun().GetStore(), cluster_.GetSuperblock());
  std::map<uint8_t, std::vector<SectorNumber>> sectors_by_type;
  for (const SectorNumber sector : recent_sectors_) {
    if (sector != SectorNumber(0)) {
      const std::optional<RecordImage> image = view.ReadImage(sector);
      sectors_by_type[image ? image->body.front() : 0].push_back(sector);
    }
  }
  if (sectors_by_type.empty()) {
    return;
  }
  const bool fails_reads = random_.GenerateBool(0.7);
  const MediumError error = {
      .sector = random_.ChooseElement(random_.ChooseElement(sectors_by_type).second),
      .fails_reads = fails_reads,
      .fails_writes = !fails_reads || random_.GenerateBool(0.6),
      .remaining_count = random_.ChooseValue<uint64_t>({1, 3, UINT64_MAX, UINT64_MAX}),
      .end = cluster_.GetWorld().Now() + duration};
  medium_errors_.push_back(error);
  Trace(cluster_.GetWorld(), [&] {
    return fmt::format("sector {} fails: reads {}, writes {}, at most {} times", error.sector,
                       error.fails_reads, error.fails_writes, error.remaining_count);
  });
}

void RefusalInjector::FillThinPool(Duration duration) {
  full_pool_end_ = cluster_.GetWorld().Now() + duration;
  // After a snapshot on the array, even an overwrite of the node records needs space.
  first_unmapped_sector_ = random_.GenerateBool(0.2)
                               ? SectorNumber(0)
                               : GetFirstSector(cluster_.GetSuperblock().GetFirstBlock(0));
  unmapped_block_stride_ = random_.ChooseValue({1, 1, 3, 7});
}

bool RefusalInjector::NeedsPoolSpace(const LunCommand& command) const {
  return command.kind != Command::Kind::kRead && command.sector >= first_unmapped_sector_ &&
         GetContainingBlock(command.sector).GetValue() % unmapped_block_stride_ == 0;
}

void RefusalInjector::InterceptCommand(const LunCommand& command, CommandPlan& plan) {
  const Instant now = cluster_.GetWorld().Now();
  const uint64_t sector_count = command.data.size() / kSectorSize;
  recent_sectors_.at(command.id % recent_sectors_.size()) =
      command.sector + random_.GenerateBelow(sector_count);
  if (now < full_pool_end_ && NeedsPoolSpace(command)) {
    plan.is_refused = true;
    plan.refusal_status = IoStatus::kNoSpace;
    return;
  }
  for (MediumError& error : medium_errors_) {
    // A compare-and-write both reads and writes.
    const bool fails_kind = (error.fails_reads && command.kind != Command::Kind::kWrite) ||
                            (error.fails_writes && command.kind != Command::Kind::kRead);
    if (fails_kind && now < error.end && error.remaining_count > 0 &&
        error.sector - command.sector < sector_count) {
      --error.remaining_count;
      plan.is_refused = true;
      plan.refused_sector_offset = error.sector - command.sector;
    }
  }
}

}  // namespace diskbound
