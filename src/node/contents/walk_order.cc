#include "node/contents/walk_order.h"

#include <numeric>

namespace diskbound {

WalkOrder::WalkOrder(std::shared_ptr<const Listing> listing) : listing_(std::move(listing)) {
  for (Order& order : orders_) {
    order.indexes.resize(listing_->entries.size());
    std::iota(order.indexes.begin(), order.indexes.end(), 0);
  }
  std::ranges::sort(orders_[kByName].indexes, {}, [this](uint32_t index) -> const std::string& {
    return listing_->entries[index].name;
  });
  std::ranges::sort(orders_[kByInode].indexes, {}, std::bind_front(&WalkOrder::GetInode, this));
  for (Order& order : orders_) {
    order.ranks.resize(order.indexes.size());
    for (uint32_t rank = 0; rank < order.indexes.size(); ++rank) {
      order.ranks[order.indexes[rank]] = rank;
    }
  }
}

std::optional<uint32_t> WalkOrder::FindIndex(InodeId id) const {
  const auto matches = std::ranges::equal_range(orders_[kByInode].indexes, id, {},
                                                std::bind_front(&WalkOrder::GetInode, this));
  return matches.empty() ? std::nullopt : std::optional(matches.front());
}

std::vector<InodeId> WalkOrder::PredictFiles(InodeId previous, InodeId current,
                                             size_t count) const {
  // A walk skips subdirectories, and often sidecar files.
  constexpr uint32_t kMaxStep = 4;
  const std::optional<uint32_t> previous_index = FindIndex(previous);
  const std::optional<uint32_t> index = FindIndex(current);
  if (!previous_index || !index) {
    return {};
  }
  // A backward step wraps around to a large one.
  const auto get_step = [&](const Order& order) {
    return order.ranks[*index] - order.ranks[*previous_index];
  };
  const Order& order = *std::ranges::min_element(orders_, {}, get_step);
  const size_t size = order.indexes.size();
  std::vector<InodeId> files;
  const bool is_sequential = get_step(order) <= kMaxStep;
  if (is_sequential || size <= count * 2) {
    const size_t end = is_sequential ? size : order.ranks[*index] + size;
    for (size_t rank = order.ranks[*index] + 1; rank < end && files.size() < count; ++rank) {
      files.push_back(GetInode(order.indexes[rank % size]));
    }
  }
  return files;
}

}  // namespace diskbound
