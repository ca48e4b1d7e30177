// Predicts the files that a program opens next in one directory.
#pragma once

#include <array>

#include "node/api/types.h"

namespace diskbound {

// tar follows the listing, rsync the names, and cp the inode numbers.
class WalkOrder {
 public:
  explicit WalkOrder(std::shared_ptr<const Listing> listing);

  // Returns up to `count` files that follow `current` in an order in which it closely follows
  // `previous`. Without such an order, it returns none unless `count` is half of the directory.
  [[nodiscard]] std::vector<InodeId> PredictFiles(InodeId previous, InodeId current,
                                                  size_t count) const;

 private:
  enum OrderIndex : uint8_t { kByListing, kByName, kByInode, kOrderCount };

  // `indexes` lists the entries in one order, and `ranks` is its inverse.
  struct Order {
    std::vector<uint32_t> indexes;
    std::vector<uint32_t> ranks;
  };

  [[nodiscard]] InodeId GetInode(uint32_t index) const { return listing_->entries[index].inode; }
  [[nodiscard]] std::optional<uint32_t> FindIndex(InodeId id) const;

  std::shared_ptr<const Listing> listing_;
  std::array<Order, kOrderCount> orders_;
};

}  // namespace diskbound
