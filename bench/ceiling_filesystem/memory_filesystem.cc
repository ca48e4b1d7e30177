#include "memory_filesystem.h"

#define FUSE_USE_VERSION 312
#include <absl/container/flat_hash_map.h>
#include <fuse_lowlevel.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <cstring>
#include <mutex>
#include <shared_mutex>
#include <string>
#include <vector>

namespace diskbound::ceiling {
namespace {

constexpr uint64_t kBlockSize = 4096;
constexpr uint64_t kChunkSize = 1 << 20;
// With one lock per directory, 64 mounts in one directory measure that lock instead of FUSE.
constexpr size_t kShardCount = 64;

uint64_t capacity_block_count = 0;
std::atomic<uint64_t> used_block_count = 0;
std::atomic<double> directory_entry_timeout = 0;

uint64_t CountBlocks(uint64_t bytes) { return (bytes + kBlockSize - 1) / kBlockSize; }

struct Inode;
using InodePointer = boost::intrusive_ptr<Inode>;

// Part of a directory.
struct alignas(64) Shard {
  std::shared_mutex mutex;
  absl::flat_hash_map<std::string, InodePointer> entries;
};

// Its address is its inode number. Directory entries and the kernel's lookups hold references.
struct Inode : boost::intrusive_ref_counter<Inode> {
  explicit Inode(mode_t initial_mode)
      : mode(initial_mode), shards(S_ISDIR(mode) ? kShardCount : 0) {}
  ~Inode() { ReleaseBlocks(); }

  void ReleaseBlocks() { used_block_count -= block_count.exchange(0); }

  std::atomic<mode_t> mode;
  uid_t uid = 0;
  std::atomic<time_t> modification_time = 0;
  std::atomic<uint64_t> size = 0;
  std::atomic<uint64_t> block_count = 0;
  std::vector<Shard> shards;
  // Guards `chunks`.
  std::shared_mutex mutex;
  // Chunk N starts at offset N * kChunkSize, so that a growing file is never copied.
  std::vector<std::string> chunks;
};

// The entries of an open directory, in the kernel's format.
using Listing = std::vector<char>;

Inode& GetInode(fuse_ino_t number) {
  // Never destroyed, since threads may be serving requests when the process exits.
  static Inode* const root = InodePointer(new Inode(S_IFDIR | 0777)).detach();
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return number == FUSE_ROOT_ID ? *root : *reinterpret_cast<Inode*>(number);
}

Shard& GetShard(fuse_ino_t directory, std::string_view name) {
  return GetInode(directory).shards[std::hash<std::string_view>()(name) % kShardCount];
}

bool HasEntries(Inode& inode) {
  return std::ranges::any_of(inode.shards, [](Shard& shard) {
    const std::shared_lock lock(shard.mutex);
    return !shard.entries.empty();
  });
}

Listing* GetListing(const fuse_file_info* file) {
  return reinterpret_cast<Listing*>(file->fh);  // NOLINT(performance-no-int-to-ptr)
}

struct stat GetAttributes(const Inode& inode) {
  struct stat attributes{};
  attributes.st_ino = reinterpret_cast<fuse_ino_t>(&inode);
  attributes.st_mode = inode.mode;
  attributes.st_nlink = 1;
  attributes.st_uid = inode.uid;
  attributes.st_mtime = inode.modification_time;
  attributes.st_size = inode.size;
  attributes.st_blocks = inode.block_count * (kBlockSize / 512);
  return attributes;
}

// Passes the reference to the kernel, which returns it in Forget().
fuse_entry_param MakeEntry(InodePointer inode) {
  const struct stat attributes = GetAttributes(*inode.detach());
  return {.ino = attributes.st_ino,
          .attr = attributes,
          .entry_timeout = S_ISDIR(attributes.st_mode) ? directory_entry_timeout.load() : 0};
}

// Returns null if the name exists.
InodePointer AddInode(fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode) {
  const InodePointer inode(new Inode(mode));
  inode->uid = fuse_req_ctx(request)->uid;
  Shard& shard = GetShard(parent, name);
  const std::lock_guard lock(shard.mutex);
  return shard.entries.try_emplace(name, inode).second ? inode : nullptr;
}

void Lookup(fuse_req_t request, fuse_ino_t parent, const char* name) {
  Shard& shard = GetShard(parent, name);
  std::shared_lock lock(shard.mutex);
  const auto found = shard.entries.find(name);
  InodePointer inode = found == shard.entries.end() ? nullptr : found->second;
  lock.unlock();
  if (!inode) {
    fuse_reply_err(request, ENOENT);
    return;
  }
  const fuse_entry_param entry = MakeEntry(std::move(inode));
  fuse_reply_entry(request, &entry);
}

void Forget(fuse_req_t request, fuse_ino_t number, uint64_t lookup_count) {
  for (; number != FUSE_ROOT_ID && lookup_count > 0; --lookup_count) {
    intrusive_ptr_release(&GetInode(number));
  }
  fuse_reply_none(request);
}

void ReplyWithAttributes(fuse_req_t request, fuse_ino_t number, fuse_file_info*) {
  const struct stat attributes = GetAttributes(GetInode(number));
  fuse_reply_attr(request, &attributes, 0);
}

void MakeNode(fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode, dev_t) {
  if (InodePointer inode = AddInode(request, parent, name, mode)) {
    const fuse_entry_param entry = MakeEntry(std::move(inode));
    fuse_reply_entry(request, &entry);
  } else {
    fuse_reply_err(request, EEXIST);
  }
}

void MakeDirectory(fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode) {
  MakeNode(request, parent, name, S_IFDIR | mode, 0);
}

void Create(fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
            fuse_file_info* file) {
  if (InodePointer inode = AddInode(request, parent, name, mode)) {
    const fuse_entry_param entry = MakeEntry(std::move(inode));
    file->direct_io = 1;
    fuse_reply_create(request, &entry, file);
  } else {
    fuse_reply_err(request, EEXIST);
  }
}

// Other mounts keep an unlinked inode referenced indefinitely, so its data is freed at once, even
// if it is open.
void DiscardData(Inode& inode) {
  const std::lock_guard lock(inode.mutex);
  inode.size = 0;
  inode.chunks.clear();
  inode.ReleaseBlocks();
}

void Remove(fuse_req_t request, fuse_ino_t parent, const char* name) {
  Shard& shard = GetShard(parent, name);
  std::unique_lock lock(shard.mutex);
  const auto found = shard.entries.find(name);
  if (found == shard.entries.end()) {
    fuse_reply_err(request, ENOENT);
    return;
  }
  const InodePointer inode = found->second;
  if (HasEntries(*inode)) {
    fuse_reply_err(request, ENOTEMPTY);
    return;
  }
  shard.entries.erase(found);
  lock.unlock();
  DiscardData(*inode);
  fuse_reply_err(request, 0);
}

// Returns an errno value. Both shards are locked.
int MoveEntry(Shard& source, const char* name, Shard& target, const char* new_name) {
  const auto found = source.entries.find(name);
  if (found == source.entries.end()) {
    return ENOENT;
  }
  if (S_ISDIR(found->second->mode)) {
    return ENOTSUP;
  }
  InodePointer inode = std::move(source.entries.extract(found).mapped());
  target.entries[new_name] = std::move(inode);
  return 0;
}

void Rename(fuse_req_t request, fuse_ino_t parent, const char* name, fuse_ino_t new_parent,
            const char* new_name, unsigned flags) {
  Shard& source = GetShard(parent, name);
  Shard& target = GetShard(new_parent, new_name);
  int error = EINVAL;
  if (flags == 0 && &source == &target) {
    const std::lock_guard lock(source.mutex);
    error = MoveEntry(source, name, target, new_name);
  } else if (flags == 0) {
    const std::scoped_lock lock(source.mutex, target.mutex);
    error = MoveEntry(source, name, target, new_name);
  }
  fuse_reply_err(request, error);
}

void Open(fuse_req_t request, fuse_ino_t number, fuse_file_info* file) {
  if ((file->flags & O_TRUNC) != 0) {
    DiscardData(GetInode(number));
  }
  file->direct_io = 1;
  fuse_reply_open(request, file);
}

void Read(fuse_req_t request, fuse_ino_t number, size_t size, off_t offset, fuse_file_info*) {
  Inode& inode = GetInode(number);
  const std::shared_lock lock(inode.mutex);
  std::vector<iovec> parts;
  const uint64_t end = std::min<uint64_t>(offset + size, inode.size);
  for (uint64_t position = offset; position < end; position += parts.back().iov_len) {
    const size_t start = position % kChunkSize;
    parts.push_back({inode.chunks[position / kChunkSize].data() + start,
                     std::min(kChunkSize - start, end - position)});
  }
  fuse_reply_iov(request, parts.data(), parts.size());
}

// Sets the size and the number of chunks, but not their sizes. Returns false if space is lacking.
bool AllocateChunks(Inode& inode, uint64_t new_size) {
  // Wraps around if the file shrinks.
  const uint64_t added_block_count = CountBlocks(new_size) - inode.block_count;
  if (used_block_count.fetch_add(added_block_count) + added_block_count > capacity_block_count) {
    used_block_count -= added_block_count;
    return false;
  }
  inode.block_count += added_block_count;
  inode.chunks.resize((new_size + kChunkSize - 1) / kChunkSize);
  inode.size = new_size;
  return true;
}

bool ResizeFile(Inode& inode, uint64_t size) {
  const size_t first_index = std::min<uint64_t>(size, inode.size) / kChunkSize;
  if (!AllocateChunks(inode, size)) {
    return false;
  }
  for (size_t index = first_index; index < inode.chunks.size(); ++index) {
    inode.chunks[index].resize(std::min(kChunkSize, size - index * kChunkSize));
  }
  return true;
}

void SetAttributes(fuse_req_t request, fuse_ino_t number, struct stat* values, int mask,
                   fuse_file_info* file) {
  Inode& inode = GetInode(number);
  std::unique_lock lock(inode.mutex);
  if ((mask & FUSE_SET_ATTR_MODE) != 0) {
    inode.mode = values->st_mode;
  }
  if ((mask & FUSE_SET_ATTR_MTIME) != 0) {
    inode.modification_time = values->st_mtime;
  }
  const bool has_space = (mask & FUSE_SET_ATTR_SIZE) == 0 || ResizeFile(inode, values->st_size);
  lock.unlock();
  if (has_space) {
    ReplyWithAttributes(request, number, file);
  } else {
    fuse_reply_err(request, ENOSPC);
  }
}

// Returns an errno value.
int WriteData(Inode& inode, std::string_view data, uint64_t offset) {
  const std::lock_guard lock(inode.mutex);
  if ((offset > inode.size && !ResizeFile(inode, offset)) ||
      !AllocateChunks(inode, std::max<uint64_t>(inode.size, offset + data.size()))) {
    return ENOSPC;
  }
  while (!data.empty()) {
    const size_t start = offset % kChunkSize;
    const std::string_view part = data.substr(0, kChunkSize - start);
    inode.chunks[offset / kChunkSize].replace(start, part.size(), part);
    data.remove_prefix(part.size());
    offset += part.size();
  }
  return 0;
}

void Write(fuse_req_t request, fuse_ino_t number, const char* data, size_t size, off_t offset,
           fuse_file_info*) {
  if (const int error = WriteData(GetInode(number), {data, size}, offset)) {
    fuse_reply_err(request, error);
  } else {
    fuse_reply_write(request, size);
  }
}

void OpenDirectory(fuse_req_t request, fuse_ino_t number, fuse_file_info* file) {
  auto* listing = new Listing;
  for (Shard& shard : GetInode(number).shards) {
    const std::shared_lock lock(shard.mutex);
    for (const auto& [name, inode] : shard.entries) {
      const struct stat attributes = GetAttributes(*inode);
      const size_t start = listing->size();
      const size_t size = fuse_add_direntry(request, nullptr, 0, name.c_str(), nullptr, 0);
      listing->resize(start + size);
      fuse_add_direntry(request, listing->data() + start, size, name.c_str(), &attributes,
                        listing->size());
    }
  }
  file->fh = reinterpret_cast<uint64_t>(listing);
  fuse_reply_open(request, file);
}

// The kernel ignores a truncated last entry, and asks for it again.
void ReadDirectory(fuse_req_t request, fuse_ino_t, size_t size, off_t offset,
                   fuse_file_info* file) {
  const Listing& listing = *GetListing(file);
  const size_t start = std::min<size_t>(offset, listing.size());
  fuse_reply_buf(request, listing.data() + start, std::min(size, listing.size() - start));
}

void ReleaseDirectory(fuse_req_t request, fuse_ino_t, fuse_file_info* file) {
  delete GetListing(file);
  fuse_reply_err(request, 0);
}

void ReplyWithSpace(fuse_req_t request, fuse_ino_t) {
  struct statvfs space{};
  space.f_bsize = space.f_frsize = kBlockSize;
  space.f_blocks = capacity_block_count;
  space.f_bfree = space.f_bavail =
      capacity_block_count - std::min<uint64_t>(used_block_count, capacity_block_count);
  space.f_namemax = NAME_MAX;
  fuse_reply_statfs(request, &space);
}

// Locks cost their requests, but never conflict.
void ReplyWithoutConflict(fuse_req_t request, fuse_ino_t, fuse_file_info*, struct flock* lock) {
  lock->l_type = F_UNLCK;
  fuse_reply_lock(request, lock);
}

// ENOSYS would make the kernel stop sending requests that a real filesystem needs.
template <typename... Arguments>
void ReplyWithSuccess(fuse_req_t request, Arguments...) {
  fuse_reply_err(request, 0);
}

}  // namespace

void SetCapacity(uint64_t bytes) { capacity_block_count = bytes / kBlockSize; }

fuse_session* CreateSession(bool is_only_mount) {
  directory_entry_timeout = is_only_mount ? 60 : 0;
  static constexpr fuse_lowlevel_ops kOperations = {.lookup = Lookup,
                                                    .forget = Forget,
                                                    .getattr = ReplyWithAttributes,
                                                    .setattr = SetAttributes,
                                                    .mknod = MakeNode,
                                                    .mkdir = MakeDirectory,
                                                    .unlink = Remove,
                                                    .rmdir = Remove,
                                                    .rename = Rename,
                                                    .open = Open,
                                                    .read = Read,
                                                    .write = Write,
                                                    .flush = ReplyWithSuccess,
                                                    .release = ReplyWithSuccess,
                                                    .fsync = ReplyWithSuccess,
                                                    .opendir = OpenDirectory,
                                                    .readdir = ReadDirectory,
                                                    .releasedir = ReleaseDirectory,
                                                    .statfs = ReplyWithSpace,
                                                    .access = ReplyWithSuccess,
                                                    .create = Create,
                                                    .getlk = ReplyWithoutConflict,
                                                    .setlk = ReplyWithSuccess,
                                                    .flock = ReplyWithSuccess};
  std::string program = "ceiling_filesystem";
  std::string options = geteuid() == 0 ? "-oallow_other" : "-orw";
  std::array<char*, 3> argument_values = {program.data(), options.data(), nullptr};
  fuse_args arguments = FUSE_ARGS_INIT(2, argument_values.data());
  fuse_session* session = fuse_session_new(&arguments, &kOperations, sizeof(kOperations), nullptr);
  fuse_opt_free_args(&arguments);
  return session;
}

}  // namespace diskbound::ceiling
