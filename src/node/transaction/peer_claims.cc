#include "node/transaction/peer_claims.h"

namespace diskbound {

Duration GetClaimTimeout(const Volume& volume, Duration latency) {
  return std::min<Duration>(std::chrono::milliseconds(300) + latency * 5,
                            volume.GetTiming().max_peer_priority_time);
}

bool PeerClaims::IsRefreshDue(Duration max_age) const {
  return !is_reading_ && volume_.GetRuntime().Now() - read_time_ >= max_age;
}

Task<> PeerClaims::Refresh(size_t record_count, size_t own_index) {
  std::vector<Sector> images(record_count);
  is_reading_ = true;
  const bool is_read = (co_await volume_.ReadSectors(kClaimTableSector, images)).has_value();
  is_reading_ = false;
  read_time_ = volume_.GetRuntime().Now();
  records_.resize(is_read ? record_count : 0);
  for (size_t index = 0; index < records_.size(); ++index) {
    Record& record = records_[index];
    if (record.image != images[index]) {
      const std::optional<RecordImage> image = DecodeRecord(
          images[index], volume_.GetSuperblock().volume_key, kClaimTableSector + index);
      const ClaimList list =
          (image ? DecodeBody<ClaimList>(image->body) : std::nullopt).value_or(ClaimList());
      const Duration latency = std::chrono::microseconds(list.latency_microseconds);
      record = {images[index], read_time_ + GetClaimTimeout(volume_, latency), latency,
                list.claims};
    }
    if (index == own_index || read_time_ >= record.expiry_time) {
      record.claims.clear();
    }
    for (const Claim& claim : record.claims) {
      max_ticket_ = std::max(max_ticket_, claim.ticket);
      activity_end_ = read_time_ + std::chrono::seconds(1);
      if (!claim.key.IsAdvisory()) {
        transaction_activity_end_ = activity_end_;
      }
    }
  }
}

bool PeerClaims::HasRecentClaims() const { return volume_.GetRuntime().Now() < activity_end_; }

bool PeerClaims::HasRecentTransactionClaims() const {
  return volume_.GetRuntime().Now() < transaction_activity_end_;
}

Duration PeerClaims::GetMaxClaimantLatency(ClaimKey key) const {
  Duration latency{};
  for (const Record& record : records_) {
    if (std::ranges::count(record.claims, key, &Claim::key) > 0) {
      latency = std::max(latency, record.latency);
    }
  }
  return latency;
}

std::vector<uint32_t> PeerClaims::ListClaimants(ClaimKey key) const {
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < records_.size(); ++index) {
    if (std::ranges::count(records_[index].claims, key, &Claim::key) > 0) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

size_t PeerClaims::CountPredecessors(const Claim& claim, size_t index) const {
  size_t count = 0;
  for (size_t peer_index = 0; peer_index < records_.size(); ++peer_index) {
    count += std::ranges::count_if(records_[peer_index].claims, [&](const Claim& other) {
      return other.key == claim.key &&
             std::pair(other.ticket, peer_index) < std::pair(claim.ticket, index);
    });
  }
  return count;
}

}  // namespace diskbound
