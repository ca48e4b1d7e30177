// The check of regular files with one link. They are nearly all of a large volume, and apart from
// the set of owned blocks each can be checked by itself, on any thread.
#pragma once

#include "tools/fsck/analysis.h"

namespace diskbound {

struct PlainFile {
  enum class State : uint8_t {
    // The inode is something else, or has been seen before. Nothing was marked or reported.
    kUnchecked,
    kChecked,
    kDamagedTree,
  };

  const std::shared_ptr<PathNode>& directory;
  // Its inode's block must be allocatable.
  const DirectoryEntry& entry;
  State state = State::kUnchecked;
  // Set only if no problem was reported during its check.
  std::optional<uint64_t> intact_block_count;
};

class PlainFileCheck {
 public:
  explicit PlainFileCheck(Analysis& analysis);

  // Sets each PlainFile::state. Counts the files' blocks, but not their inodes.
  Task<Status> Check(std::vector<PlainFile>& files);
  // Moves the workers' findings to the analysis. No call of Check may be running.
  void CollectFindings();

 private:
  struct Worker {
    Worker(const CheckWorker& check_worker, const Analysis& parent, const CheckOptions& options);

    const CheckWorker& thread;
    AdminVolume volume;
    Analysis analysis;
    size_t batch_count = 0;
  };

  // Passes the checked `file` to Analysis::verified_files.
  Task<Status> RecordResult(const PlainFile& file);

  Analysis& analysis_;
  // For a repair without threads, so that the files' marks stay apart from the others.
  CheckWorker own_thread_;
  CheckOptions worker_options_;
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace diskbound
