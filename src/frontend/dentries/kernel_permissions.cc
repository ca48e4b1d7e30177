#include "frontend/dentries/kernel_permissions.h"

#include <sys/stat.h>

#include "frontend/kernel/pending_replies.h"
#include "frontend/linux/process_descriptors.h"

namespace diskbound {
namespace {

// A refresh can wait for a change of the kernel's size, which waits for the inode lock of the
// caller or of a delayed write. These two end that deadlock.
constexpr Duration kPermissionRefreshTimeout = std::chrono::seconds(5);
constexpr Duration kMaxWriteReplyDelay = std::chrono::seconds(1);

}  // namespace

KernelPermissions::Values KernelPermissions::GetValues(const Attributes& attributes) {
  return {attributes.mode, attributes.uid, attributes.gid,
          static_cast<uint32_t>(attributes.acl_checksum)};
}

KernelPermissions::Entry& KernelPermissions::UpdateEntry(uint64_t node_id,
                                                         const Attributes& attributes) {
  entries_.resize(std::max<size_t>(entries_.size(), node_id + 1));
  Entry& entry = entries_[node_id];
  const Entry latest = {GetValues(attributes), static_cast<uint32_t>(attributes.id.allocation_id)};
  // A new inode of the kernel gets the attributes of its first reply.
  if (entry.generation != latest.generation || entry.values.mode == 0) {
    entry = latest;
  } else if (entry.values != latest.values) {
    entry.values = latest.values;
    entry.unconfirmed_thread_id = -1;
  }
  return entry;
}

Task<bool> KernelPermissions::PrepareReply(RequestType type, pid_t thread_id, uint64_t node_id,
                                           Attributes attributes) {
  Entry& entry = UpdateEntry(node_id, attributes);
  const KernelInode inode = {attributes.id, node_id};
  if (entry.unconfirmed_thread_id == 0) {
    co_return false;
  }
  // Without writes, only one reply with the old values can make the kernel discard new ones. So
  // it applies a thread's LOOKUP, or the GETATTR that follows it.
  if (!S_ISREG(attributes.mode) || !cache_.IsOpen(inode)) {
    if (type == RequestType::kLookup) {
      entry.unconfirmed_thread_id = thread_id;
      co_return false;
    }
    if (entry.unconfirmed_thread_id == thread_id) {
      entry.unconfirmed_thread_id = 0;
      co_return false;
    }
  }
  if (HasThread(helper_.GetProcessId(), thread_id)) {
    co_return false;
  }
  co_await Refresh(inode);
  if (entry.values == GetValues(attributes)) {
    entry.unconfirmed_thread_id = 0;
  }
  co_return true;
}

void KernelPermissions::RecordChange(uint64_t node_id, const Attributes& attributes) {
  UpdateEntry(node_id, attributes).unconfirmed_thread_id = 0;
}

bool KernelPermissions::IsLatestAcl(uint64_t node_id, uint64_t checksum) const {
  return node_id < entries_.size() &&
         entries_[node_id].values.acl_checksum == static_cast<uint32_t>(checksum);
}

Task<> KernelPermissions::WatchDirectory(pid_t thread_id, KernelInode inode, uint64_t handle) {
  // A listing must work while the LUN refuses writes.
  constexpr Duration kMaxKeyWait = std::chrono::seconds(1);
  if (HasThread(helper_.GetProcessId(), thread_id)) {
    co_return;
  }
  open_directories_[{inode.id, handle}] = {inode.node_id};
  const auto has_ended = std::make_shared<Event>(runtime_);
  runtime_.Spawn(AcquireKey(inode, handle, has_ended));
  co_await has_ended->WaitFor(kMaxKeyWait);
}

Task<> KernelPermissions::AcquireKey(KernelInode inode, uint64_t handle,
                                     std::shared_ptr<Event> has_ended) {
  const PathKey key = (co_await filesystem_.AcquireOpenKey(inode.id)).value_or(nullptr);
  has_ended->Set();
  // A change between the kernel's permission check and the key has pushed nothing.
  const Result<Attributes> attributes = co_await filesystem_.GetPermissions(inode.id);
  if (const auto found = open_directories_.find({inode.id, handle});
      found != open_directories_.end()) {
    found->second.key = key;
    if (attributes) {
      co_await PrepareReply(RequestType::kAttributeQuery, INT_MAX, inode.node_id, *attributes);
    }
  }
}

Task<Status> KernelPermissions::ServeRecall(InodeId id) {
  std::set<uint64_t> node_ids = {node_ids_.FindNodeId({id})};
  for (auto entry = open_directories_.lower_bound({id, 0});
       entry != open_directories_.end() && entry->first.first == id; ++entry) {
    node_ids.insert(entry->second.node_id);
  }
  node_ids.erase(0);
  for (const uint64_t node_id : node_ids) {
    co_await Refresh({id, node_id});
  }
  co_return Status();
}

Task<> KernelPermissions::Refresh(KernelInode inode) {
  const auto has_ended = std::make_shared<Event>(runtime_);
  runtime_.Spawn(RepeatRefresh(inode, runtime_.Now() + kPermissionRefreshTimeout, has_ended));
  co_await has_ended->WaitFor(kPermissionRefreshTimeout);
}

Task<> KernelPermissions::RepeatRefresh(KernelInode inode, Instant deadline,
                                        std::shared_ptr<Event> has_ended) {
  if (!(co_await kernel_.RefreshPermissions(inode)).value_or(true)) {
    ++repetition_counts_[inode.id];
    while (!(co_await kernel_.RefreshPermissions(inode)).value_or(true) &&
           runtime_.Now() < deadline) {
      co_await runtime_.Sleep(kKernelPollInterval);
    }
    if (--repetition_counts_[inode.id] == 0) {
      repetition_counts_.erase(inode.id);
      repetition_ended_.NotifyAll();
    }
  }
  has_ended->Set();
}

Task<> KernelPermissions::WaitForRefresh(InodeId id) {
  const Instant deadline = runtime_.Now() + kMaxWriteReplyDelay;
  while (repetition_counts_.contains(id) && runtime_.Now() < deadline) {
    co_await repetition_ended_.WaitFor(deadline - runtime_.Now());
  }
}

}  // namespace diskbound
