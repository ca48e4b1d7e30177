#include "frontend/fuse/lock_registry.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>

#include "base/text_file.h"
#include "frontend/fuse/process_descriptors.h"

namespace diskbound {
namespace {

constexpr std::string_view kRegistryDirectory = "/dev/shm";
// A file's name is PREFIX.NODE_HASH.DEVICE.RANDOM, so that no other user can occupy it.
constexpr std::string_view kRegistryPrefix = "diskbound-locks";

bool IsOwnRegularFile(const std::filesystem::path& path) {
  struct stat attributes{};
  return lstat(path.c_str(), &attributes) == 0 && S_ISREG(attributes.st_mode) &&
         attributes.st_uid == geteuid();
}

std::set<uint64_t> ReadInodeNumbers(const std::filesystem::path& path) {
  const std::string contents = ReadTextFile(path).value_or("");
  std::set<uint64_t> inode_numbers;
  uint64_t entry = 0;
  for (size_t offset = 0; offset + sizeof(entry) <= contents.size(); offset += sizeof(entry)) {
    std::memcpy(&entry, &contents[offset], sizeof(entry));
    inode_numbers.insert(entry);
  }
  inode_numbers.erase(0);
  return inode_numbers;
}

}  // namespace

Result<bool> PreviousMount::HasLockHolder(pid_t process_id) const {
  ASSIGN_OR_RETURN(const std::vector<ProcessDescriptor> descriptors,
                   ListDescriptors(process_id, device, inode_numbers));
  return !descriptors.empty() && IsOwnRegularFile(registry_path);
}

LockRegistry::LockRegistry(uint64_t volume_key, std::string_view node_name, std::string device)
    : node_hash_(fmt::format(
          "{:016x}", ComputeChecksum(Bytes(node_name.begin(), node_name.end()), volume_key))),
      device_(std::move(device)) {}

LockRegistry::~LockRegistry() {
  if (descriptor_ >= 0) {
    close(descriptor_);
    if (entry_indexes_.empty()) {
      unlink(path_.c_str());
    }
  }
}

std::vector<PreviousMount> LockRegistry::LoadPreviousMounts() const {
  std::vector<PreviousMount> mounts;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(kRegistryDirectory, error);
       entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    const std::filesystem::path& path = entry->path();
    const std::vector<std::string> parts = absl::StrSplit(path.filename().string(), '.');
    if (parts.size() != 4 || parts[0] != kRegistryPrefix || !IsOwnRegularFile(path)) {
      continue;
    }
    if (parts[2] == device_) {
      unlink(path.c_str());
    } else if (parts[1] == node_hash_) {
      mounts.push_back({path, parts[2], ReadInodeNumbers(path)});
    }
  }
  return mounts;
}

Status LockRegistry::WriteEntry(size_t index, uint64_t inode_number) {
  if (descriptor_ < 0) {
    path_ =
        fmt::format("{}/{}.{}.{}.XXXXXX", kRegistryDirectory, kRegistryPrefix, node_hash_, device_);
    descriptor_ = mkostemp(path_.data(), O_CLOEXEC);
  }
  if (descriptor_ < 0 || pwrite(descriptor_, &inode_number, sizeof(inode_number),
                                static_cast<off_t>(index * sizeof(inode_number))) < 0) {
    return MakeSystemError("write", path_);
  }
  return {};
}

Status LockRegistry::AddLock(FileHandle handle, uint64_t inode_number) {
  if (entry_indexes_.contains(handle)) {
    return {};
  }
  if (free_indexes_.empty()) {
    free_indexes_.push_back(entry_indexes_.size());
  }
  RETURN_IF_ERROR(WriteEntry(free_indexes_.back(), inode_number));
  entry_indexes_[handle] = free_indexes_.back();
  free_indexes_.pop_back();
  return {};
}

void LockRegistry::RemoveLock(FileHandle handle) {
  if (const auto entry = entry_indexes_.extract(handle)) {
    // The entry's page exists, so this needs no space.
    std::ignore = WriteEntry(entry.mapped(), 0);
    free_indexes_.push_back(entry.mapped());
  }
}

}  // namespace diskbound
