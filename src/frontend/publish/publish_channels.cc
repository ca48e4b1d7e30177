#include "frontend/publish/publish_channels.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>

#include <sstream>

#include "base/peer_wait.h"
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
  owner.users_[uid].used_bytes += size;
  bytes->reserve(size);
}

PublishChannels::Batch::~Batch() {
  owner.users_[writer_uid].used_bytes -= expected_size;
  owner.memory_freed_.NotifyAll();
}

void PublishChannels::OpenChannel(FileHandle handle, InodeId directory, uint32_t umask,
                                  MountNames mount_names) {
  channels_[handle] = std::make_shared<Channel>(Channel{directory, umask, std::move(mount_names)});
}

// A batch gets all of its memory at once, so that incomplete batches never wait for each other.
Task<Status> PublishChannels::WaitForMemory(uint32_t uid, size_t size, bool has_io_timeout) {
  constexpr Duration kSignalPollInterval = std::chrono::milliseconds(250);
  User& user = users_[uid];
  const bool may_wait =
      waiter_count_ < kMaxWaiterCount && user.waiting_sizes.size() < kMaxUserWaiterCount;
  const auto position = user.waiting_sizes.insert(user.waiting_sizes.end(), size);
  ++waiter_count_;
  const absl::Cleanup leave_queue = [&] {
    user.waiting_sizes.erase(position);
    --waiter_count_;
    if (may_wait && !user.waiting_sizes.empty()) {
      memory_freed_.NotifyAll();
    }
  };
  const CallWaiter* const waiter = (co_await GetCallContext()).waiter;
  const Instant start = runtime_.Now();
  while (position != user.waiting_sizes.begin() || user.used_bytes + size > kMaxUserBatchBytes) {
    // A commit has its own timeout, which excludes outages.
    const bool is_stalled =
        user.running_commit_count == 0 && runtime_.Now() - std::max(start, user.last_commit_end) >=
                                              filesystem_.GetSuperblock().lease_period;
    if (!may_wait || is_stalled || (has_io_timeout && user.last_commit_timeout > start) ||
        (waiter != nullptr && waiter->is_abandoned())) {
      co_return MakeError(ErrorKind::kUnavailable, "the batches of user {} occupy {} bytes", uid,
                          user.used_bytes);
    }
    co_await memory_freed_.WaitFor(kSignalPollInterval);
  }
  co_return Status();
}

Task<Status> PublishChannels::Write(FileHandle handle, uint32_t uid, uint64_t offset,
                                    std::span<const uint8_t> data, bool has_io_timeout) {
  const std::shared_ptr<Channel> channel = channels_.at(handle);
  std::unique_ptr<Batch> batch = std::move(channel->batch);
  if (offset == 0) {
    batch.reset();
    CO_ASSIGN_OR_RETURN(const size_t size, ParseBatchSize(data));
    CO_RETURN_IF_ERROR(co_await WaitForMemory(uid, size, has_io_timeout));
    batch = std::make_unique<Batch>(*this, uid, size);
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
  User& user = users_[caller.uid];
  ++user.running_commit_count;
  const std::vector<Result<Attributes>> outcomes =
      co_await filesystem_.Publish(caller, channel->directory, allowed_files, batch->bytes);
  --user.running_commit_count;
  user.last_commit_end = runtime_.Now();
  for (size_t index = 0; index < outcomes.size(); ++index) {
    if (HasErrorCode(outcomes[index], ETIMEDOUT)) {
      user.last_commit_timeout = runtime_.Now();
    }
    codes[indexes[index]] = outcomes[index] ? 0 : outcomes[index].error().code;
  }
  co_return codes;
}

}  // namespace diskbound
