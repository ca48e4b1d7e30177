// Commits one incarnation's changes of the projects' usage together with their transactions.
#pragma once

#include <map>

#include "format/usage_records.h"
#include "node/quota/recount_requests.h"

namespace diskbound {

using UsageChanges = std::map<ProjectId, Usage>;

// A change usually goes to the journal's `usage_deltas`, which the commit writes anyway. The first
// one of a project after a join or a recount, and one that does not fit, goes to the slot's
// counter. With a damaged counter or without space for one, a recount replaces the change.
class UsageLedger {
 public:
  UsageLedger(Session& session, RecountRequests& requests)
      : session_(session), requests_(requests) {}

  // `catalog` is that of the transaction's epoch. May add a recall, and fail with kUnavailable.
  Task<Status> RecordChanges(Transaction& transaction, const Catalog& catalog,
                             UsageChanges changes);
  // Sets this slot's element of UsageRecord::uncharged_block_counts, in a transaction of its own.
  Task<Status> StoreUnchargedCount(ProjectId project, int64_t block_count);

 private:
  struct Account {
    explicit Account(Runtime& runtime) : mutex(runtime, 1) {}

    // Held by the attempt that writes the counter.
    Semaphore mutex;
    // UsageCounter::mark_epoch, once the counter names this incarnation.
    uint32_t mark_epoch = 0;
    // The deltas of running attempts, and the sum of their absolute values.
    size_t pending_count = 0;
    Usage pending_magnitude;
    Instant last_use_time{};
  };

  Account& GetAccount(ProjectId project);
  [[nodiscard]] Usage GetOwnDelta(ProjectId project) const;
  // The projects that have an element of `usage_deltas`, or may get one.
  [[nodiscard]] std::vector<ProjectId> ListJournalProjects() const;
  bool FitsInJournal(ProjectId project, Usage change);
  void AddDelta(Transaction& transaction, ProjectId project, Usage change);
  // Takes the account's mutex, and reads the record with the counter of `project`. May add a
  // recall, and fail with kUnavailable.
  Task<Result<std::pair<RecordAddress, UsageRecord>>> ReadRecord(Transaction& transaction,
                                                                 ProjectId project);
  // Moves the journal's delta and `change` into the counter, after marking it if necessary.
  Task<Status> WriteCounter(Transaction& transaction, ProjectId project, uint32_t mark_epoch,
                            Usage change);
  // Makes room in the journal for later changes of another project.
  Task<Status> EvictIdleProject(Transaction& transaction, const Catalog& catalog);
  Task<> AddDeltaCapacity();
  // Sets the element of `blocks_` for `project`, and creates that block if the catalog has none.
  Task<Status> LoadUsageBlock(ProjectId project);

  Session& session_;
  RecountRequests& requests_;
  std::map<ProjectId, Account> accounts_;
  // By key.
  std::map<uint16_t, BlockPointer> blocks_;
  // By project: until when its counter counts as unusable.
  std::map<ProjectId, Instant> retry_times_;
  size_t delta_capacity_ = 0;
  bool is_adding_capacity_ = false;
};

// Frees the usage blocks that `catalog` lists, if no project is counted.
Task<> FreeUnusedUsageBlocks(Session& session, const Catalog& catalog);

}  // namespace diskbound
