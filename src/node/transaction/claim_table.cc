#include "node/transaction/claim_table.h"

#include <ranges>

#include "base/coverage.h"
#include "format/reserved_records.h"

namespace diskbound {
namespace {

// How often a node that runs transactions reads the table while peers have claims.
constexpr Duration kActivePollInterval = std::chrono::milliseconds(5);

// An attempt that takes longer waits for something else, such as space, and must not delay peers.
Duration GetMaxAttemptTime(Duration latency) {
  return ClaimTable::kStarvationTime * 3 + latency * 12;
}

Duration GetHeartbeatDelay(const Slot& slot) {
  return std::chrono::microseconds(slot.statistics.heartbeat_delay_microseconds);
}

}  // namespace

Task<> ClaimTable::Run(WriteChannel& channel, SlotView slots) {
  CHECK(slots.own_index.GetValue() < slots.slot_count);
  channel_ = &channel;
  slots_ = std::move(slots);
  co_await channel.WaitUntilClosed();
  if (channel_ == &channel) {
    channel_ = nullptr;
    slots_.reset();
  }
}

uint32_t ClaimTable::GetRecordIndex() const {
  CHECK(slots_);
  const uint32_t own_index = slots_->own_index.GetValue();
  if (own_index < kClaimRecordCount) {
    return own_index;
  }
  const auto is_live = [&](uint32_t index) {
    return slots_->get_slot(SlotIndex(index)).state == SlotState::kLive;
  };
  auto rank = std::ranges::count_if(std::views::iota(kClaimRecordCount, own_index), is_live);
  for (uint32_t index = 0; index < kClaimRecordCount; ++index) {
    if (!is_live(index) && rank-- == 0) {
      return index;
    }
  }
  return own_index % kClaimRecordCount;
}

ClaimKey ClaimTable::GetCutKey() const {
  return {ClaimType::kRecord, GetEpochAddresses(volume_.GetSuperblock()).front().sector};
}

ClaimTable::OwnClaim& ClaimTable::EditClaim(ClaimKey key) {
  const auto [claim, is_new] = claims_.try_emplace(key);
  if (is_new) {
    CountBranch("claim.added");
    claim->second.ticket = last_ticket_ = std::max(last_ticket_, peers_.GetMaxTicket()) + 1;
  }
  claim->second.request_time = volume_.GetRuntime().Now();
  changed_.NotifyAll();
  if (channel_ != nullptr && !channel_->IsRevoked() &&
      std::exchange(writer_channel_, channel_) != channel_) {
    channel_->GetTasks().Spawn(RunRecordWriter(*channel_));
  }
  return claim->second;
}

ClaimTable::Handle ClaimTable::AddClaim(ClaimKey key) {
  ++EditClaim(key).handle_count;
  return {this, [key](ClaimTable* table) { table->ReleaseHandle(key); }};
}

Task<ClaimTable::Handle> ClaimTable::AddLastClaim(ClaimKey key) {
  co_await Refresh(volume_.GetLatency() * 4);
  co_return AddClaim(key);
}

void ClaimTable::ReleaseHandle(ClaimKey key) {
  OwnClaim& claim = claims_.at(key);
  CHECK(claim.handle_count > 0);
  if (--claim.handle_count == 0 && claim.expiry_time <= volume_.GetRuntime().Now()) {
    claims_.erase(key);
    changed_.NotifyAll();
  }
}

void ClaimTable::SetClaimDuration(ClaimKey key, Duration duration) {
  OwnClaim& claim = EditClaim(key);
  claim.expiry_time = volume_.GetRuntime().Now() + duration;
  if (duration == Duration::zero() && claim.handle_count == 0) {
    claims_.erase(key);
  }
}

void ClaimTable::RecordCommit(ClaimKey key, bool has_successor) {
  constexpr int kMaxSeriesRoundTrips = 24;
  constexpr int kSuccessorRoundTrips = 8;
  const auto claim = claims_.find(key);
  if (claim == claims_.end()) {
    return;
  }
  const Instant now = volume_.GetRuntime().Now();
  std::optional<Instant>& first_time = claim->second.first_commit_time;
  first_time = first_time.value_or(now);
  const bool continues =
      has_successor && now - *first_time < volume_.GetLatency() * kMaxSeriesRoundTrips;
  SetClaimDuration(key, continues ? volume_.GetLatency() * kSuccessorRoundTrips : Duration::zero());
}

std::vector<Claim> ClaimTable::CollectClaims() {
  const Instant now = volume_.GetRuntime().Now();
  std::erase_if(claims_, [now](const auto& claim) {
    return claim.second.handle_count == 0 && claim.second.expiry_time <= now;
  });
  std::vector<Claim> claims;
  claims.reserve(claims_.size());
  const Duration max_attempt_time = GetMaxAttemptTime(volume_.GetLatency());
  for (const auto& [key, claim] : claims_) {
    if (key.type != ClaimType::kRecord || key == GetCutKey() ||
        now - claim.request_time < max_attempt_time) {
      claims.push_back({key, claim.ticket});
    }
  }
  std::ranges::sort(claims, {}, [](const Claim& claim) {
    return std::pair(claim.key.IsAdvisory(), claim.ticket);
  });
  claims.resize(std::min(claims.size(), ClaimList::kCapacity));
  return claims;
}

Task<> ClaimTable::RunRecordWriter(WriteChannel& channel) {
  Runtime& runtime = volume_.GetRuntime();
  // The delay lets one command withdraw an operation's claims and add those of the next.
  while (co_await channel.Sleep(volume_.GetLatency() / 16)) {
    ClaimList list = {static_cast<uint32_t>(volume_.GetLatency() / std::chrono::microseconds(1)),
                      CollectClaims()};
    if (list.claims == record_.value.claims) {
      if (list.claims.empty()) {
        break;
      }
      const Instant renewal_time = write_time_ + GetClaimTimeout(volume_, volume_.GetLatency()) / 3;
      if (runtime.Now() < renewal_time) {
        co_await changed_.WaitFor(renewal_time - runtime.Now());
        continue;
      }
    }
    write_time_ = runtime.Now();
    const RecordAddress address = {kClaimTableSector + GetRecordIndex()};
    // The next incarnation's RunRecordWriter may change `record_` during the command.
    StoredRecord<ClaimList> record = record_;
    const Result<bool> is_swapped = co_await channel.Replace(
        address, record, std::move(list), Priority::kMetadata, LateSwap::kTolerated);
    if (!is_swapped || (!*is_swapped && !co_await volume_.Read(address.sector, record.image))) {
      // Peers let the claims in a damaged sector expire.
      record.value = {};
      co_await channel.Sleep(volume_.GetSuperblock().GetHeartbeatInterval());
    }
    record_ = std::move(record);
  }
  if (writer_channel_ == &channel) {
    writer_channel_ = nullptr;
  }
}

Task<> ClaimTable::WaitUntilVisible() {
  Runtime& runtime = volume_.GetRuntime();
  // RunRecordWriter has one command in flight at a time.
  const Instant send_time = std::max(runtime.Now(), write_time_ + volume_.GetLatency());
  co_await runtime.Sleep(send_time - runtime.Now() + volume_.GetLatency() / 8 +
                         kActivePollInterval);
}

Task<> ClaimTable::Refresh(Duration max_age) {
  if (!slots_ || !peers_.IsRefreshDue(max_age)) {
    co_return;
  }
  size_t slot_count = slots_->slot_count;
  while (slot_count > 1 && slots_->get_slot(SlotIndex(slot_count - 1)).state != SlotState::kLive) {
    --slot_count;
  }
  co_await peers_.Refresh(std::min<size_t>(slot_count, kClaimRecordCount), GetRecordIndex());
}

void ClaimTable::RecordAttempt() {
  constexpr uint64_t kAttemptsPerPoll = 32;
  // Many nodes that each make few attempts can starve a peer together.
  constexpr Duration kMaxPollInterval = std::chrono::seconds(1);
  Duration max_age = ++attempt_count_ >= kAttemptsPerPoll ? kStarvationTime * 2 : kMaxPollInterval;
  if (peers_.HasRecentTransactionClaims()) {
    max_age = std::max(kActivePollInterval, volume_.GetLatency() * 4);
  }
  if (peers_.IsRefreshDue(max_age)) {
    attempt_count_ = 0;
    volume_.GetTasks().Spawn(Refresh(max_age));
  }
}

bool ClaimTable::HasPeerClaim(ClaimKey key) const { return CountPredecessors(key, {}) > 0; }

size_t ClaimTable::CountPredecessors(ClaimKey key, std::span<const ClaimKey> related_keys) const {
  if (!slots_ || !peers_.HasRecentClaims()) {
    return 0;
  }
  uint64_t ticket = UINT64_MAX;
  for (const ClaimKey& related_key : related_keys) {
    if (const auto claim = claims_.find(related_key); claim != claims_.end()) {
      ticket = std::min(ticket, claim->second.ticket);
    }
  }
  return peers_.CountPredecessors({key, ticket}, GetRecordIndex());
}

Duration ClaimTable::GetMaxYieldTime(ClaimKey key) const {
  constexpr Duration kMinYieldTime = std::chrono::milliseconds(1500);
  return std::min(std::max(kMinYieldTime, GetMaxAttemptTime(peers_.GetMaxClaimantLatency(key))),
                  volume_.GetTiming().max_peer_priority_time);
}

Task<> ClaimTable::WaitForPredecessors(ClaimKey key, std::span<const ClaimKey> related_keys) {
  CountBranch("claim.waited");
  Runtime& runtime = volume_.GetRuntime();
  for (const Instant deadline = runtime.Now() + kStarvationTime; runtime.Now() < deadline;) {
    const auto predecessor_count = static_cast<int>(CountPredecessors(key, related_keys));
    if (predecessor_count == 0) {
      break;
    }
    // Each predecessor takes at least four round trips.
    const Duration delay =
        std::min<Duration>(volume_.GetLatency() * (predecessor_count * 4 - 2), kStarvationTime);
    co_await runtime.Sleep(delay);
    co_await Refresh(delay / 2);
  }
}

Task<bool> ClaimTable::WaitUntilUnclaimed(WriteChannel& channel, ClaimKey key,
                                          SectorNumber waiter_id) {
  constexpr Duration kPollInterval = std::chrono::milliseconds(300);
  if (!waiter_ids_.insert(waiter_id).second) {
    co_return false;
  }
  while ((HasOwnClaim(key) || HasPeerClaim(key)) && co_await channel.Sleep(kPollInterval)) {
    co_await Refresh(kPollInterval);
  }
  waiter_ids_.erase(waiter_id);
  co_return !channel.IsRevoked();
}

Duration ClaimTable::GetPeerLatency(Incarnation incarnation) const {
  for (size_t index = 0; slots_ && index < slots_->slot_count; ++index) {
    const Slot& slot = slots_->get_slot(SlotIndex(index));
    if (slot.incarnation == incarnation &&
        slots_->get_missed_heartbeat_count(SlotIndex(index)) <= kLateHeartbeatCount) {
      return GetHeartbeatDelay(slot);
    }
  }
  return {};
}

bool ClaimTable::IsSlowNode() const {
  constexpr int kMinLatencyRatio = 8;
  if (!slots_) {
    return false;
  }
  // GetLatency includes queueing in this node, and the heartbeat delay is a single sample.
  const Duration latency =
      std::min(volume_.GetLatency(), GetHeartbeatDelay(slots_->get_slot(slots_->own_index)));
  size_t live_count = 0;
  size_t faster_count = 0;
  for (size_t index = 0; index < slots_->slot_count; ++index) {
    if (const Slot& slot = slots_->get_slot(SlotIndex(index)); slot.state == SlotState::kLive) {
      ++live_count;
      faster_count += GetHeartbeatDelay(slot) * kMinLatencyRatio < latency ? 1 : 0;
    }
  }
  return latency > kActivePollInterval * 2 && faster_count > 0 && faster_count * 2 >= live_count;
}

}  // namespace diskbound
