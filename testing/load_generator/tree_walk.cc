#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <condition_variable>
#include <map>

#include "testing/load_generator/workloads.h"

namespace diskbound::bench {
namespace {

enum class WalkKind : uint8_t { kList, kStat, kRemove };

// File sizes by name.
using ExpectedFiles = absl::flat_hash_map<std::string, uint64_t>;
// By path. The root has the empty path, and the others end with a slash.
using ExpectedTree = absl::flat_hash_map<std::string, ExpectedFiles>;

ExpectedTree BuildExpectedTree(FileSet& files) {
  ExpectedTree tree;
  for (const FileRecord& file : files.GetFiles().CopyFiles()) {
    const std::string path = files.GetPath(file);
    const size_t name_start = path.rfind('/') + 1;
    tree[path.substr(0, name_start)][path.substr(name_start)] = file.size;
  }
  return tree;
}

// One traversal by any number of threads, checked against the expected files. Like find, du and
// rm, it names each file relative to a descriptor of its directory.
class TreeWalker {
 public:
  TreeWalker(WalkKind kind, ExpectedTree tree, Benchmark& benchmark, OperationLog& log)
      : kind_(kind), unvisited_(std::move(tree)), benchmark_(benchmark), log_(log) {}

  // Visits directories until none is left. Any number of threads may call it at once.
  Status Walk(size_t node_index) {
    Instant previous_end = GetTime();
    std::unique_lock lock(mutex_);
    while (true) {
      changed_.wait(lock, [&] { return !queue_.empty() || busy_count_ == 0; });
      if (queue_.empty()) {
        return {};
      }
      const std::shared_ptr<Directory> directory = queue_.extract(queue_.begin()).mapped();
      auto expected = unvisited_.extract(directory->path);
      ++busy_count_;
      lock.unlock();
      const Status status =
          VisitDirectory(node_index, directory,
                         expected ? std::move(expected.mapped()) : ExpectedFiles(), previous_end);
      lock.lock();
      --busy_count_;
      changed_.notify_all();
      RETURN_IF_ERROR(status);
    }
  }

  // Call it once every Walk() has returned.
  [[nodiscard]] Status CheckAllVisited() const {
    if (!unvisited_.empty()) {
      return MakeError(kWrongContent, "the walk missed {} directories, such as {}",
                       unvisited_.size(), unvisited_.begin()->first);
    }
    return {};
  }

 private:
  struct Directory {
    std::shared_ptr<Directory> parent;
    std::string path;
    // Its own visit, and the subtrees that are not finished.
    std::atomic<size_t> unfinished_count = 1;
  };

  Status VisitDirectory(size_t node_index, const std::shared_ptr<Directory>& directory,
                        ExpectedFiles expected, Instant& previous_end) {
    Mount& mount = benchmark_.GetMount(node_index);
    ASSIGN_OR_RETURN(const std::unique_ptr<Mount> opened,
                     Mount::Open(mount.GetPath() / directory->path, ""));
    // The three programs read the attributes of every directory.
    RETURN_IF_ERROR(opened->GetFileSize("."));
    ASSIGN_OR_RETURN(const std::vector<DirectoryEntry> entries, opened->ListDirectory("."));
    for (const DirectoryEntry& entry : entries) {
      if (entry.is_directory) {
        ++directory->unfinished_count;
        const std::string path = directory->path + entry.name + "/";
        const std::lock_guard lock(mutex_);
        queue_[path] = std::make_shared<Directory>(directory, path);
        changed_.notify_one();
        continue;
      }
      RETURN_IF_ERROR(VisitFile(*opened, entry.name, expected));
      const Instant now = GetTime();
      log_.Record(node_index, std::exchange(previous_end, now), now);
    }
    if (!expected.empty()) {
      return MakeError(kWrongContent, "the walk missed {} files, such as {}{}", expected.size(),
                       directory->path, expected.begin()->first);
    }
    for (Directory* finished = directory.get();
         kind_ == WalkKind::kRemove && finished != nullptr && --finished->unfinished_count == 0;
         finished = finished->parent.get()) {
      RETURN_IF_ERROR(mount.RemoveDirectory(finished->path));
    }
    return {};
  }

  Status VisitFile(Mount& directory, const std::string& name, ExpectedFiles& unvisited) const {
    const auto expected = unvisited.extract(name);
    if (expected.empty()) {
      return MakeError(kWrongContent, "{} is listed twice or should not exist",
                       (directory.GetPath() / name).native());
    }
    if (kind_ == WalkKind::kStat) {
      ASSIGN_OR_RETURN(const uint64_t size, directory.GetFileSize(name));
      if (size != expected.mapped()) {
        return MakeError(kWrongContent, "{} has size {}, expected {}",
                         (directory.GetPath() / name).native(), size, expected.mapped());
      }
    }
    return kind_ == WalkKind::kRemove ? directory.Unlink(name) : Status();
  }

  const WalkKind kind_;
  ExpectedTree unvisited_;
  Benchmark& benchmark_;
  OperationLog& log_;

  // Guards `unvisited_` and the members below.
  std::mutex mutex_;
  std::condition_variable changed_;
  // By path. The low zoom levels have the largest directories, which should not start last.
  std::map<std::string, std::shared_ptr<Directory>> queue_{{"", std::make_shared<Directory>()}};
  size_t busy_count_ = 0;
};

}  // namespace

Status RunTreeWalk(Benchmark& benchmark, TransferWorkloadOptions options, Json& report) {
  // Each walk runs on a node that has neither written nor walked the tree, if there are enough.
  constexpr size_t kWalkCount = 3;
  const size_t node_count = benchmark.GetNodeCount();
  options.load.node_count = node_count - std::min(node_count - 1, kWalkCount);
  FileSet files(benchmark, options.files);
  Phase write_phase(benchmark, "write");
  AddWriteLoad(write_phase, files, options.load, {});
  write_phase.Run(report);

  const ExpectedTree tree = BuildExpectedTree(files);
  size_t walk_count = 0;
  const auto walk = [&](const std::string& name, WalkKind kind) {
    Phase phase(benchmark, name);
    const size_t node_index = node_count - 1 - walk_count++ % node_count;
    TreeWalker walker(kind, tree, benchmark, phase.AddLog("files", {}));
    phase.AddWorkers(Phase::kAnyNode, benchmark.GetOptions().threads_per_node, [&](Worker& worker) {
      // A removal is not cold anyway, and one node's orphan queue would limit all of its threads.
      const size_t offset = kind == WalkKind::kRemove ? worker.index : 0;
      benchmark.Require(walker.Walk((node_index + offset) % node_count));
    });
    phase.Run(report);
    if (!benchmark.IsAborted()) {
      benchmark.Require(walker.CheckAllVisited());
    }
  };
  walk("list", WalkKind::kList);
  walk("stat", WalkKind::kStat);
  // This warms every node, but a later check is impossible.
  files.VerifyAll(report);
  walk("remove", WalkKind::kRemove);
  if (!benchmark.IsAborted() && !HasErrorCode(benchmark.GetMount(0).GetFileSize(""), ENOENT)) {
    benchmark.ReportFailure("the tree is visible after its removal");
  }
  return {};
}

}  // namespace diskbound::bench
