#include "frontend/dentries/directory_streams.h"

#include <dirent.h>

#include <array>

namespace diskbound {
namespace {

constexpr size_t kPageEntryCount = 256;

// `archive` is an Encoder or a Decoder.
void VisitEntryFields(auto& archive, DirectoryEntry& entry) {
  // The upper bits of the block number identify a snapshot.
  archive(entry.name, entry.inode.block, entry.inode.allocation_id, entry.type);
}

}  // namespace

void DirectoryStreams::ResetStream(uint64_t handle) {
  if (const auto stream = digests_.extract(handle)) {
    DirectorySnapshot& snapshot = snapshots_.at(stream.mapped());
    CHECK(snapshot.stream_count > 0);
    if (--snapshot.stream_count == 0) {
      EvictSnapshot(snapshot);
      snapshots_.erase(stream.mapped());
    }
  }
}

bool DirectoryStreams::NeedsListing(uint64_t handle, size_t index) const {
  const auto stream = digests_.find(handle);
  if (stream == digests_.end()) {
    return true;
  }
  const DirectorySnapshot& snapshot = snapshots_.at(stream->second);
  return snapshot.pages.empty() && index < snapshot.entry_count;
}

uint64_t DirectoryStreams::AddSnapshot(InodeId directory, const Listing& listing) {
  const std::array<DirectoryEntry, 2> dots{
      {{".", directory, DT_DIR}, {"..", listing.parent, DT_DIR}}};
  const size_t entry_count = dots.size() + listing.entries.size();
  std::vector<Bytes> pages;
  size_t size = 0;
  uint64_t digest = digest_key_;
  Bytes page;
  Encoder encoder(page);
  DirectoryEntry entry;
  for (size_t index = 0; index < entry_count; ++index) {
    entry = index < dots.size() ? dots[index] : listing.entries[index - dots.size()];
    VisitEntryFields(encoder, entry);
    if ((index + 1) % kPageEntryCount == 0 || index + 1 == entry_count) {
      digest = ComputeChecksum(page, digest);
      size += page.size();
      pages.push_back(page);
      page.clear();
    }
  }
  if (DirectorySnapshot& snapshot = snapshots_[digest]; snapshot.pages.empty()) {
    while (size_ > 0 && size_ + size > max_size_) {
      EvictSnapshot(snapshots_.at(eviction_order_.front()));
    }
    size_ += size;
    snapshot.entry_count = entry_count;
    snapshot.pages = std::move(pages);
    snapshot.eviction_position = eviction_order_.insert(eviction_order_.end(), digest);
  }
  return digest;
}

void DirectoryStreams::EvictSnapshot(DirectorySnapshot& snapshot) {
  if (!snapshot.pages.empty()) {
    eviction_order_.erase(snapshot.eviction_position);
    last_listing_.reset();
  }
  for (const Bytes& page : std::exchange(snapshot.pages, {})) {
    CHECK(size_ >= page.size());
    size_ -= page.size();
  }
}

Status DirectoryStreams::SetListing(uint64_t handle, InodeId directory,
                                    const std::shared_ptr<const Listing>& listing) {
  if (last_listing_.lock() != listing) {
    last_digest_ = AddSnapshot(directory, *listing);
    last_listing_ = listing;
  }
  DirectorySnapshot& snapshot = snapshots_.at(last_digest_);
  const auto [stream, is_new] = digests_.try_emplace(handle, last_digest_);
  snapshot.stream_count += is_new ? 1 : 0;
  if (stream->second == last_digest_) {
    return {};
  }
  if (snapshot.stream_count == 0) {
    EvictSnapshot(snapshot);
    snapshots_.erase(last_digest_);
  }
  return MakeError(ESTALE,
                   "directory {} changed after its snapshot was evicted: the open directories "
                   "exceed {} bytes",
                   directory.block, max_size_);
}

void DirectoryStreams::VisitEntries(uint64_t handle, size_t first_index, Visitor visit) {
  const DirectorySnapshot& snapshot = snapshots_.at(digests_.at(handle));
  if (first_index >= snapshot.entry_count) {
    // Only seekdir(3) makes a stream at its end use its snapshot again.
    if (snapshot.stream_count == 1 && !snapshot.pages.empty()) {
      eviction_order_.splice(eviction_order_.begin(), eviction_order_, snapshot.eviction_position);
    }
    return;
  }
  CHECK(!snapshot.pages.empty());
  eviction_order_.splice(eviction_order_.end(), eviction_order_, snapshot.eviction_position);
  Decoder decoder({});
  DirectoryEntry entry;
  for (size_t index = first_index - first_index % kPageEntryCount; index < snapshot.entry_count;
       ++index) {
    if (index % kPageEntryCount == 0) {
      decoder = Decoder(snapshot.pages.at(index / kPageEntryCount));
    }
    VisitEntryFields(decoder, entry);
    if (index >= first_index && !visit(entry, index)) {
      break;
    }
  }
}

}  // namespace diskbound
