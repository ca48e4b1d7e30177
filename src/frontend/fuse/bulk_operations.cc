#include "frontend/fuse/bulk_operations.h"

#include <unistd.h>

#include <cstring>

#include "base/bulk_protocol.h"
#include "base/concurrency.h"
#include "node/api/authority.h"

namespace diskbound {
namespace {

using bulk_protocol::EntryStatus;

// "." and "..", which precede the entries of a directory stream.
constexpr size_t kDotEntryCount = 2;

void AppendStructure(std::string& output, const auto& structure) {
  output.append(reinterpret_cast<const char*>(&structure), sizeof(structure));
}

EntryStatus ConvertToEntryStatus(const Attributes& attributes, const Authority& authority) {
  return {.inode_number = attributes.id.block.GetValue(),
          .generation = attributes.id.allocation_id,
          .size = attributes.size,
          .allocated_bytes = attributes.block_count * kBlockSize,
          .access_time = attributes.access_time,
          .modification_time = attributes.modification_time,
          .change_time = attributes.change_time,
          .mode = attributes.mode,
          .uid = authority.uid_map.GetVisibleId(attributes.uid),
          .gid = authority.gid_map.GetVisibleId(attributes.gid),
          .link_count = attributes.link_count,
          .device_number = attributes.device_number};
}

// If the inode of `entry` has lost its last link since the listing, the name may have another one.
Task<Result<Attributes>> ReadListedAttributes(Request& request, InodeId directory,
                                              const DirectoryEntry& entry) {
  constexpr int kMaxLookupCount = 3;
  Filesystem& filesystem = request.GetFilesystem();
  const EntryName name = {directory, entry.name};
  Result<Attributes> attributes = co_await filesystem.GetAttributes(entry.inode);
  for (int count = 0; attributes ? attributes->link_count == 0 : attributes.error().code == ESTALE;
       ++count) {
    CO_ASSIGN_OR_RETURN(const Attributes found,
                        co_await filesystem.Lookup(request.GetCaller(), name));
    if (count == kMaxLookupCount) {
      co_return found;
    }
    attributes = co_await filesystem.GetAttributes(found.id);
  }
  co_return attributes;
}

}  // namespace

Task<Status> LoadDirectoryStream(Request& request, fuse_ino_t node_id, uint64_t handle,
                                 size_t first_index) {
  MountState& mount = request.GetMount();
  if (!mount.directory_streams.NeedsListing(handle, first_index)) {
    co_return Status();
  }
  const InodeId directory = request.GetInode(node_id);
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<const Listing> listing,
                      co_await mount.listings.ListDirectory(directory));
  co_return mount.directory_streams.SetListing(handle, directory, listing);
}

Task<Status> ListWithAttributes(Request& request, fuse_ino_t node_id, uint64_t handle,
                                std::string input) {
  bulk_protocol::ListRequest range;
  CHECK(input.size() >= sizeof(range));
  std::memcpy(&range, input.data(), sizeof(range));
  if (range.first_index > SIZE_MAX - kDotEntryCount) {
    co_return MakeError(EINVAL);
  }
  const InodeId directory = request.GetInode(node_id);
  if (!IsRoot(request.GetCaller())) {
    CO_RETURN_IF_ERROR(
        co_await request.GetFilesystem().CheckAccess(request.GetCaller(), directory, X_OK));
  }
  const size_t first_index = range.first_index + kDotEntryCount;
  CO_RETURN_IF_ERROR(co_await LoadDirectoryStream(request, node_id, handle, first_index));
  DirectoryStreams& streams = request.GetMount().directory_streams;
  std::string reply;
  AppendStructure(reply, bulk_protocol::ListReply{streams.GetEntryCount(handle) - kDotEntryCount});
  std::vector<std::pair<DirectoryEntry, EntryStatus>> entries;
  size_t size = reply.size();
  streams.VisitEntries(handle, first_index, [&](const DirectoryEntry& entry, size_t /*index*/) {
    size += sizeof(EntryStatus) + entry.name.size();
    if (size > sizeof(bulk_protocol::Buffer) || entries.size() == range.max_count) {
      return false;
    }
    entries.emplace_back(entry, EntryStatus());
    return true;
  });
  const auto read_status = [&](auto& entry_and_status) -> Task<Status> {
    auto& [entry, status] = entry_and_status;
    const Result<Attributes> attributes = co_await ReadListedAttributes(request, directory, entry);
    status = attributes ? ConvertToEntryStatus(*attributes, *request.GetCaller().authority)
                        : EntryStatus{.error = static_cast<uint16_t>(attributes.error().code)};
    status.name_size = entry.name.size();
    co_return Status();
  };
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(entries, entries.size(), read_status));
  for (const auto& [entry, status] : entries) {
    AppendStructure(reply, status);
    reply += entry.name;
  }
  request.Reply(fuse_reply_ioctl, static_cast<int>(reply.size()), reply.data(), reply.size());
  co_return Status();
}

}  // namespace diskbound
