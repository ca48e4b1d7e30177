#include "tools/fsck/extract.h"

#include <sys/stat.h>

#include <algorithm>
#include <climits>
#include <filesystem>

#include "tools/admin/maintenance.h"
#include "tools/admin/text.h"
#include "tools/fsck/directory_walk.h"
#include "tools/fsck/extent_walk.h"
#include "tools/fsck/output_tree.h"
#include "tools/fsck/progress_timer.h"
#include "tools/fsck/validity.h"
#include "tools/fsck/volume_path.h"

namespace diskbound {
namespace {

std::vector<std::string> NormalizePaths(std::vector<std::string> paths) {
  std::ranges::transform(paths, paths.begin(), NormalizePath);
  return paths;
}

class Extraction {
 public:
  Extraction(const AdminVolume& volume, const ExtractOptions& options, OutputTree output)
      : root_(volume.superblock.GetRootInode()),
        options_(options),
        output_(std::move(output)),
        reader_(volume, VolumeReader::Mode::kOffline),
        walk_(volume, reader_,
              [this](ProblemType /*type*/, const PathNode& file, const std::string& description) {
                ReportFailure(file.GetPath(root_), description);
              },
              {.selected_paths = NormalizePaths(options.paths)}),
        progress_timer_(volume.runtime) {
    reader_.SetGroupCount(volume.GetMaxGroupCount());
    for (const std::string& path : options.paths) {
      selected_paths_.insert(NormalizePath(path));
    }
    missing_paths_ = selected_paths_;
  }

  Task<Result<ExtractReport>> Run() {
    CO_RETURN_IF_ERROR(co_await walk_.Run(std::bind_front(&Extraction::ExtractLink, this)));
    for (const std::string& path : missing_paths_) {
      ReportFailure(path, "the path was not found");
    }
    for (const auto& [path, id] : further_links_) {
      CO_RETURN_IF_ERROR(CountName(path, output_.AddHardLink(path, first_links_.at(id))));
    }
    // Last and children first, because a new entry changes the times and a mode can deny access.
    for (; !directories_.empty(); directories_.pop_back()) {
      SetAttributes(directories_.back().first, directories_.back().second);
    }
    CO_RETURN_IF_ERROR(output_.Finish());
    co_return report_;
  }

 private:
  // Gets data within the file's size. An error stops the reading.
  using DataSink = std::function<Status(uint64_t offset, std::span<const uint8_t> bytes)>;

  void ReportFailure(const std::string& path, const std::string& reason) {
    ++report_.failure_count;
    options_.report_failure(path, reason);
  }

  void ReportProgress() {
    if (options_.report_progress && progress_timer_.RestartIfDue()) {
      options_.report_progress(report_);
    }
  }

  // Returns whether `creation` succeeded. Only a full output directory ends the extraction.
  Result<bool> CountName(const std::string& path, const Status& creation) {
    if (HasErrorCode(creation, ENOSPC) || HasErrorCode(creation, EDQUOT)) {
      return MakeError(creation.error().code, "{}: {}", QuoteText(path), creation.error().message);
    }
    if (!creation) {
      ReportFailure(path, creation.error().message);
      return false;
    }
    ++report_.name_count;
    ReportProgress();
    return true;
  }

  void SetAttributes(const std::string& path, const OutputAttributes& attributes) {
    if (const Status status = output_.SetAttributes(path, attributes); !status) {
      ReportFailure(path, "it was copied without some attributes: " + status.error().message);
    }
  }

  [[nodiscard]] bool IsSelected(const std::string& path) const {
    return std::ranges::any_of(selected_paths_,
                               [&](const std::string& top) { return IsInTree(path, top); });
  }

  [[nodiscard]] bool IsAboveSelection(const std::string& path) const {
    return std::ranges::any_of(selected_paths_,
                               [&](const std::string& top) { return IsInTree(top, path); });
  }

  Task<Status> ExtractLink(DirectoryWalk::Link link) {
    const std::string path = link.file->GetPath(root_);
    if (!IsSelected(path) && !IsAboveSelection(path)) {
      co_return Status();
    }
    missing_paths_.erase(path);
    if ((link.bucket || link.snapshot) && !IsValidName(link.file->name)) {
      ReportFailure(path, "its name is not valid");
      co_return Status();
    }
    CO_ASSIGN_OR_RETURN(const auto linked, co_await walk_.ReadInode(link));
    if (!linked || (!S_ISDIR(linked->inode.mode) && !IsSelected(path))) {
      co_return Status();
    }
    if (linked->is_nested_root) {
      ReportFailure(path, "it is another project, whose files the snapshot lacks");
      co_return Status();
    }
    co_return co_await ExtractInode(path, link, linked->inode);
  }

  Task<Status> ExtractInode(const std::string& path, const DirectoryWalk::Link& link,
                            const Inode& inode) {
    const InodeId id = link.GetVersionId();
    if (!HasFileType(inode)) {
      ReportFailure(path, fmt::format("its mode {:#o} is not valid", inode.mode));
      co_return Status();
    }
    // No node is using the volume, so the holder of any write lock has failed.
    if (inode.has_lost_writes || inode.writer != kNoIncarnation) {
      ReportFailure(path, "it may lack unsynced writes, because a node failed while writing it");
    }
    if (!S_ISDIR(inode.mode) && inode.link_count > 1 && !first_links_.emplace(id, path).second) {
      further_links_.emplace_back(path, id);
      co_return Status();
    }
    CO_ASSIGN_OR_RETURN(const bool is_created, co_await CreateName(path, id, inode));
    if (!is_created) {
      co_return Status();
    }
    CO_ASSIGN_OR_RETURN(OutputAttributes attributes, co_await ReadAttributes(path, link, inode));
    if (!S_ISDIR(inode.mode)) {
      SetAttributes(path, attributes);
      co_return Status();
    }
    directories_.emplace_back(path, std::move(attributes));
    CO_ASSIGN_OR_RETURN(const bool is_queued, co_await walk_.QueueEntries(link));
    if (!is_queued) {
      ReportFailure(path, "the directory has a second name, under which its files were copied");
    }
    co_return Status();
  }

  // Returns like CountName.
  Task<Result<bool>> CreateName(const std::string& path, InodeId id, const Inode& inode) {
    switch (inode.mode & S_IFMT) {
      case S_IFREG:
        co_return co_await CopyRegularFile(path, id, inode);
      case S_IFLNK:
        co_return co_await CopySymbolicLink(path, inode);
      case S_IFDIR:
        co_return CountName(path, output_.AddDirectory(path));
      default:
        co_return CountName(path, output_.AddSpecialFile(path, inode));
    }
  }

  Task<Result<bool>> CopyRegularFile(const std::string& path, InodeId id, const Inode& inode) {
    const std::string incomplete_path = output_.GetIncompletePath(id);
    OutputFile file(incomplete_path, inode.size);
    const Result<FileRanges> damaged_ranges =
        co_await ReadData(inode, [&](uint64_t offset, std::span<const uint8_t> bytes) {
          file.Write(offset, bytes);
          report_.written_bytes += bytes.size();
          ReportProgress();
          return file.GetStatus();
        });
    if (const Status status = file.Close(); !status) {
      co_return CountName(path, status);
    }
    CO_RETURN_IF_ERROR(damaged_ranges);
    if (!damaged_ranges->empty()) {
      ReportFailure(path, fmt::format("{}; the rest is in {}", DescribeDamage(*damaged_ranges),
                                      QuoteText(incomplete_path)));
      co_return false;
    }
    co_return CountName(path, output_.PublishFile(path, id));
  }

  Task<Result<bool>> CopySymbolicLink(const std::string& path, const Inode& inode) {
    if (inode.size <= PATH_MAX) {
      std::string target(inode.size, '\0');
      CO_ASSIGN_OR_RETURN(
          const FileRanges damaged_ranges,
          co_await ReadData(inode, [&](uint64_t offset, std::span<const uint8_t> bytes) {
            std::ranges::copy(bytes, &target[offset]);
            return Status();
          }));
      if (damaged_ranges.empty()) {
        co_return CountName(path, output_.AddSymbolicLink(path, target));
      }
    }
    ReportFailure(path, "the target of the symbolic link is damaged");
    co_return false;
  }

  // Returns the damaged ranges.
  Task<Result<FileRanges>> ReadData(const Inode& inode, DataSink sink) {
    const auto read_extent = [&](Extent extent) -> Task<Result<std::optional<Bytes>>> {
      CO_ASSIGN_OR_RETURN(std::optional<Bytes> bytes, co_await reader_.ReadExtent(extent));
      if (bytes && extent.height == 0) {
        const uint64_t offset = extent.file_block * kBlockSize;
        const size_t size = std::min(bytes->size(), inode.size - offset);
        CO_RETURN_IF_ERROR(sink(offset, std::span(*bytes).first(size)));
        // Data beyond the size means that the size is wrong.
        if (!IsZero(std::span(*bytes).subspan(size))) {
          bytes.reset();
        }
      }
      co_return bytes;
    };
    const FileRanges ranges = {kWholeFile};
    co_return co_await WalkExtents(inode, ranges, read_extent);
  }

  Task<Result<OutputAttributes>> ReadAttributes(const std::string& path,
                                                const DirectoryWalk::Link& link,
                                                const Inode& inode) {
    OutputAttributes attributes = {inode.mode, inode.uid, inode.gid, inode.access_time,
                                   inode.modification_time};
    if (S_ISDIR(inode.mode)) {
      CO_ASSIGN_OR_RETURN(const auto state, co_await walk_.ReadState(link));
      if (state) {
        attributes.modification_time = state->modification_time;
      } else {
        ReportFailure(path, "it was copied without its modification time, which is damaged");
      }
    }
    if (inode.extended_attributes.block != kNoBlock) {
      CO_ASSIGN_OR_RETURN(const auto bytes,
                          co_await reader_.ReadExtent(ConvertToExtent(inode.extended_attributes)));
      if (auto contents =
              bytes ? DecodeBlock<AttachmentContents<ExtendedAttribute>>(*bytes) : std::nullopt) {
        attributes.extended_attributes = std::move(contents->entries);
      } else {
        ReportFailure(path, "it was copied without its extended attributes, which are damaged");
      }
    }
    if (inode.access_control_list.block != kNoBlock) {
      CO_ASSIGN_OR_RETURN(const auto bytes,
                          co_await reader_.ReadExtent(ConvertToExtent(inode.access_control_list)));
      if (auto contents =
              bytes ? DecodeBlock<AttachmentContents<AclEntry>>(*bytes) : std::nullopt) {
        attributes.acl_entries = std::move(contents->entries);
      } else {
        attributes.mode = RestrictModeToOwner(attributes.mode);
        ReportFailure(path, "its ACL is damaged, so only its owner can access the copy");
      }
    }
    co_return attributes;
  }

  InodeId root_;
  const ExtractOptions& options_;
  OutputTree output_;
  VolumeReader reader_;
  DirectoryWalk walk_;
  ProgressTimer progress_timer_;
  std::set<std::string> selected_paths_;
  std::set<std::string> missing_paths_;
  // For inodes with several links: the path that gets the contents, and the other paths.
  absl::flat_hash_map<InodeId, std::string> first_links_;
  std::vector<std::pair<std::string, InodeId>> further_links_;
  // Each follows its parent.
  std::vector<std::pair<std::string, OutputAttributes>> directories_;
  ExtractReport report_;
};

}  // namespace

Task<Result<ExtractReport>> ExtractFiles(Runtime& runtime, BlockDevice& device,
                                         ExtractOptions options) {
  CO_ASSIGN_OR_RETURN(const AdminVolume volume,
                      co_await AdminVolume::OpenWithFallback(runtime, device));
  ActivityMonitor monitor(volume);
  CO_RETURN_IF_ERROR(co_await monitor.StartAndWatchBriefly());
  CO_ASSIGN_OR_RETURN(OutputTree output, OutputTree::Create(options.output_directory));
  Extraction extraction(volume, options, std::move(output));
  CO_ASSIGN_OR_RETURN(const ExtractReport report, co_await extraction.Run());
  const Status status = co_await monitor.CheckUnchanged();
  if (HasErrorCode(status, EBUSY)) {
    // Not EBUSY, which means that nothing was created and that the call can be repeated.
    co_return MakeError(ESTALE, "the copy may lack files: {}", status.error().ToString());
  }
  CO_RETURN_IF_ERROR(status);
  co_return report;
}

}  // namespace diskbound
