#include "node/membership/lease_renewer.h"

#include "base/coverage.h"

namespace diskbound {
namespace {

// A renewal without an answer is sent again after this many heartbeat intervals.
constexpr int kRepeatIntervalCount = 5;
// A node leaves a slot that has been damaged for this many heartbeat intervals. Peers honor the
// slot's last open files for twice as long, by when the node has reported them in its next slot.
constexpr int kMaxDamagedIntervalCount = kSuspicionHeartbeatCount / 2;

// The first answer to the copies of one compare-and-write.
struct Renewal {
  explicit Renewal(Runtime& runtime) : answered(runtime) {}

  Event answered;
  Result<bool> is_swapped;
};

Task<> SendRenewal(WriteChannel& channel, SectorNumber sector, Sector expected, Sector desired,
                   std::shared_ptr<Renewal> renewal) {
  Result<bool> is_swapped = co_await channel.Swap(sector, expected, desired, Priority::kHeartbeat);
  if (!renewal->answered.IsSet()) {
    renewal->is_swapped = std::move(is_swapped);
    renewal->answered.Set();
  }
}

}  // namespace

LeaseRenewer::LeaseRenewer(WriteChannel& channel, SlotIndex slot_index, StoredRecord<Slot> slot,
                           FailureDetector& detector, const SpacePressure& pressure,
                           Callbacks callbacks)
    : channel_(channel),
      volume_(channel.GetVolume()),
      slot_index_(slot_index),
      slot_(std::move(slot)),
      detector_(detector),
      pressure_(pressure),
      callbacks_(std::move(callbacks)),
      reporter_(channel, callbacks_.protect_open_files) {
  CHECK(slot_.value.state == SlotState::kLive);
}

Task<> LeaseRenewer::Run() {
  Runtime& runtime = volume_.GetRuntime();
  const Duration interval = volume_.GetSuperblock().GetHeartbeatInterval();
  Instant next_counted_time = runtime.Now() + interval;
  int damaged_interval_count = 0;
  while (!channel_.IsRevoked()) {
    const Instant start = runtime.Now();
    const bool is_counted = start >= next_counted_time;
    next_counted_time = is_counted ? start + interval : next_counted_time;
    const Status status = co_await SendHeartbeat();
    if (status) {
      detector_.NotifyRenewal(is_counted);
    }
    if (IsDamage(status) || detector_.GetTable()[slot_index_].is_damaged) {
      callbacks_.on_slot_damage();
      if (is_counted && ++damaged_interval_count >= kMaxDamagedIntervalCount) {
        CountBranch("membership.damaged_slot_left");
        channel_.Revoke(fmt::format("the sector of slot {} is damaged", slot_index_));
      }
    } else {
      damaged_interval_count = 0;
    }
    const Duration step = interval / SpacePressure::kHeartbeatRateFactor;
    while (co_await channel_.Sleep(std::min(step, next_counted_time - runtime.Now())) &&
           runtime.Now() < next_counted_time && !pressure_.IsSignaledByAnyNode()) {
    }
  }
  detector_.NotifyRevocation();
}

Task<Status> LeaseRenewer::SendHeartbeat() {
  Runtime& runtime = volume_.GetRuntime();
  // A report that is not ready in time goes into a later heartbeat.
  co_await reporter_.RequestReport();
  Slot next = slot_.value;
  next.needs_space = pressure_.IsSignaledLocally();
  callbacks_.describe_node(next);
  // Any new image renews the lease, but only `heartbeat_count` advances grace periods.
  const std::optional<OpenFileReport>& report = reporter_.GetReport();
  const bool has_report = report.has_value();
  next.heartbeat_count += has_report ? 1 : 0;
  if (report) {
    next.open_list_version = report->open_list_version;
    next.open_inodes = report->open_inodes;
  }
  const Instant start = runtime.Now();
  CO_RETURN_IF_ERROR(co_await RenewSlot(std::move(next)));
  if (has_report) {
    reporter_.AcknowledgeReport();
  }
  slot_.value.statistics.heartbeat_delay_microseconds =
      std::min<int64_t>((runtime.Now() - start).count() / 1000, UINT32_MAX);
  co_return Status();
}

Task<Status> LeaseRenewer::RenewSlot(Slot next) {
  const RecordAddress address = Superblock::GetSlotAddress(slot_index_);
  const Sector desired = volume_.MakePlainImage(address, EncodeBody(next));
  const auto renewal = std::make_shared<Renewal>(volume_.GetRuntime());
  // A command's timeout is nearly as long as peers wait, so one lost heartbeat would cost the node
  // its slot. The first copy stays in flight, because it may only be slow.
  channel_.GetTasks().Spawn(SendRenewal(channel_, address.sector, slot_.image, desired, renewal));
  if (!co_await renewal->answered.WaitFor(volume_.GetSuperblock().GetHeartbeatInterval() *
                                          kRepeatIntervalCount)) {
    CountBranch("membership.heartbeat_repeated");
    channel_.GetTasks().Spawn(SendRenewal(channel_, address.sector, slot_.image, desired, renewal));
    co_await renewal->answered.Wait();
  }
  CO_ASSIGN_OR_RETURN(const bool is_swapped, renewal->is_swapped);
  if (!is_swapped) {
    // The other copy may have been first, or an earlier renewal that was refused may have landed.
    CO_ASSIGN_OR_RETURN(const Sector image,
                        co_await channel_.ReadBack(address.sector, Priority::kHeartbeat));
    CO_ASSIGN_OR_RETURN(const Slot current, volume_.DecodePlainRecord<Slot>(address, image));
    if (current.state != SlotState::kLive || current.incarnation != next.incarnation) {
      CountBranch("membership.slot_lost");
      channel_.Revoke("a peer took over the slot");
      co_return MakeError(ErrorKind::kRevoked);
    }
    if (image != desired) {
      slot_.image = image;
      co_return MakeError(ErrorKind::kConflict);
    }
  }
  slot_ = {desired, std::move(next)};
  co_return Status();
}

}  // namespace diskbound
