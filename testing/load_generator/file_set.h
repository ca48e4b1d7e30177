// Files of one kind (tiles, scenes or scratch files): their names, sizes and contents, and the
// record of which of them must exist.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <limits>

#include "testing/load_generator/file_pool.h"
#include "testing/load_generator/phase.h"

namespace diskbound::bench {

inline constexpr uint64_t kUnlimited = std::numeric_limits<int64_t>::max();
inline constexpr size_t kMinPyramidDepth = 3;

enum class Layout : uint8_t {
  // Z/X/Y, with the Z/X directories chosen by a Zipf distribution and created on first use.
  kPyramid,
  // One directory, named after the set.
  kFlat,
};

enum class Publication : uint8_t {
  // Temporary name in the target directory, write, fsync, close, rename.
  kRename,
  // The same, with a temporary name that is unrelated to the final one, as from mkstemp.
  kRandomNameRename,
  // The same, with the temporary name in a directory of the writing thread.
  kStagedRename,
  // Final name, write, close.
  kClose,
};

enum class Interface : uint8_t {
  // As Publication says.
  kNamedFile,
  // O_TMPFILE, write, fsync, linkat, close.
  kUnnamedFile,
  kLibrary,
};

struct FileSetOptions {
  std::string name;
  Layout layout = Layout::kFlat;
  size_t pyramid_directory_count = 1023;
  // The directories in the path of a pyramid's file, the run's own included.
  size_t pyramid_depth = kMinPyramidDepth;
  Publication publication = Publication::kRename;
  Interface interface = Interface::kNamedFile;
  // Files per call of the client library.
  size_t batch_size = 32;
  uint64_t mean_size = 32 << 10;
  // Otherwise sizes are log-normal.
  bool is_size_fixed = false;
  uint64_t request_size = kDefaultRequestSize;
  // Whether new files wait in GetUnreadFiles() before they move to GetFiles().
  bool has_concurrent_read_back = false;
  // The deleters leave this much.
  uint64_t retained_bytes = kUnlimited;
  // The share of a file that is verified before it is deleted.
  double sample_percent = 100;
  // The share of the files that are verified at all before they are deleted.
  double verified_deletion_percent = 100;
  // See FileContent.
  bool is_sparse = false;
  // Whether a writer starts its file again, under the same names, after an error of the kind that a
  // fault causes. Every planned file must then exist, and no temporary name.
  bool retries_writes = false;
};

// Thread-safe. Every function reports what goes wrong to the Benchmark. Files are read and deleted
// by nodes other than their writer.
class FileSet {
 public:
  FileSet(Benchmark& benchmark, FileSetOptions options);

  [[nodiscard]] Benchmark& GetBenchmark() const { return benchmark_; }
  [[nodiscard]] const FileSetOptions& GetOptions() const { return options_; }
  [[nodiscard]] std::string GetPath(const FileRecord& file) const;
  FilePool& GetFiles() { return files_; }
  FilePool& GetUnreadFiles() { return unread_files_; }
  // The size of the files that are published and not yet deleted.
  [[nodiscard]] uint64_t GetLiveBytes() const { return live_bytes_; }

  // Chooses the name and size of a new file.
  FileRecord PlanFile(Worker& worker);
  // Writes `file` and adds it to the set. Returns false after an error. `batch_status` is
  // its result from WriteBatch, which then counts as the first attempt.
  bool Publish(Worker& worker, FileRecord file, std::optional<Status> batch_status = std::nullopt);
  // Writes `files` with one call of the client library. Publish must follow for each.
  std::vector<Status> WriteBatch(Mount& mount, std::span<const FileRecord> files,
                                 bool is_retry = false) const;
  // Publishes new contents under the name of a random file of the set.
  void ReplaceFile(Worker& worker, OperationLog& log);
  // Lists a directory, which it chooses as PlanFile does.
  void ListDirectory(Worker& worker, OperationLog& log);
  // Moves a file taken from GetUnreadFiles() to GetFiles(), verifying it.
  void ReadBack(FileRecord file, OperationLog& log);
  // Verifies and deletes a file taken from GetFiles(). Returns false, and returns the file to the
  // set, if no node could do that.
  bool Delete(FileRecord file, OperationLog& log);

  // Runs two phases: reads every file in full, then checks that the directories list exactly the
  // files of the set. No other phase may be running.
  void VerifyAll(Json& report);

 private:
  [[nodiscard]] size_t GetDirectoryCount() const { return cumulative_weights_.size(); }
  [[nodiscard]] size_t ChooseDirectory(Worker& worker) const;
  [[nodiscard]] std::string GetDirectoryPath(size_t directory_index) const;
  [[nodiscard]] FileContent GetContent(const FileRecord& file) const;
  Status WriteAndRename(Mount& mount, const FileRecord& file, const std::string& path,
                        const std::string& temporary_path, bool is_retry);
  // Returns whether a node gave an answer, right or wrong.
  bool Verify(FileRecord& file, double sample_percent, OperationLog* log);
  void VerifyListing(size_t directory_index, const std::vector<const FileRecord*>& files,
                     OperationLog& log);
  void AddUncertainPath(const std::string& path);

  Benchmark& benchmark_;
  const FileSetOptions options_;
  const uint64_t first_key_;
  std::vector<double> cumulative_weights_;
  std::atomic<uint64_t> next_number_ = 0;
  std::atomic<uint64_t> live_bytes_ = 0;
  FilePool files_;
  FilePool unread_files_{0};

  std::mutex uncertain_paths_mutex_;
  // Paths that a failed operation may have left behind.
  absl::flat_hash_set<std::string> uncertain_paths_;
};

}  // namespace diskbound::bench
