#include "node/removal/trie_scan.h"

#include "base/concurrency.h"
#include "format/tree_removal.h"

namespace diskbound {

Task<Status> TrieScan::ResolveIntent(Bucket& bucket) {
  if (runner_ != nullptr && bucket.version->is_pending) {
    CO_ASSIGN_OR_RETURN(bucket.version, co_await runner_->ResolvePendingIntent(bucket.version));
  }
  co_return Status();
}

Task<Result<std::vector<TrieScan::Bucket>>> TrieScan::ReadChildren(const Bucket& parent,
                                                                   InteriorBucket interior) {
  CO_ASSIGN_OR_RETURN(const std::vector<RecordVersionPointer> versions,
                      co_await reader_.ReadRange(interior.children.GetAddress(), kSectorsPerBlock));
  std::vector<Bucket> children;
  for (uint8_t index = 0; index < kSectorsPerBlock; ++index) {
    Bucket child = {versions[index], parent.path};
    child.path.push_back(index);
    if (!IsBeforeCursor(child.path, start_)) {
      CO_RETURN_IF_ERROR(co_await ResolveIntent(child));
      children.push_back(std::move(child));
    }
  }
  children.back().ending_blocks = parent.ending_blocks;
  children.back().ending_blocks.push_back(interior.children.block);
  co_return children;
}

Task<Status> TrieScan::ExpandBuckets() {
  constexpr size_t kMaxReadCount = 16;
  constexpr size_t kMaxBucketCount = 128;
  std::vector<std::vector<Bucket>> groups;
  std::vector<std::pair<size_t, InteriorBucket>> interiors;
  for (const Bucket& bucket : buckets_) {
    if (interiors.size() == kMaxReadCount || groups.size() == kMaxBucketCount) {
      break;
    }
    if (const auto interior = DecodeBody<InteriorBucket>(bucket.version->body);
        interior && bucket.path.size() < kMaxTrieDepth) {
      interiors.emplace_back(groups.size(), *interior);
    }
    groups.push_back({bucket});
  }
  if (interiors.empty() || interiors.front().first != 0) {
    co_return MakeDamageError(ErrorKind::kCorruption, buckets_.front().version->address.sector,
                              "invalid directory bucket");
  }
  CO_RETURN_IF_ERROR(
      co_await ForEachConcurrently(interiors, kMaxReadCount, [&](const auto& pair) -> Task<Status> {
        CO_ASSIGN_OR_RETURN(groups[pair.first],
                            co_await ReadChildren(buckets_[pair.first], pair.second));
        co_return Status();
      }));
  buckets_.erase(buckets_.begin(), buckets_.begin() + std::ssize(groups));
  for (; !groups.empty(); groups.pop_back()) {
    buckets_.insert(buckets_.begin(), groups.back().begin(), groups.back().end());
  }
  co_return Status();
}

Task<Result<RecordVersionPointer>> TrieScan::PeekLeaf() {
  if (!std::exchange(has_read_root_, true)) {
    CO_ASSIGN_OR_RETURN(RecordVersionPointer root,
                        co_await reader_.Read(directory_.GetAddress(kRootBucketIndex)));
    buckets_.push_back({std::move(root)});
    CO_RETURN_IF_ERROR(co_await ResolveIntent(buckets_.front()));
  }
  while (!buckets_.empty() && !DecodeBody<LeafBucket>(buckets_.front().version->body)) {
    CO_RETURN_IF_ERROR(co_await ExpandBuckets());
  }
  co_return buckets_.empty() ? nullptr : buckets_.front().version;
}

Task<Result<RecordVersionPointer>> TrieScan::PeekIntactLeaf() {
  for (;; buckets_.pop_front()) {
    const Result<RecordVersionPointer> leaf = co_await PeekLeaf();
    if (!IsDamage(leaf) || buckets_.empty()) {
      co_return leaf;
    }
  }
}

void TrieScan::PopLeaf() {
  std::ranges::copy(buckets_.front().ending_blocks, std::back_inserter(passed_blocks_));
  buckets_.pop_front();
}

std::optional<std::vector<uint8_t>> TrieScan::GetCursor() const {
  if (buckets_.empty()) {
    return std::nullopt;
  }
  return std::max(buckets_.front().path, start_);
}

}  // namespace diskbound
