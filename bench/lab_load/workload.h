// The lab's load: tiles, scenes and scratch files, which peers read and delete.
#pragma once

#include <deque>
#include <random>

#include "base/task_group.h"
#include "bench/lab_load/report.h"
#include "bench/lab_load/virtual_mount.h"

namespace diskbound::lab_load {

class Workload {
 public:
  Workload(Runtime& runtime, BlockDevice& device, const Options& options);

  // Also creates the directories, below `top_directory_name`.
  Task<> MountNodes(std::string top_directory_name);
  Task<> UnmountNodes();
  Filesystem& GetFilesystem() { return GetLiveNode(0).mount.GetFilesystem(); }

  // Writes filler files, and then replaces random tiles and scenes.
  Task<> AgeVolume();

  Task<> PublishInitialTiles();
  void StartLoad();
  Task<> StopLoad();
  // Verifies a sample of the remaining tiles and the end of each remaining scene.
  Task<> VerifyFiles();
  LoadStatistics TakeStatistics() { return std::exchange(statistics_, {}); }

 private:
  struct LoadNode {
    LoadNode(Runtime& runtime, BlockDevice& device, const Options& options, size_t index)
        : mount(runtime, device, options, index),
          tile_threads(runtime, options.thread_count),
          scratch_threads(runtime, 2),
          scene_threads(runtime, options.scene_thread_count) {}

    VirtualMount mount;
    Semaphore tile_threads;
    Semaphore scratch_threads;
    Semaphore scene_threads;
    // One for each tile thread that is idle.
    std::vector<Directory> staging_directories;
    // The scenes that this node is verifying.
    size_t scene_backlog_count = 0;
    bool is_dead = false;
  };
  using FileHandler = Task<> (Workload::*)(LoadNode& node);

  Task<> RunOnAllNodes(std::function<Task<>(LoadNode&)> function);
  // Returns the node of the host at `index` modulo their count, or another one while that is dead.
  LoadNode& GetLiveNode(size_t index);
  LoadNode& SelectPeer(const LoadNode& node);
  [[nodiscard]] size_t CountSceneBacklog() const;
  uint64_t GenerateSize(double mean_size);
  const Directory& SelectTileDirectory();
  FileRecord PlanTile();
  // Creates a sibling of `current_directories_[index]`, which takes its index.
  Task<> ReplaceDirectory(size_t index);
  // Sets the ids in `directory`, which is one of `tile_directories_`.
  Task<> CreateLazyDirectory(LoadNode& node, const Directory& directory);
  Task<StepDurations> PublishFile(LoadNode& node, FileRecord file);
  Task<StepDurations> PublishTile(LoadNode& node, FileRecord file);
  Task<> VerifyScene(VirtualMount& mount, FileRecord file);

  // Calls `handler` `rate` times a second, for the first `node_count` nodes in turn.
  Task<> RunOpenLoop(double rate, size_t node_count, FileHandler handler);
  Task<> RunClosedLoop(LoadNode& node);
  Task<> RunKills();
  Task<> RunSnapshots();
  Task<> RemoveTileTree();
  Task<> RunReadStreams();
  Task<> RunReadStream(LoadNode& node, std::vector<FileRecord> scenes);
  Task<> RunLister(LoadNode& node);
  Task<> ProcessTile(LoadNode& node);
  Task<> ProcessScratchFile(LoadNode& node);
  Task<> ProcessScene(LoadNode& node);

  Runtime& runtime_;
  const Options& options_;
  std::mt19937_64 random_{runtime_.GenerateRandom()};
  BlockDevice& device_;
  // The latest node of each host.
  std::vector<std::unique_ptr<LoadNode>> nodes_;
  // Suspended tasks still refer to these.
  std::vector<std::unique_ptr<LoadNode>> replaced_nodes_;
  // Includes those that have been replaced.
  std::deque<Directory> tile_directories_;
  std::vector<const Directory*> current_directories_;
  std::discrete_distribution<size_t> directory_distribution_;
  // The directory that has all tiles below it.
  InodeId pyramid_id_;
  // The top of the tree for Options::removed_tile_count, and then its subdirectories.
  std::vector<Directory> removed_directories_;
  Directory scene_directory_;
  Directory scratch_directory_;
  std::deque<FileRecord> tiles_;
  std::deque<FileRecord> scenes_;
  uint64_t next_file_number_ = 100'000;
  bool is_started_ = false;
  bool is_stopping_ = false;
  LoadStatistics statistics_;
  TaskGroup tasks_{runtime_};
};

}  // namespace diskbound::lab_load
