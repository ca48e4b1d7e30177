#include "node/directory/listing_pass.h"

#include <xxhash.h>

#include "node/directory/bucket_merge.h"
#include "node/directory/hash_trie.h"

namespace diskbound {

void LeafSummary::AddLeaf(const RecordVersion& leaf) {
  XXH128_hash_t hash = {leaf.address.sector.GetValue(), 0};
  const auto add_stamp = [&hash](Stamp stamp) {
    const std::array<uint64_t, 4> words = {hash.low64, hash.high64, stamp.incarnation.GetValue(),
                                           stamp.sequence};
    hash = XXH3_128bits(words.data(), sizeof(words));
  };
  add_stamp(leaf.stamp);
  std::ranges::for_each(leaf.deferred_intents, add_stamp);
  digest += absl::MakeUint128(hash.high64, hash.low64);
  ++count;
}

bool ResolvedBlock::HasImages(std::span<const Sector> images) const {
  uint64_t images_digest = 0;
  for (const Sector& image : images) {
    images_digest = ComputeChecksum(image, images_digest);
  }
  return images_digest == digest;
}

Status ListingPass::AddBucket(const RecordVersion& bucket,
                              const std::vector<RecordAddress>& ancestors) {
  if (!bucket.Is<LeafBucket>()) {
    return AddInteriorBucket(bucket.address, bucket.body, ancestors);
  }
  leaves.AddLeaf(bucket);
  return {};
}

Status ListingPass::AddInteriorBucket(RecordAddress address, const Bytes& body,
                                      const std::vector<RecordAddress>& ancestors) {
  const std::optional<InteriorBucket> interior = DecodeBody<InteriorBucket>(body);
  if (!interior) {
    missing.push_back(address);
    return {};
  }
  // An allocation of a block has only ever one parent.
  if (ancestors.size() == kMaxTrieDepth || !child_blocks_.insert(interior->children).second) {
    return ReportDamage(address.sector, "the directory trie is too deep or has a block twice");
  }
  std::vector<RecordAddress> path(ancestors.size() + 1, address);
  std::ranges::copy(ancestors, path.begin());
  subtrees.push_back({std::move(path), interior->children});
  return {};
}

Status ListingPass::AddBlock(const Subtree& subtree,
                             const std::shared_ptr<const ResolvedBlock>& block) {
  for (size_t index = 0; index < kSectorsPerBlock; ++index) {
    if (!block->is_leaf.at(index)) {
      RETURN_IF_ERROR(AddInteriorBucket(subtree.children.GetAddress(index), block->GetBody(index),
                                        subtree.path));
    }
  }
  leaves.count += block->leaves.count;
  leaves.digest += block->leaves.digest;
  has_resolved_entries |= block->has_resolved_entries;
  if (block->is_empty) {
    mergeable.push_back(subtree.path);
  }
  resolved_blocks.emplace(subtree.children, block);
  return {};
}

void ListingPass::CollectBucket(const RecordVersionPointer& bucket) {
  const RecordAddress address = bucket->address;
  const BlockPointer pointer = {GetContainingBlock(address.sector), address.allocation_id};
  auto& versions = incomplete_blocks_[pointer];
  versions.at(GetIndexInBlock(address.sector)) = bucket;
  size_t size = 0;
  for (const RecordVersionPointer& version : versions) {
    if (!version || version->is_pending || version->body.empty() ||
        !version->deferred_intents.empty()) {
      return;
    }
    size += version->body.size();
  }
  auto block = std::make_shared<ResolvedBlock>();
  block->bodies.reserve(size);
  for (size_t index = 0; index < kSectorsPerBlock; ++index) {
    const RecordVersion& version = *versions.at(index);
    block->digest = ComputeChecksum(version.image, block->digest);
    block->is_empty &= IsEmptyLeaf(version);
    block->has_resolved_entries |= version.has_resolved_entries;
    block->bodies.insert(block->bodies.end(), version.body.begin(), version.body.end());
    block->offsets.at(index + 1) = block->bodies.size();
    if (version.Is<LeafBucket>()) {
      block->is_leaf.at(index) = true;
      block->leaves.AddLeaf(version);
    }
  }
  resolved_blocks.emplace(pointer, std::move(block));
  incomplete_blocks_.erase(pointer);
}

Task<Result<std::vector<DirectoryEntry>>> ListingPass::DecodeEntries(Runtime& runtime) const {
  // About 10 ms of processor time.
  constexpr size_t kBlocksPerSlice = 4096;
  std::vector<BlockPointer> blocks;
  blocks.reserve(resolved_blocks.size() + incomplete_blocks_.size());
  size_t size = 0;
  for (const auto& [pointer, block] : resolved_blocks) {
    blocks.push_back(pointer);
    size += block->bodies.size();
  }
  for (const auto& [pointer, versions] : incomplete_blocks_) {
    blocks.push_back(pointer);
    for (const RecordVersionPointer& version : versions) {
      size += version ? version->body.size() : 0;
    }
  }
  std::ranges::sort(blocks, {}, &BlockPointer::block);
  std::vector<DirectoryEntry> entries;
  // A reallocation would double the memory, and unused capacity takes none.
  constexpr size_t kMinEntrySize = 17;
  entries.reserve(size / kMinEntrySize);
  for (size_t position = 0; position < blocks.size(); ++position) {
    const auto resolved = resolved_blocks.find(blocks[position]);
    for (size_t index = 0; index < kSectorsPerBlock; ++index) {
      Bytes body;
      if (resolved != resolved_blocks.end()) {
        body = resolved->second->is_leaf.at(index) ? resolved->second->GetBody(index) : body;
      } else if (const RecordVersionPointer& version =
                     incomplete_blocks_.at(blocks[position]).at(index);
                 version && version->Is<LeafBucket>()) {
        body = version->body;
      }
      std::optional<LeafBucket> leaf = body.empty() ? LeafBucket() : DecodeBody<LeafBucket>(body);
      if (!leaf) {
        co_return ReportDamage(blocks[position].GetAddress(index).sector,
                               "invalid directory bucket");
      }
      for (DirectoryEntry& entry : leaf->entries) {
        entries.emplace_back(std::move(entry)).intent = {};
      }
    }
    if ((position + 1) % kBlocksPerSlice == 0) {
      co_await runtime.Sleep(std::chrono::microseconds(100));
    }
  }
  co_return entries;
}

}  // namespace diskbound
