#include "node/quota/quota_gate.h"

#include "base/coverage.h"
#include "node/quota/usage_reader.h"

namespace diskbound {
namespace {

constexpr int64_t kAllowancesPerLimit = 100;
constexpr int kHeartbeatsPerRead = 10;

Usage GetGrowth(Usage change) {
  return {std::max<int64_t>(change.block_count, 0), std::max<int64_t>(change.inode_count, 0)};
}

// Whether `amount` is within each limit of `entry`, divided by `divisor`, that `growth` touches.
bool IsWithinLimits(const ProjectEntry& entry, Usage growth, Usage amount, int64_t divisor = 1) {
  const auto is_within = [&](uint64_t limit, uint64_t unit, int64_t Usage::* field) {
    return limit == 0 || growth.*field == 0 ||
           std::cmp_less_equal(amount.*field, limit / unit / divisor);
  };
  return is_within(entry.max_bytes, kBlockSize, &Usage::block_count) &&
         is_within(entry.max_files, 1, &Usage::inode_count);
}

}  // namespace

int64_t QuotaGate::GetAllowanceDivisor() const {
  const auto node_count = static_cast<int64_t>(session_.GetMembership().GetLiveCount());
  return kAllowancesPerLimit * node_count;
}

int64_t QuotaGate::GetBlockAllowance(ProjectId project) const {
  const uint64_t max_bytes = views_.at(project)->entry.max_bytes;
  return max_bytes == 0 ? INT64_MAX
                        : static_cast<int64_t>(max_bytes / kBlockSize) / GetAllowanceDivisor();
}

Task<Status> QuotaGate::ReadUsage(ProjectId project, View& view, bool includes_reports) {
  CountBranch("quota.usage_read");
  const Usage earlier_growth = view.growth;
  const Instant start_time = session_.GetVolume().GetRuntime().Now();
  const uint32_t epoch = session_.GetCoverage().GetEpoch();
  const Result<CatalogPointer> catalog = co_await session_.GetCoverage().GetCatalogReader().Read();
  if (!IsDamage(catalog)) {
    CO_RETURN_IF_ERROR(catalog);
  }
  const ProjectEntry* const entry = catalog ? (*catalog)->FindProject(project) : nullptr;
  const bool is_counted = entry != nullptr && entry->count_epoch != 0;
  std::optional<int64_t> peer_block_count = includes_reports ? std::optional(0) : std::nullopt;
  // Before the usage, which includes a file that is linked between the two reads.
  if (is_counted && includes_reports) {
    CO_ASSIGN_OR_RETURN(peer_block_count,
                        co_await SumUnchargedBlocks(session_.GetReader(), **catalog, project,
                                                    session_.GetIncarnation()));
  }
  if (is_counted) {
    CO_ASSIGN_OR_RETURN(view.used,
                        co_await ReadProjectUsage(session_.GetReader(), **catalog, *entry));
  }
  view.entry = is_counted ? *entry : ProjectEntry();
  view.growth += -earlier_growth;
  view.peer_block_count = peer_block_count;
  view.epoch = epoch;
  // The limits apply as soon as the first count has ended.
  view.read_time = is_counted ? start_time
                              : start_time - session_.GetVolume().GetTiming().heartbeat_interval *
                                                 (kHeartbeatsPerRead - 1);
  co_return Status();
}

Task<Result<QuotaGate::Admission>> QuotaGate::AdmitChange(
    ProjectId project, Usage growth, BufferedWrites writes,
    std::optional<int64_t> uncharged_block_count) {
  const Volume& volume = session_.GetVolume();
  std::shared_ptr<View>& slot = views_[project];
  const std::shared_ptr<View> view = slot =
      slot ? slot : std::make_shared<View>(volume.GetRuntime());
  growth = GetGrowth(growth);
  const int64_t earlier_block_count = view->admitted_block_count;
  bool has_committed_writes = false;
  const auto get_unread = [&](int64_t max_buffered_count = INT64_MAX) {
    return view->growth + view->pending +
           Usage{std::min(writes.count_blocks(), max_buffered_count)} + growth;
  };
  const auto is_within_limits = [&] {
    const int64_t uncharged_total =
        uncharged_block_count ? *uncharged_block_count + view->peer_block_count.value_or(0) : 0;
    // After the commit, the buffers have only what has been admitted during this call, and
    // writebacks, which can be ordered after it.
    const Usage unread = has_committed_writes
                             ? get_unread(view->admitted_block_count - earlier_block_count)
                             : get_unread();
    return IsWithinLimits(view->entry, growth, view->used + unread + Usage{uncharged_total});
  };
  const auto lacks_reports = [&] { return uncharged_block_count && !view->peer_block_count; };
  const auto is_within_allowance = [&] {
    const Duration max_age = volume.GetTiming().heartbeat_interval * kHeartbeatsPerRead;
    return !lacks_reports() && view->epoch == session_.GetCoverage().GetEpoch() &&
           volume.GetRuntime().Now() < view->read_time + max_age && is_within_limits() &&
           IsWithinLimits(view->entry, growth, get_unread(), GetAllowanceDivisor());
  };
  if (!is_within_allowance()) {
    const Instant start_time = volume.GetRuntime().Now();
    // Before the mutex, whose holder a commit may have to wait for.
    if (writes.commit && writes.count_blocks() > 0) {
      CO_ASSIGN_OR_RETURN(has_committed_writes, co_await writes.commit());
    } else if (writes.commit) {
      has_committed_writes = true;
    }
    const Semaphore::Permit permit = co_await view->mutex.Acquire();
    // The calls that have waited during a read share the next one. The changes that have committed
    // during that read may count twice.
    if (!is_within_allowance() && (lacks_reports() || view->read_time <= start_time ||
                                   (view->growth != Usage() && !is_within_limits()))) {
      CO_RETURN_IF_ERROR(co_await ReadUsage(project, *view, uncharged_block_count.has_value()));
    }
    if (!is_within_limits()) {
      CountBranch("quota.exceeded");
      co_return MakeError(EDQUOT);
    }
  }
  view->pending += growth;
  co_return Admission(view.get(), [view, growth](const void*) {
    view->pending += -growth;
    view->admitted_block_count += growth.block_count;
  });
}

bool QuotaGate::IsNearLimit(ProjectId project, int64_t block_count) const {
  const auto found = views_.find(project);
  return found != views_.end() && !IsWithinLimits(found->second->entry, {block_count},
                                                  found->second->used + Usage{block_count});
}

void QuotaGate::RecordCommit(ProjectId project, Usage change) {
  if (const auto found = views_.find(project); found != views_.end()) {
    found->second->growth += GetGrowth(change);
  }
}

}  // namespace diskbound
