// The transaction that returns the blocks of orphans to the bitmap.
#pragma once

#include "format/inode_records.h"
#include "node/reclamation/orphan_queue.h"
#include "node/space/allocator.h"
#include "node/versions/coverage.h"

namespace diskbound {

// What must remain of an orphan, in increasing order.
enum class Retention : uint8_t {
  kNone,
  // Its blocks are freed, but a late transaction on its inode must miscompare.
  kTombstone,
  // With these two, it stays in its queue.
  kInodeBlock,
  kAll,
};

// Called after the transaction has read the inode.
using OrphanFilter = std::function<Task<Result<Retention>>(InodeId, const Inode&)>;

std::vector<BlockNumber> ListAttachmentBlocks(const Inode& inode);

struct ReleaseResult {
  // How many orphans at the front are now gone from the queue or in `retained_inodes`. If none, the
  // first has been freed in part.
  size_t finished_count = 0;
  std::set<InodeBlock> retained_inodes;
};

// In how many groups one transaction frees orphans. A batch shares the compare-and-writes on the
// queue and the journal, but one conflict undoes all its intents.
class ReleaseBatchPolicy {
 public:
  [[nodiscard]] size_t GetGroupCount() const { return static_cast<size_t>(group_count_); }
  void RecordTransaction(bool has_conflicted) {
    group_count_ = std::clamp<double>(has_conflicted ? group_count_ / 2 : group_count_ + 0.5,
                                      kMinGroupCount, OrphanQueue::kCapacity);
  }

 private:
  static constexpr double kMinGroupCount = 4;

  double group_count_ = 4 * kMinGroupCount;
};

// Runs one transaction of bounded size on `orphans`, which are in one queue record. Those that a
// snapshot needs move to its retention list instead of being freed. It allocates nothing, and is
// safe when other nodes work on the same orphans. If the slot is not this node's, `last_owner` is
// its incarnation when `orphans` were read. After a change of owner the call frees nothing and
// counts the orphans as gone. `must_retain` may be empty. With `is_paced` the transaction is
// smaller and slower, so that it delays other commands less.
Task<Result<ReleaseResult>> ReleaseOrphans(TransactionRunner& runner, Allocator& allocator,
                                           Coverage& coverage,
                                           std::span<const QueuedOrphan> orphans,
                                           std::optional<Incarnation> last_owner,
                                           OrphanFilter must_retain,
                                           ReleaseBatchPolicy& batch_policy, bool is_paced = false);

}  // namespace diskbound
