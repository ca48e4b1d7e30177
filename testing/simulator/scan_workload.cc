// The part of Workload that reads directories as ls and tar do, so that nodes take contents keys.
#include <fcntl.h>
#include <sys/stat.h>

#include "testing/simulator/workload.h"

namespace diskbound {

Task<> Workload::ScanDirectory(Client& client) {
  constexpr size_t kMaxFileCount = 5;
  const Operation* const listing =
      co_await Execute(client, generator_.GenerateRequest(OperationType::kList));
  const uint32_t caller = listing->caller;
  const bool reads_files = random_.GenerateBool(0.3);
  for (size_t index = 0;
       index < std::min(listing->listing.entries.size(), kMaxFileCount) && !is_stopped_; ++index) {
    const EntryName entry = {listing->inode, listing->listing.entries[index].name};
    const Operation* const lookup = co_await Execute(
        client, {.type = OperationType::kLookup, .entry = entry, .caller = caller});
    if (!lookup->HasSucceeded()) {
      continue;
    }
    const InodeId id = lookup->attributes.id;
    co_await Execute(client, {.type = OperationType::kGetAttributes, .inode = id});
    if (!reads_files || !S_ISREG(lookup->attributes.mode)) {
      continue;
    }
    const Operation* const opener = co_await Execute(
        client, {.type = OperationType::kOpen, .inode = id, .flags = O_RDONLY, .caller = caller});
    if (opener->HasSucceeded()) {
      co_await Execute(
          client,
          {.type = OperationType::kRead, .opener = opener, .offset = 0, .size = kBlockSize});
      co_await CloseFile(client, client.openers.size() - 1);
    }
  }
  const EntryName entry = {listing->inode, random_.ChooseElement(options_.names)};
  co_await Execute(client, {.type = OperationType::kLookup, .entry = entry, .caller = caller});
}

}  // namespace diskbound
