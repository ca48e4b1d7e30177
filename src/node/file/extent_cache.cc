#include "node/file/extent_cache.h"

namespace diskbound {

std::shared_ptr<ExtentLoad> ExtentCache::Find(const Extent& extent) {
  const auto position = positions_.find(GetKey(extent));
  if (position == positions_.end()) {
    return nullptr;
  }
  entries_.splice(entries_.end(), entries_, position->second);
  return position->second->load;
}

void ExtentCache::Insert(const Extent& extent, std::shared_ptr<ExtentLoad> load) {
  Erase(extent);
  positions_[GetKey(extent)] = entries_.insert(entries_.end(), {extent, std::move(load)});
  size_ += extent.block_count * kBlockSize;
  while (size_ > capacity_) {
    Erase(entries_.front().extent);
  }
}

void ExtentCache::RecordConsumption(const Extent& extent) {
  if (!WasConsumed(extent)) {
    consumed_.Insert(GetKey(extent), true);
    Erase(extent);
  }
}

void ExtentCache::Erase(Extent extent) {
  if (const auto position = positions_.extract(GetKey(extent))) {
    entries_.erase(position.mapped());
    size_ -= extent.block_count * kBlockSize;
  }
}

}  // namespace diskbound
