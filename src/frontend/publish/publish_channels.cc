#include "frontend/publish/publish_channels.h"

#include <absl/strings/str_split.h>

#include <sstream>

#include "base/publish_protocol.h"
#include "base/text_file.h"
#include "frontend/publish/publish_batch.h"
#include "node/api/authority.h"

namespace diskbound {
namespace {

// Returns the soft RLIMIT_FSIZE. prlimit(2) would need CAP_SYS_RESOURCE.
Result<uint64_t> ReadFileSizeLimit(pid_t thread_id) {
  constexpr std::string_view kLabel = "Max file size";
  const std::string text = ReadTextFile(fmt::format("/proc/{}/limits", thread_id)).value_or("");
  const size_t position = text.find(kLabel);
  if (position == std::string::npos) {
    return MakeError(EPERM, "cannot read RLIMIT_FSIZE of thread {}", thread_id);
  }
  uint64_t limit = 0;
  return std::istringstream(text.substr(position + kLabel.size())) >> limit ? limit : UINT64_MAX;
}

// Converts the new owner of `file` from the ids of the caller's user namespace. Returns false if
// that does not map them.
bool MapOwnerToHost(const Authority& authority, NewFile& file) {
  const auto map_id = [](const IdMap& map, std::optional<uint32_t>& id) {
    return !id || (id = map.MapToHost(*id)).has_value();
  };
  return !file.attributes || (map_id(authority.uid_map, file.attributes->uid) &&
                              map_id(authority.gid_map, file.attributes->gid));
}

}  // namespace

PublishChannels::Batch::Batch(PublishChannels& channels, uint32_t uid, size_t size)
    : owner(channels), writer_uid(uid), expected_size(size) {
  owner.used_bytes_[uid] += size;
  bytes->reserve(size);
}

PublishChannels::Batch::~Batch() {
  owner.used_bytes_[writer_uid] -= expected_size;
  owner.memory_freed_.NotifyAll();
}

void PublishChannels::OpenChannel(FileHandle handle, InodeId directory, uint32_t umask,
                                  MountNames mount_names) {
  channels_[handle] = std::make_shared<Channel>(Channel{directory, umask, std::move(mount_names)});
}

Task<Result<std::unique_ptr<PublishChannels::Batch>>> PublishChannels::StartBatch(
    uint32_t uid, std::span<const uint8_t> prefix) {
  CO_ASSIGN_OR_RETURN(const size_t size, ParseBatchSize(prefix));
  // A batch gets all of its memory at once, so that incomplete batches never wait for each other.
  const Instant deadline = runtime_.Now() + filesystem_.GetSuperblock().lease_period;
  while (used_bytes_[uid] + size > kMaxUserBatchBytes) {
    if (runtime_.Now() >= deadline || waiter_uids_.size() >= kMaxWaiterCount ||
        waiter_uids_.count(uid) >= kMaxUserWaiterCount) {
      co_return MakeError(ErrorKind::kUnavailable, "the batches of user {} occupy {} bytes", uid,
                          used_bytes_[uid]);
    }
    const auto waiter = waiter_uids_.insert(uid);
    co_await memory_freed_.WaitFor(deadline - runtime_.Now());
    waiter_uids_.erase(waiter);
  }
  co_return std::make_unique<Batch>(*this, uid, size);
}

Task<Status> PublishChannels::Write(FileHandle handle, uint32_t uid, uint64_t offset,
                                    std::span<const uint8_t> data) {
  const std::shared_ptr<Channel> channel = channels_.at(handle);
  std::unique_ptr<Batch> batch = std::move(channel->batch);
  if (offset == 0) {
    batch.reset();
    CO_ASSIGN_OR_RETURN(batch, co_await StartBatch(uid, data));
  } else if (batch && offset == publish_protocol::kContinuationOffset) {
    batch->offset_base = batch->bytes->size() - offset;
  }
  offset += batch ? batch->offset_base : 0;
  if (!batch || offset != batch->bytes->size() || offset + data.size() > batch->expected_size) {
    co_return MakeError(EINVAL);
  }
  batch->bytes->insert(batch->bytes->end(), data.begin(), data.end());
  channel->batch = std::move(batch);
  co_return Status();
}

Task<Result<std::vector<uint16_t>>> PublishChannels::Commit(FileHandle handle, Credentials caller,
                                                            pid_t thread_id) {
  const std::shared_ptr<Channel> channel = channels_.at(handle);
  const std::unique_ptr<Batch> batch = std::move(channel->batch);
  if (!batch || batch->writer_uid != caller.uid) {
    co_return MakeError(EINVAL);
  }
  CO_ASSIGN_OR_RETURN(std::vector<NewFile> files, ParseBatch(*batch->bytes));
  CO_ASSIGN_OR_RETURN(const uint64_t size_limit,
                      batch->offset_base != 0 ? ReadFileSizeLimit(thread_id) : UINT64_MAX);
  const auto is_mount_name = [&](absl::string_view name) {
    return channel->mount_names.contains(std::string_view(name.data(), name.size()));
  };
  std::vector<uint16_t> codes(files.size(), EXDEV);
  std::vector<size_t> indexes;
  std::vector<NewFile> allowed_files;
  for (size_t index = 0; index < files.size(); ++index) {
    const auto names = absl::StrSplit(files[index].path, '/');
    if (files[index].data.size() > size_limit) {
      codes[index] = EFBIG;
    } else if (!MapOwnerToHost(*caller.authority, files[index])) {
      codes[index] = EINVAL;
    } else if (std::none_of(names.begin(), names.end(), is_mount_name)) {
      indexes.push_back(index);
      allowed_files.push_back(std::move(files[index]));
    }
  }
  caller.umask = channel->umask;
  const std::vector<Result<Attributes>> outcomes =
      co_await filesystem_.Publish(caller, channel->directory, allowed_files, batch->bytes);
  for (size_t index = 0; index < outcomes.size(); ++index) {
    codes[indexes[index]] = outcomes[index] ? 0 : outcomes[index].error().code;
  }
  co_return codes;
}

}  // namespace diskbound
