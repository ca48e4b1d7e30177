#include "node/directory/listing_pass.h"

#include "node/directory/bucket_merge.h"
#include "node/directory/hash_trie.h"

namespace diskbound {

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
  leaves.emplace_back(bucket.address.sector, bucket.stamp, bucket.deferred_intents);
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
  subtrees.emplace_back(Subtree{ancestors, interior->children}).path.push_back(address);
  return {};
}

Status ListingPass::AddBlock(const Subtree& subtree,
                             const std::shared_ptr<const ResolvedBlock>& block) {
  for (size_t index = 0; index < kSectorsPerBlock; ++index) {
    const RecordAddress address = subtree.children.GetAddress(index);
    if (const ResolvedBlock::Bucket& bucket = block->buckets.at(index); bucket.is_leaf) {
      leaves.emplace_back(address.sector, bucket.stamp, std::vector<Stamp>());
      bodies.emplace_back(address.sector, std::shared_ptr<const Bytes>(block, &bucket.body));
    } else {
      RETURN_IF_ERROR(AddInteriorBucket(address, bucket.body, subtree.path));
    }
  }
  has_resolved_entries |= block->has_resolved_entries;
  if (block->is_empty) {
    mergeable.push_back(subtree.path);
  }
  resolved_blocks.emplace(subtree.children, block);
  return {};
}

void ListingPass::CollectResolvedBucket(const RecordVersionPointer& bucket) {
  if (bucket->is_pending || bucket->body.empty() || !bucket->deferred_intents.empty()) {
    return;
  }
  const RecordAddress address = bucket->address;
  const BlockPointer pointer = {GetContainingBlock(address.sector), address.allocation_id};
  auto& versions = incomplete_blocks_[pointer];
  versions.at(GetIndexInBlock(address.sector)) = bucket;
  if (std::ranges::any_of(versions, std::logical_not())) {
    return;
  }
  auto block = std::make_shared<ResolvedBlock>();
  for (size_t index = 0; index < kSectorsPerBlock; ++index) {
    const RecordVersion& version = *versions.at(index);
    block->digest = ComputeChecksum(version.image, block->digest);
    block->is_empty &= IsEmptyLeaf(version);
    block->has_resolved_entries |= version.has_resolved_entries;
    block->buckets.at(index) = {version.stamp, version.body, version.Is<LeafBucket>()};
  }
  resolved_blocks.emplace(pointer, std::move(block));
  incomplete_blocks_.erase(pointer);
}

}  // namespace diskbound
