#include "node/contents/directory_entries.h"

namespace diskbound {

std::vector<InodeId> DirectoryEntries::SetLeaf(SectorNumber sector, const Bytes& body) {
  listing_ = nullptr;
  const LeafBucket previous =
      DecodeBody<LeafBucket>(std::exchange(leaves_[sector], body)).value_or(LeafBucket());
  LeafBucket leaf = DecodeBody<LeafBucket>(body).value();
  std::vector<InodeId> removed_inodes;
  for (const DirectoryEntry& entry : previous.entries) {
    if (std::ranges::count(leaf.entries, entry) == 0) {
      targets_.erase(entry.name);
      removed_inodes.push_back(entry.inode);
    }
  }
  for (DirectoryEntry& entry : leaf.entries) {
    CHECK(entry.intent.effect == EntryEffect::kNone);
    targets_[std::move(entry.name)] = {entry.inode, entry.type};
  }
  return removed_inodes;
}

bool DirectoryEntries::HasLeaf(SectorNumber sector, const Bytes& body) const {
  const auto found = leaves_.find(sector);
  return found != leaves_.end() && found->second == body;
}

std::optional<DirectoryEntry> DirectoryEntries::FindEntry(const std::string& name) const {
  const auto found = targets_.find(name);
  return found != targets_.end()
             ? std::optional(DirectoryEntry{name, found->second.inode, found->second.type})
             : std::nullopt;
}

std::shared_ptr<const Listing> DirectoryEntries::GetListing(InodeId parent) {
  if (!listing_) {
    Listing listing = {parent};
    listing.entries.reserve(targets_.size());
    for (const auto& [sector, body] : leaves_) {
      LeafBucket leaf = DecodeBody<LeafBucket>(body).value();
      std::ranges::move(leaf.entries, std::back_inserter(listing.entries));
    }
    listing_ = std::make_shared<const Listing>(std::move(listing));
  }
  return listing_;
}

}  // namespace diskbound
