#include "node/operations/create_admission.h"

#include <absl/strings/str_join.h>

#include "base/coverage.h"
#include "base/peer_wait.h"
#include "node/api/filesystem.h"
#include "node/operations/node.h"

namespace diskbound {
namespace {

// One create holds the directory's lock while the next one walks its path.
constexpr size_t kMaxDirectoryPermitCount = 2;
// Files that stay open can keep the journal full, and must not stop the creates.
constexpr size_t kMinPermitCount = 4;
// Of the inode, of the entry and of the second body.
constexpr size_t kIntentsPerFile = 3;
// A create takes about 10 on a saturated LUN, and may wait for its directory's renames before.
constexpr int kPermitLifetimeRoundTrips = 64;
constexpr int kPollIntervalRoundTrips = 4;
// The lookups of a rename that has waited for the previous one.
constexpr int kMaxSerialGapRoundTrips = 4;

}  // namespace

CreateAdmission::Permit::Permit(CreateAdmission& admission, DirectoryMap::iterator counts)
    : owner(admission), directory(counts), admitted(admission.volume_.GetRuntime()) {
  ++directory->second.total;
}

CreateAdmission::Permit::~Permit() {
  if (is_linked()) {
    owner.RemovePermit(*this);
    owner.AdmitWaiters();
  }
}

Task<std::shared_ptr<const void>> CreateAdmission::AcquirePermit(
    const PathHint& hint, std::function<bool()> has_call_ended) {
  if (hint.names.empty()) {
    co_return nullptr;
  }
  std::string path = absl::StrJoin(hint.names.begin(), hint.names.end() - 1, "/");
  const auto permit = std::make_shared<Permit>(
      *this, directories_.try_emplace({hint.directory, std::move(path)}).first);
  permit->has_call_ended = std::move(has_call_ended);
  waiting_.push_back(*permit);
  AdmitWaiters();
  if (permit->admitted.IsSet()) {
    co_return permit;
  }
  CountBranch("create.admission_delayed");
  if (!std::exchange(is_expiring_, true)) {
    volume_.GetTasks().Spawn(ExpirePermits());
  }
  const CallWaiter* const waiter = (co_await GetCallContext()).waiter;
  const Duration outage_time = volume_.GetOutageTime();
  const Instant deadline = volume_.GetRuntime().Now() + volume_.GetTiming().max_admission_wait_time;
  while (!co_await permit->admitted.WaitFor(volume_.GetSuperblock().GetHeartbeatInterval())) {
    // During an outage, this wait would add to the call's I/O timeout.
    if (volume_.GetOutageTime() > outage_time || volume_.GetRuntime().Now() >= deadline ||
        (waiter != nullptr && waiter->is_abandoned && waiter->is_abandoned())) {
      co_return nullptr;
    }
  }
  co_return permit;
}

void CreateAdmission::BeginSerialRename() {
  serial_series_end_ =
      volume_.GetRuntime().Now() + volume_.GetLatency() * kPermitLifetimeRoundTrips;
}

void CreateAdmission::EndSerialRename() {
  serial_series_end_ = volume_.GetRuntime().Now() + volume_.GetLatency() * kMaxSerialGapRoundTrips;
  AdmitWaiters();
}

bool CreateAdmission::HasCapacity() const {
  Session* const session = sessions_.GetSession();
  if (session == nullptr) {
    return true;
  }
  // Files without deferred intents slow nobody down while the LUN has compare-and-writes to spare.
  const size_t min_count =
      volume_.GetCawQueueingDelay() == Duration() ? Node::kMaxPublicationCount : kMinPermitCount;
  if (admitted_count_ < min_count && volume_.GetRuntime().Now() >= serial_series_end_) {
    return true;
  }
  return (admitted_count_ + 1) * kIntentsPerFile <=
         session->GetRunner().GetJournal().GetDeferredCapacity();
}

void CreateAdmission::AdmitWaiters() {
  for (auto next = waiting_.begin(); next != waiting_.end() && HasCapacity();) {
    next = std::find_if(next, waiting_.end(), [](const Permit& permit) {
      return permit.directory->second.admitted < kMaxDirectoryPermitCount;
    });
    if (next == waiting_.end()) {
      return;
    }
    Permit& permit = *next++;
    permit.unlink();
    admitted_.push_back(permit);
    ++admitted_count_;
    ++permit.directory->second.admitted;
    permit.admission_time = volume_.GetRuntime().Now();
    permit.admitted.Set();
  }
}

void CreateAdmission::RemovePermit(Permit& permit) {
  permit.unlink();
  PermitCounts& counts = permit.directory->second;
  if (permit.admitted.IsSet()) {
    --admitted_count_;
    --counts.admitted;
  }
  if (--counts.total == 0) {
    directories_.erase(permit.directory);
  }
}

Task<> CreateAdmission::ExpirePermits() {
  Runtime& runtime = volume_.GetRuntime();
  while (!waiting_.empty()) {
    const Instant expiry_time = runtime.Now() - volume_.GetLatency() * kPermitLifetimeRoundTrips;
    for (auto next = admitted_.begin(); next != admitted_.end();) {
      Permit& permit = *next++;
      if (permit.admission_time <= expiry_time ||
          (permit.has_call_ended && permit.has_call_ended())) {
        CountBranch("create.permit_expired");
        RemovePermit(permit);
      }
    }
    AdmitWaiters();
    co_await runtime.Sleep(volume_.GetLatency() * kPollIntervalRoundTrips);
  }
  is_expiring_ = false;
}

Task<CreatePermit> Filesystem::AdmitCreate(const PathHint& hint,
                                           std::function<bool()> has_call_ended) {
  return node_->create_admission.AcquirePermit(hint, std::move(has_call_ended));
}

}  // namespace diskbound
