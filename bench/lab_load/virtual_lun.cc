#include "bench/lab_load/virtual_lun.h"

namespace diskbound::lab_load {
namespace {

// The transport's mean share of a round trip, as measured on mounts.
constexpr Duration kTransportTime = std::chrono::microseconds(100);

std::string_view GetRecordName(const std::optional<RecordImage>& image) {
  using enum RecordType;
  static const std::map<RecordType, std::string_view> names = {{kTombstone, "tombstone"},
                                                               {kOpenList, "open list"},
                                                               {kPool, "pool"},
                                                               {kOrphanQueue, "orphan queue"},
                                                               {kRegion, "region"},
                                                               {kGroup, "group"},
                                                               {kInode, "inode"},
                                                               {kDirectoryState, "directory state"},
                                                               {kLeafBucket, "leaf"},
                                                               {kInteriorBucket, "interior"},
                                                               {kStemBucket, "interior"},
                                                               {kSlot, "slot"},
                                                               {kSlotBackup, "slot backup"},
                                                               {kJournal, "journal"},
                                                               {kJournalBackup, "journal backup"},
                                                               {kKeyList, "key list"},
                                                               {kRequestList, "request list"},
                                                               {kClaimList, "claim list"},
                                                               {kVolume, "slot table"}};
  if (!image || image->body.empty()) {
    return "data or blank";
  }
  const auto name = names.find(static_cast<RecordType>(image->body.front()));
  return name == names.end() ? "other record" : name->second;
}

}  // namespace

Task<IoStatus> VirtualLun::Execute(Command command) {
  const bool is_caw = command.kind == Command::Kind::kCompareAndWrite;
  const auto schedule = queue_.Enqueue(std::max(runtime_.Now(), stall_end_time_),
                                       command.GetSize() + command.expected.size(), is_caw);
  const Duration latency = schedule.departure - runtime_.Now() + latency_;
  statistics_.transfer_time += schedule.transfer_time;
  statistics_.latency_sum += latency;
  statistics_.caw_time += schedule.caw_time;
  if (is_caw && command.priority == Priority::kHeartbeat) {
    statistics_.heartbeat_latencies.push_back(latency);
  }
  WaitQueue timer(runtime_);
  co_await timer.WaitFor(latency + kTransportTime / 2 +
                         Duration(runtime_.GenerateRandom(kTransportTime.count())));
  const IoStatus status = ApplyCommand(command);
  CountCommand(command, status, (co_await GetCallContext()).label);
  co_return status;
}

IoStatus VirtualLun::ApplyCommand(const Command& command) {
  const uint64_t offset = GetByteOffset(command.sector);
  if (command.kind == Command::Kind::kCompareAndWrite) {
    Sector current;
    store_.ReadBytes(offset, current);
    if (!std::ranges::equal(current, command.expected)) {
      return IoStatus::kMiscompare;
    }
  }
  if (command.kind == Command::Kind::kRead) {
    store_.ReadBytes(offset, command.destination);
  } else {
    store_.WriteBytes(offset, command.source);
  }
  if (command.source.size() > kSectorSize) {
    mapped_pages_.insert(
        {offset / kThinPageSize, (offset + command.source.size() - 1) / kThinPageSize});
  }
  return IoStatus::kOk;
}

void VirtualLun::CountCommand(const Command& command, IoStatus status, std::string_view label) {
  const bool is_read = command.kind == Command::Kind::kRead;
  const bool is_caw = command.kind == Command::Kind::kCompareAndWrite;
  Sector sector;
  std::copy_n(is_read ? command.destination.data() : command.source.data(), kSectorSize,
              sector.data());
  const std::optional<RecordImage> image = DecodeRecord(sector, volume_key_, command.sector);
  const std::string_view name = GetRecordName(image);
  if (is_caw && name == "leaf" && image->previous_body) {
    std::ranges::copy(command.expected, sector.begin());
    const std::optional<RecordImage> previous = DecodeRecord(sector, volume_key_, command.sector);
    statistics_.repeated_leaf_intent_count +=
        previous && previous->stamp.incarnation == image->stamp.incarnation ? 1 : 0;
  }
  for (CommandCounts* counts : {&statistics_.total, &statistics_.counts_by_record[name],
                                &statistics_.counts_by_call[{label, name}]}) {
    counts->transfer_size += command.GetSize() + command.expected.size();
    ++(is_caw ? counts->caw_count : is_read ? counts->read_count : counts->write_count);
    counts->intent_count += is_caw && image && image->previous_body ? 1 : 0;
    counts->miscompare_count += status == IoStatus::kMiscompare ? 1 : 0;
  }
}

Task<IoStatus> VirtualLink::Execute(Command command) {
  if (!is_connected_) {
    return WaitForever();
  }
  return jitter_ + read_jitter_ > Duration::zero() ? ExecuteWithJitter(command)
                                                   : lun_.Execute(command);
}

Task<IoStatus> VirtualLink::ExecuteWithJitter(Command command) {
  const IoStatus status = co_await lun_.Execute(command);
  Duration delay(runtime_.GenerateRandom(jitter_.count() + 1));
  if (command.kind == Command::Kind::kRead) {
    delay += Duration(runtime_.GenerateRandom(read_jitter_.count() + 1));
  }
  co_await runtime_.Sleep(delay);
  co_return status;
}

}  // namespace diskbound::lab_load
