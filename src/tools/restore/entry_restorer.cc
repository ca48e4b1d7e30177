#include "tools/restore/entry_restorer.h"

#include <unistd.h>

#include "tools/admin/text.h"
#include "tools/restore/pending_copy.h"

namespace diskbound {

Status TargetEntry::Verify() {
  ASSIGN_OR_RETURN(state, RequestVerification(directory, name));
  // A marked file is not replaced, because it can have synced data that its source lacks.
  return state == repair_protocol::EntryState::kMarkedFile ? MakeLostWritesError("it") : Status();
}

Result<bool> EntryRestorer::NeedsRestore(const TargetEntry& target, bool is_source_directory) {
  using enum repair_protocol::EntryState;
  if (target.state == kDamagedAttachment) {
    return MakeDamagedAttachmentError();
  }
  if (target.state == kDamagedFile && geteuid() != 0) {
    return MakeError(EPERM, "it is damaged, and only root can move it to lost+found");
  }
  if (target.NeedsCopy()) {
    return true;
  }
  if (is_source_directory != (target.state == kDirectory)) {
    log_.ReportNotice(target.path, is_source_directory
                                       ? "kept, although only its source is a directory"
                                       : "kept, although its source is not a directory");
  }
  log_.CountName(&RestoreReport::kept_count);
  return false;
}

Result<bool> EntryRestorer::PublishName(const TargetEntry& target,
                                        const std::function<Status()>& add_name) {
  std::string isolated_path;
  if (target.state == repair_protocol::EntryState::kDamagedFile) {
    // The node verifies the file again, and keeps one that has been rewritten or replaced.
    Result<std::string> result = RequestRepair(target.directory, target.name);
    if (HasErrorCode(result, ESTALE)) {
      // The name was replaced during that verification.
      result = RequestRepair(target.directory, target.name);
    }
    if (!HasErrorCode(result, ENOENT)) {
      ASSIGN_OR_RETURN(isolated_path, std::move(result));
    }
  }
  if (!isolated_path.empty()) {
    log_.ReportNotice(target.path, fmt::format("the damaged file is now {} in the volume",
                                               QuoteText(isolated_path)));
  }
  const Status status = add_name();
  if (HasErrorCode(status, EEXIST)) {
    log_.CountName(&RestoreReport::kept_count);
    return false;
  }
  RETURN_IF_ERROR(status);
  log_.CountName(isolated_path.empty() ? &RestoreReport::created_count
                                       : &RestoreReport::replaced_count);
  return true;
}

Result<std::optional<OwnedDescriptor>> EntryRestorer::RestoreByCopy(const SourceFile& source,
                                                                    const TargetEntry& target) {
  // Each concurrent restore cleans a directory once.
  constexpr int kMaxAttemptCount = 64;
  ASSIGN_OR_RETURN(const bool needs_restore, NeedsRestore(target, S_ISDIR(source.status.st_mode)));
  if (!needs_restore) {
    return std::nullopt;
  }
  for (int attempt = 1;; ++attempt) {
    PendingCopy copy(target.directory);
    const Result<bool> is_published =
        copy.Create(source, options_, log_.GetWrittenBytes()).and_then([&] {
          return PublishName(target, [&] { return copy.Publish(target.name); });
        });
    if (is_published) {
      return *is_published ? std::optional(copy.TakeDescriptor()) : std::nullopt;
    }
    if (attempt == kMaxAttemptCount || !copy.WasRemoved()) {
      return tl::unexpected(is_published.error());
    }
  }
}

Status EntryRestorer::RestoreByLink(const OwnedDescriptor& copy, const TargetEntry& target) {
  ASSIGN_OR_RETURN(const bool needs_restore, NeedsRestore(target, /*is_source_directory=*/false));
  if (needs_restore) {
    RETURN_IF_ERROR(
        PublishName(target, [&] { return AddLink(copy, target.directory, target.name); }));
  }
  return {};
}

}  // namespace diskbound
