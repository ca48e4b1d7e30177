#include "tools/tree/bulk_listing.h"

#include <atomic>
#include <cstring>

namespace diskbound {
namespace {

// One reply holds this many entries if their names have up to 30 bytes.
constexpr uint64_t kListedBatchSize = 128;

struct ListingState {
  std::shared_ptr<const OwnedDescriptor> directory;
  BatchVisitor visit;
  std::atomic<bool> has_failed = false;
};

// Returns the batch at `first_index`, and stores the directory's entry count in `total_count`.
Result<ListedEntries> ReadListedBatch(int directory, uint64_t first_index, uint64_t& total_count) {
  ListedEntries entries;
  do {
    const bulk_protocol::ListRequest request = {first_index + entries.size(),
                                                kListedBatchSize - entries.size()};
    bulk_protocol::Buffer buffer{};
    std::memcpy(buffer.data(), &request, sizeof(request));
    const int size = ioctl(directory, bulk_protocol::kListCommand, buffer.data());
    // A FUSE filesystem without any ioctl gives ENOSYS.
    if (size < 0 && (errno == ENOTTY || errno == ENOSYS)) {
      return MakeError(ENOTTY, "it is not on a Diskbound mount of this release");
    }
    RETURN_IF_ERROR(CheckCall(size, "list it"));
    bulk_protocol::ListReply reply;
    std::memcpy(&reply, buffer.data(), sizeof(reply));
    total_count = reply.total_count;
    for (std::string_view rest = std::string_view(buffer.data(), size).substr(sizeof(reply));
         rest.size() >= sizeof(EntryStatus);) {
      ListedEntry& entry = entries.emplace_back();
      std::memcpy(&entry.status, rest.data(), sizeof(EntryStatus));
      entry.name = rest.substr(sizeof(EntryStatus), entry.status.name_size);
      rest = rest.substr(sizeof(EntryStatus) + entry.name.size());
    }
  } while (entries.size() < kListedBatchSize && first_index + entries.size() < total_count);
  return entries;
}

Status VisitListedBatch(ListingState& listing, Result<ListedEntries> entries) {
  // The other batches would repeat the error.
  return !entries && listing.has_failed.exchange(true) ? Status()
                                                       : listing.visit(std::move(entries));
}

// Each task adds the next one before it reads its own batch.
void PushListedBatch(TaskStack& tasks, const std::shared_ptr<ListingState>& listing,
                     uint64_t first_index, uint64_t total_count) {
  if (first_index >= total_count || listing->has_failed) {
    return;
  }
  tasks.Push([&tasks, listing, first_index, total_count]() mutable {
    PushListedBatch(tasks, listing, first_index + kListedBatchSize, total_count);
    return VisitListedBatch(*listing,
                            ReadListedBatch(listing->directory->Get(), first_index, total_count));
  });
}

}  // namespace

Status ListInBatches(TaskStack& tasks, std::shared_ptr<const OwnedDescriptor> directory,
                     BatchVisitor visit) {
  const auto listing = std::make_shared<ListingState>(std::move(directory), std::move(visit));
  uint64_t total_count = 0;
  Result<ListedEntries> entries = ReadListedBatch(listing->directory->Get(), 0, total_count);
  if (entries) {
    PushListedBatch(tasks, listing, kListedBatchSize, total_count);
  }
  return VisitListedBatch(*listing, std::move(entries));
}

}  // namespace diskbound
