// A real node, called with the requests and under the locks that the kernel uses for a FUSE mount.
#pragma once

#include "base/synchronization.h"
#include "bench/lab_load/options.h"
#include "bench/lab_load/virtual_lun.h"
#include "node/api/filesystem.h"

namespace diskbound::lab_load {

// Prints `message` and ends the process with exit status 1.
[[noreturn]] void ExitWithFailure(const std::string& message);

template <typename Value>
Value RequireSuccess(Result<Value> result) {
  if (!result) {
    ExitWithFailure(result.error().ToString());
  }
  if constexpr (!std::is_void_v<Value>) {
    return std::move(*result);
  }
}

struct Directory {
  InodeId id;
  // The entries from the root to this directory.
  std::vector<EntryName> path;
  // For Options::tiles_per_directory.
  mutable size_t planned_tile_count = 0;
  mutable size_t unlinked_tile_count = 0;
  mutable bool is_replaced = false;
};

struct FileRecord {
  [[nodiscard]] EntryName GetEntry() const;
  [[nodiscard]] uint64_t GetWord(uint64_t offset) const;

  const Directory* directory = nullptr;
  uint64_t number = 0;
  // A multiple of 8.
  uint64_t size = 0;
  bool is_filler = false;
};

// The steps of a publish. "lock" is the wait for the kernel's directory locks.
inline constexpr std::array kStepNames = {"admission", "walk", "lock", "lookup",  "create", "write",
                                          "fsync",     "walk", "lock", "lookups", "rename"};
using StepDurations = std::array<Duration, kStepNames.size()>;

// Any failed call or wrong byte ends the process.
class VirtualMount final : private Host {
 public:
  VirtualMount(Runtime& runtime, BlockDevice& device, const Options& options, size_t index);

  Filesystem& GetFilesystem() { return filesystem_; }

  Task<> Mount();
  // Its running calls never return.
  void KillNode() { link_.Disconnect(); }
  // Succeeds if the directory exists.
  Task<Directory> CreateDirectory(Directory parent, std::string name);
  // Returns `directory`, of which only the names are known. If an open in it fails, creates it and
  // its missing ancestors first.
  Task<Directory> CreateMissingDirectories(Directory directory);
  // Creates `temporary_name` in `temporary_directory`, writes, syncs and renames it. Adds the bytes
  // to `written_size` as it writes them.
  Task<StepDurations> PublishFile(FileRecord file, const Directory& temporary_directory,
                                  std::string temporary_name, uint64_t& written_size);
  // Verifies the bytes from `offset` on, which is a multiple of kBlockSize.
  Task<> VerifyFile(FileRecord file, uint64_t offset, uint64_t& read_size);
  Task<> UnlinkFile(FileRecord file);
  Task<> RemoveDirectory(const Directory& directory);
  Task<> ListDirectory(const Directory& directory);
  Task<> LookUpAbsentName(const Directory& directory);

 private:
  struct WalkedPath {
    const Directory& directory;
    std::string name;
    bool changes_entry = false;
    std::optional<int> open_flags{};
  };

  [[nodiscard]] ProcessIdentity GetIdentity() const override {
    return {host_id_, host_id_, 1, start_time_};
  }
  [[nodiscard]] bool IsRunning(const ProcessIdentity& /*process*/) const override { return false; }

  [[nodiscard]] PathHint MakeHint(const WalkedPath& path) const;
  // Starts a system call with the path arguments `paths`. The result may be null.
  PathWalkPointer BeginWalk(std::initializer_list<WalkedPath> paths);
  Task<Result<Attributes>> LookUpEntry(EntryName entry, PathWalkPointer walk = nullptr);
  Task<> CheckPermissions(InodeId directory, PathWalkPointer walk);
  Task<> WalkPath(const Directory& directory, PathWalkPointer walk);
  // Like WalkPath, with only the names of `directory`. Returns nothing if one of them is missing.
  Task<std::optional<Directory>> WalkNames(const Directory& directory, PathWalkPointer walk);
  // Calls mkdir(2) for the names of `directory`, and after ENOENT first for its parent.
  Task<Directory> CreateDirectoryRecursively(Directory directory);
  Task<Semaphore::Permit> LockDirectory(InodeId id);
  Task<> WriteFile(const FileRecord& file, FileHandle handle, uint64_t& written_size);

  Runtime& runtime_;
  const Options& options_;
  const uint64_t host_id_;
  const uint64_t start_time_ = runtime_.Now().count();
  const Credentials caller_;
  VirtualLink link_;
  Filesystem filesystem_;
  std::map<InodeId, Semaphore> directory_locks_;
  // The kernel runs one rename between directories at a time.
  Semaphore rename_lock_{runtime_, 1};
};

}  // namespace diskbound::lab_load
