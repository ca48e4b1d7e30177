#include "tools/restore/linked_file.h"

namespace diskbound {

Result<LinkedFile::OpenedEntry> LinkedFile::OpenEntry(const std::string& path) const {
  const size_t index = path.rfind('/');
  OpenedEntry entry;
  ASSIGN_OR_RETURN(entry.parent, roots_.OpenPath(path.substr(0, index)));
  entry.target = {entry.parent->target.Get(), path.substr(index + 1), path};
  return entry;
}

Status LinkedFile::FindEqualCopy(const SourceFile& source) {
  for (; !copy_ && !kept_paths_.empty(); kept_paths_.pop_back()) {
    ASSIGN_OR_RETURN(const OpenedEntry entry, OpenEntry(kept_paths_.back()));
    ASSIGN_OR_RETURN(SourceFile candidate,
                     SourceFile::Open(entry.target.directory, entry.target.name));
    ASSIGN_OR_RETURN(const bool is_equal, source.IsEqualTo(candidate, options_));
    if (is_equal) {
      copy_ = std::move(candidate.descriptor);
    }
  }
  return {};
}

Status LinkedFile::RestoreName(const std::string& path) {
  ASSIGN_OR_RETURN(OpenedEntry entry, OpenEntry(path));
  ASSIGN_OR_RETURN(const SourceFile source,
                   SourceFile::Open(entry.parent->source.descriptor.Get(), entry.target.name));
  // The name may have got another inode since the walk.
  if (source.status.st_dev != source_status_.st_dev ||
      source.status.st_ino != source_status_.st_ino) {
    copy_.reset();
    source_status_ = source.status;
  }
  RETURN_IF_ERROR(entry.target.Verify());
  RETURN_IF_ERROR(FindEqualCopy(source));
  EntryRestorer restorer(options_, log_);
  if (copy_) {
    return restorer.RestoreByLink(*copy_, entry.target);
  }
  ASSIGN_OR_RETURN(copy_, restorer.RestoreByCopy(source, entry.target));
  if (!copy_) {
    kept_paths_.push_back(path);
  }
  return {};
}

bool LinkedFile::RestoreNames(const std::vector<std::string>& paths) {
  const auto is_intact = [this](const std::string& path) {
    Result<OpenedEntry> entry = OpenEntry(path);
    return entry && entry->target.Verify() &&
           entry->target.state == repair_protocol::EntryState::kIntactFile;
  };
  // The intact names come first, because one of them can be the copy of an earlier restore.
  // The others are sorted, so that concurrent restores publish their copies under the same name.
  std::set<std::string> remaining_paths;
  for (const std::string& path : paths) {
    if (paths.size() > 1 && is_intact(path)) {
      kept_paths_.push_back(path);
      log_.CountName(&RestoreReport::kept_count);
    } else {
      remaining_paths.insert(path);
    }
  }
  bool is_complete = true;
  for (const std::string& path : remaining_paths) {
    if (log_.HasFatalError()) {
      return false;
    }
    if (const Status status = RestoreName(path); !status) {
      log_.ReportFailure(path, status.error());
      is_complete = false;
    }
  }
  return is_complete;
}

}  // namespace diskbound
