#include "testing/load_generator/file_set.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace diskbound::bench {
namespace {

// With this shape, 98% of the sizes are between 0.11 and 4.7 times the mean.
constexpr double kSizeSigma = 0.8;
constexpr double kMaxSizeFactor = 32;
// Odd, so that different numbers give different temporary names.
constexpr uint32_t kNameMultiplier = 0x9e3779b1;
constexpr Duration kRetryDelay = std::chrono::milliseconds(100);
constexpr Duration kRetryTimeout = std::chrono::minutes(15);

// Starts with the deepest directory, as Python's os.makedirs does.
Status CreateParents(Mount& mount, std::string_view path) {
  const size_t end = path.rfind('/');
  if (end == std::string_view::npos) {
    return {};
  }
  const std::string_view parent = path.substr(0, end);
  Status status = mount.CreateDirectory(parent);
  if (HasErrorCode(status, ENOENT)) {
    RETURN_IF_ERROR(CreateParents(mount, parent));
    status = mount.CreateDirectory(parent);
  }
  return HasErrorCode(status, EEXIST) ? Status() : status;
}

// Calls `operation`. If the parent directories of `path` are missing, creates them and repeats it.
template <typename Operation>
Status CallWithParents(Mount& mount, std::string_view path, Operation operation) {
  if (Status status = operation(); !HasErrorCode(status, ENOENT)) {
    return status;
  }
  RETURN_IF_ERROR(CreateParents(mount, path));
  return operation();
}

}  // namespace

FileSet::FileSet(Benchmark& benchmark, FileSetOptions options)
    : benchmark_(benchmark),
      options_(std::move(options)),
      first_key_(benchmark.DeriveSeed()),
      files_(options_.retained_bytes) {
  const size_t count = options_.layout == Layout::kFlat ? 1 : options_.pyramid_directory_count;
  double total_weight = 0;
  for (size_t rank = 1; rank <= count; ++rank) {
    total_weight += 1.0 / rank;
    cumulative_weights_.push_back(total_weight);
  }
}

std::string FileSet::GetDirectoryPath(size_t directory_index) const {
  if (options_.layout == Layout::kFlat) {
    return options_.name;
  }
  // Zoom level Z has 2^Z columns.
  const size_t rank = directory_index + 1;
  std::string path;
  for (size_t depth = kMinPyramidDepth; depth < options_.pyramid_depth; ++depth) {
    path += "level/";
  }
  return path + fmt::format("{}/{}", std::bit_width(rank) - 1, rank - std::bit_floor(rank));
}

std::string FileSet::GetPath(const FileRecord& file) const {
  return fmt::format("{}/{}.tif", GetDirectoryPath(file.directory_index), file.number);
}

FileContent FileSet::GetContent(const FileRecord& file) const {
  return {.key = first_key_ + file.number + (uint64_t{file.version} << 48),
          .size = file.size,
          .is_sparse = options_.is_sparse};
}

size_t FileSet::ChooseDirectory(Worker& worker) const {
  const double weight =
      std::uniform_real_distribution<double>(0, cumulative_weights_.back())(worker.random);
  return std::ranges::lower_bound(cumulative_weights_, weight) - cumulative_weights_.begin();
}

FileRecord FileSet::PlanFile(Worker& worker) {
  FileRecord file{.number = next_number_++,
                  .size = options_.mean_size,
                  .writer_node = static_cast<uint16_t>(worker.node_index)};
  file.directory_index = ChooseDirectory(worker);
  if (!options_.is_size_fixed) {
    std::lognormal_distribution<double> factor(-kSizeSigma * kSizeSigma / 2, kSizeSigma);
    file.size = std::ceil(options_.mean_size * std::min(factor(worker.random), kMaxSizeFactor));
  }
  return file;
}

bool FileSet::Publish(Worker& worker, FileRecord file, std::optional<Status> batch_status) {
  Instant start = GetTime();
  const Instant retry_deadline = start + kRetryTimeout;
  const std::string path = GetPath(file);
  std::string temporary_path = path;
  if (options_.publication == Publication::kRename) {
    temporary_path += ".tmp";
  } else if (options_.publication == Publication::kRandomNameRename) {
    temporary_path = fmt::format("{}/tmp{:08x}", GetDirectoryPath(file.directory_index),
                                 static_cast<uint32_t>(file.number) * kNameMultiplier);
  } else if (options_.publication == Publication::kStagedRename) {
    temporary_path = fmt::format("{}-staging-{}/{}.tmp", options_.name, worker.index, file.number);
  }
  Status status =
      batch_status && !HasErrorCode(*batch_status, ENOENT)
          ? *batch_status
          : WriteAndRename(worker.mount, file, path, temporary_path, /*is_retry=*/false);
  while (!status && options_.retries_writes && !benchmark_.IsAborted()) {
    benchmark_.ReportError(worker.node_index, start, status.error());
    if (start > retry_deadline) {
      benchmark_.Abort(
          fmt::format("cannot publish {} within {} s", path, ToSeconds(kRetryTimeout)));
    }
    SleepUntil(GetTime() + kRetryDelay);
    start = GetTime();
    status = WriteAndRename(worker.mount, file, path, temporary_path, /*is_retry=*/true);
  }
  if (!status) {
    benchmark_.ReportError(worker.node_index, start, status.error());
    AddUncertainPath(temporary_path);
    AddUncertainPath(path);
    file.may_be_absent = true;
  }
  // Without a rename, a failed write may leave a partial file.
  if (status || options_.publication != Publication::kClose) {
    live_bytes_ += file.size;
    (options_.has_concurrent_read_back ? unread_files_ : files_).Add(file);
  }
  return status.has_value();
}

std::vector<Status> FileSet::WriteBatch(Mount& mount, std::span<const FileRecord> files,
                                        bool is_retry) const {
  std::vector<PublishedFile> batch;
  for (const FileRecord& file : files) {
    batch.push_back({GetPath(file), GetContent(file), is_retry || file.version > 0});
  }
  return mount.PublishFiles(batch);
}

Status FileSet::WriteAndRename(Mount& mount, const FileRecord& file, const std::string& path,
                               const std::string& temporary_path, bool is_retry) {
  const bool has_rename = options_.publication != Publication::kClose;
  const TransferOptions transfer{
      .request_size = options_.request_size, .is_synchronized = has_rename, .truncates = is_retry};
  if (options_.interface == Interface::kLibrary) {
    return CallWithParents(mount, path, [&] { return WriteBatch(mount, {&file, 1}, is_retry)[0]; });
  }
  if (options_.interface == Interface::kUnnamedFile) {
    const Status status = CallWithParents(
        mount, path, [&] { return mount.WriteAndLinkFile(path, GetContent(file), transfer); });
    // An earlier attempt with an unknown outcome has linked the same contents.
    return is_retry && HasErrorCode(status, EEXIST) ? Status() : status;
  }
  RETURN_IF_ERROR(CallWithParents(mount, temporary_path, [&] {
    return mount.WriteFile(temporary_path, GetContent(file), transfer);
  }));
  const auto rename = [&] { return mount.Rename(temporary_path, path); };
  if (options_.publication == Publication::kStagedRename) {
    return CallWithParents(mount, path, rename);
  }
  return has_rename ? rename() : Status();
}

bool FileSet::Verify(FileRecord& file, double sample_percent, OperationLog* log) {
  const Status status =
      benchmark_.CallOtherNode(file.writer_node, [&](size_t node_index) -> Status {
        const Instant start = GetTime();
        ASSIGN_OR_RETURN(const uint64_t bytes,
                         benchmark_.GetMount(node_index)
                             .VerifyFile(GetPath(file), GetContent(file),
                                         {.request_size = options_.request_size,
                                          .sample_percent = sample_percent}));
        if (log != nullptr) {
          log->Record(node_index, start, GetTime(), bytes);
        }
        return {};
      });
  if (!status && Benchmark::IsAvailabilityError(status.error().code)) {
    return false;
  }
  if (!status && !(status.error().code == ENOENT && file.may_be_absent)) {
    benchmark_.ReportFailure(fmt::format("file of node {} is {}: {}", file.writer_node,
                                         status.error().code == ENOENT ? "lost" : "damaged",
                                         status.error().ToString()));
  }
  file.is_verified = status.has_value();
  return true;
}

void FileSet::ReplaceFile(Worker& worker, OperationLog& log) {
  std::optional<FileRecord> file = files_.TakeRandom(worker.random());
  if (!file) {
    return;
  }
  live_bytes_ -= file->size;
  ++file->version;
  file->writer_node = worker.node_index;
  file->is_verified = false;
  const Instant start = GetTime();
  if (Publish(worker, *file)) {
    log.Record(worker.node_index, start, GetTime(), file->size);
  }
}

void FileSet::ListDirectory(Worker& worker, OperationLog& log) {
  const Instant start = GetTime();
  const auto entries = worker.mount.ListDirectory(GetDirectoryPath(ChooseDirectory(worker)));
  if (entries) {
    log.Record(worker.node_index, start, GetTime());
  } else if (entries.error().code != ENOENT) {
    benchmark_.ReportError(worker.node_index, start, entries.error());
  }
}

void FileSet::ReadBack(FileRecord file, OperationLog& log) {
  Verify(file, 100, &log);
  files_.Add(file);
}

bool FileSet::Delete(FileRecord file, OperationLog& log) {
  const bool is_sampled = MixBits(file.number) % 100 < options_.verified_deletion_percent;
  if (is_sampled && !file.is_verified && !Verify(file, options_.sample_percent, nullptr)) {
    files_.Add(file);
    return false;
  }
  // A file that failed verification stays on the volume, as evidence.
  if (file.is_verified || !is_sampled) {
    const std::string path = GetPath(file);
    const Status status = benchmark_.CallOtherNode(file.writer_node, [&](size_t node_index) {
      const Instant start = GetTime();
      Status unlinked = benchmark_.GetMount(node_index).Unlink(path);
      if (unlinked) {
        log.Record(node_index, start, GetTime(), file.size);
      } else if (Benchmark::IsAvailabilityError(unlinked.error().code)) {
        file.may_be_absent = true;
      }
      return unlinked;
    });
    if (!status && Benchmark::IsAvailabilityError(status.error().code)) {
      files_.Add(file);
      return false;
    }
    if (!(HasErrorCode(status, ENOENT) && file.may_be_absent)) {
      benchmark_.Require(status);
    }
  }
  live_bytes_ -= file.size;
  return true;
}

void FileSet::AddUncertainPath(const std::string& path) {
  const std::lock_guard lock(uncertain_paths_mutex_);
  uncertain_paths_.insert(path);
}

void FileSet::VerifyListing(size_t directory_index, const std::vector<const FileRecord*>& files,
                            OperationLog& log) {
  const std::string directory = GetDirectoryPath(directory_index);
  std::vector<DirectoryEntry> entries;
  const Status status = benchmark_.CallOtherNode(
      directory_index % benchmark_.GetNodeCount(), [&](size_t node_index) -> Status {
        const Instant start = GetTime();
        ASSIGN_OR_RETURN(entries, benchmark_.GetMount(node_index).ListDirectory(directory));
        log.Record(node_index, start, GetTime());
        return {};
      });
  if (!HasErrorCode(status, ENOENT) && !benchmark_.Require(status)) {
    return;
  }
  absl::flat_hash_set<std::string> listed_paths;
  for (const DirectoryEntry& entry : entries) {
    if (!listed_paths.insert(directory + "/" + entry.name).second) {
      benchmark_.ReportFailure(fmt::format("{} lists {} twice", directory, entry.name));
    }
  }
  for (const FileRecord* file : files) {
    if (listed_paths.erase(GetPath(*file)) == 0 && !file->may_be_absent) {
      benchmark_.ReportFailure(fmt::format("{} is missing from its directory", GetPath(*file)));
    }
  }
  for (const std::string& path : listed_paths) {
    if (!uncertain_paths_.contains(path)) {
      benchmark_.ReportFailure(fmt::format("{} is listed but should not exist", path));
    }
  }
}

void FileSet::VerifyAll(Json& report) {
  while (const std::optional<FileRecord> file = unread_files_.TakeRandom(0)) {
    files_.Add(*file);
  }
  std::deque<FileRecord> files = files_.CopyFiles();
  const auto run_phase = [&](const std::string& name, const std::string& log_name, size_t count,
                             const std::function<void(size_t, OperationLog&)>& verify) {
    Phase phase(benchmark_, name + options_.name);
    OperationLog& log = phase.AddLog(log_name, {});
    std::atomic<size_t> next_index = 0;
    const size_t thread_count =
        benchmark_.GetNodeCount() * benchmark_.GetOptions().threads_per_node;
    phase.AddWorkers(Phase::kAnyNode, std::min(count, thread_count), [&](Worker&) {
      for (size_t index = next_index++; index < count && !phase.IsEnding(); index = next_index++) {
        verify(index, log);
      }
    });
    phase.Run(report);
  };

  run_phase("read_", options_.name, files.size(), [&](size_t index, OperationLog& log) {
    if (!Verify(files[index], 100, &log)) {
      benchmark_.ReportFailure(fmt::format("no other node could read {}", GetPath(files[index])));
    }
  });
  std::vector<std::vector<const FileRecord*>> files_by_directory(GetDirectoryCount());
  for (const FileRecord& file : files) {
    files_by_directory[file.directory_index].push_back(&file);
  }
  run_phase("list_", "listings", GetDirectoryCount(), [&](size_t index, OperationLog& log) {
    VerifyListing(index, files_by_directory[index], log);
  });
}

}  // namespace diskbound::bench
