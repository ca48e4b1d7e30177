#include "frontend/locks/lock_registry.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <glob.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>

#include "base/text_file.h"

namespace diskbound {
namespace {

constexpr std::string_view kRegistryDirectory = "/dev/shm";
// A file's name is PREFIX.NODE_HASH.DEVICE.VOLUME_HASH-LUN_ID-RANDOM, so that no other user can
// occupy it.
constexpr std::string_view kRegistryPrefix = "diskbound-locks";
// The file of a mount becomes read-only once its pages have been invalidated for the last time.
constexpr mode_t kInvalidatedPagesMode = S_IRUSR;

bool HasInvalidatedPagesMode(const std::filesystem::path& path) {
  struct stat attributes{};
  return lstat(path.c_str(), &attributes) == 0 &&
         (attributes.st_mode & ALLPERMS) == kInvalidatedPagesMode;
}

bool IsOwnRegularFile(const std::filesystem::path& path) {
  struct stat attributes{};
  return lstat(path.c_str(), &attributes) == 0 && S_ISREG(attributes.st_mode) &&
         attributes.st_uid == geteuid();
}

std::string HashRegistryName(std::string_view name, uint64_t volume_key) {
  return fmt::format("{:016x}", ComputeChecksum(Bytes(name.begin(), name.end()), volume_key));
}

// Whether the node process that wrote the list at `path` has ended.
bool HasRegistryOwnerEnded(const std::filesystem::path& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  const bool has_ended = flock(descriptor, LOCK_SH | LOCK_NB) == 0;
  close(descriptor);
  return has_ended;
}

std::vector<InspectedHandle> ReadHandlesOfLockedFiles(const std::filesystem::path& path) {
  constexpr size_t kShortEntrySize = offsetof(LockRegistry::Entry, origin);
  // So release 0.4.0 finds each entry of a newer file.
  static_assert(sizeof(LockRegistry::Entry) % kShortEntrySize == 0);
  static_assert(std::has_unique_object_representations_v<LockRegistry::Entry>);
  const bool has_lun_id = std::ranges::count(path.extension().native(), '-') > 1;
  const size_t entry_size = has_lun_id ? sizeof(LockRegistry::Entry) : kShortEntrySize;
  const std::string contents = ReadTextFile(path).value_or("");
  std::vector<InspectedHandle> handles;
  std::set<uint64_t> locked_files;
  LockRegistry::Entry entry;
  for (size_t offset = 0; offset + entry_size <= contents.size(); offset += entry_size) {
    std::memcpy(&entry, &contents[offset], entry_size);
    handles.push_back({entry.inode_number,
                       entry.has_lock != 0,
                       {.opener = entry.opener,
                        .locker = entry.locker,
                        .origin = entry.origin,
                        .last_lock = entry.last_lock},
                       kPreviousMountHandle,
                       entry.is_ambiguous != 0});
    if (entry.has_lock != 0) {
      locked_files.insert(entry.inode_number);
    }
  }
  std::erase_if(handles, [&](const InspectedHandle& handle) {
    return !locked_files.contains(handle.inode_number);
  });
  return handles;
}

}  // namespace

LockRegistry::LockRegistry(uint64_t volume_key, std::string_view node_name, std::string device,
                           uint64_t lun_id)
    : volume_hash_(HashRegistryName(kRegistryPrefix, volume_key)),
      lun_prefix_(fmt::format("{}-{:016x}", volume_hash_, lun_id)),
      node_hash_(HashRegistryName(node_name, volume_key)),
      device_(std::move(device)) {}

LockRegistry::~LockRegistry() {
  if (descriptor_ >= 0) {
    close(descriptor_);
    if (std::ranges::count(entries_, 1, &Entry::has_lock) == 0) {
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
      continue;
    }
    const bool has_node_name = parts[1] == node_hash_;
    if ((has_node_name && parts[3].starts_with(lun_prefix_)) ||
        (parts[3].starts_with(volume_hash_) && HasRegistryOwnerEnded(path))) {
      std::vector<InspectedHandle> handles = ReadHandlesOfLockedFiles(path);
      if (has_node_name || !handles.empty()) {
        mounts.push_back({path, parts[2], std::move(handles)});
      }
    }
  }
  return mounts;
}

std::set<std::string> LockRegistry::ListEndedMountDevices() const {
  std::set<std::string> devices;
  for (const PreviousMount& mount : LoadPreviousMounts()) {
    if (HasRegistryOwnerEnded(mount.registry_path) &&
        !HasInvalidatedPagesMode(mount.registry_path)) {
      devices.insert(mount.device);
    }
  }
  return devices;
}

void LockRegistry::RecordInvalidatedPages(const std::string& device) {
  glob_t paths{};
  glob(fmt::format("{}/{}.*.{}.*", kRegistryDirectory, kRegistryPrefix, device).c_str(), 0, nullptr,
       &paths);
  for (const char* const path : std::span(paths.gl_pathv, paths.gl_pathc)) {
    if (IsOwnRegularFile(path)) {
      chmod(path, kInvalidatedPagesMode);
    }
  }
  globfree(&paths);
}

Status LockRegistry::CreateFile() {
  if (descriptor_ >= 0) {
    return {};
  }
  // Without its flock, the file would look like that of an ended mount.
  constexpr std::string_view kSuffix = ".new";
  std::string new_path = fmt::format("{}/{}.{}.{}.{}-XXXXXX{}", kRegistryDirectory, kRegistryPrefix,
                                     node_hash_, device_, lun_prefix_, kSuffix);
  const int descriptor = mkostemps(new_path.data(), kSuffix.size(), O_CLOEXEC);
  path_ = new_path.substr(0, new_path.size() - kSuffix.size());
  if (descriptor < 0) {
    return MakeSystemError("create", path_);
  }
  if (flock(descriptor, LOCK_EX) != 0 || rename(new_path.c_str(), path_.c_str()) != 0) {
    const Status status = MakeSystemError("create", path_);
    unlink(new_path.c_str());
    close(descriptor);
    return status;
  }
  descriptor_ = descriptor;
  return {};
}

Status LockRegistry::WriteEntry(size_t index, const Entry& entry) {
  RETURN_IF_ERROR(CreateFile());
  if (pwrite(descriptor_, &entry, sizeof(entry), static_cast<off_t>(index * sizeof(entry))) < 0) {
    return MakeSystemError("write", path_);
  }
  entries_[index] = entry;
  return {};
}

Status LockRegistry::SetEntry(FileHandle handle, const Entry& entry) {
  if (!HasEntry(handle)) {
    if (free_indexes_.empty()) {
      free_indexes_.push_back(entries_.size());
      entries_.emplace_back();
    }
    entry_indexes_[handle] = free_indexes_.back();
    free_indexes_.pop_back();
  }
  const size_t index = entry_indexes_[handle];
  return entries_[index] == entry ? Status() : WriteEntry(index, entry);
}

void LockRegistry::RemoveEntry(FileHandle handle) {
  if (const auto index = entry_indexes_.extract(handle)) {
    // An entry that has been written needs no more space.
    std::ignore = WriteEntry(index.mapped(), {});
    free_indexes_.push_back(index.mapped());
  }
}

}  // namespace diskbound
