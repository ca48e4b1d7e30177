#include "tools/backup/received_marks.h"

#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include "tools/admin/text.h"
#include "tools/restore/node_requests.h"
#include "tools/restore/pending_copy.h"

namespace diskbound {
namespace {

constexpr std::string_view kMarkRecordPrefix = "mark-";

Status WriteMarkRecord(const OwnedDescriptor& staging, const std::string& text) {
  constexpr std::string_view kAction = "record its mark";
  ASSIGN_OR_RETURN(const OwnedDescriptor file,
                   OpenDescriptor(staging.Get(), ".", O_TMPFILE | O_WRONLY, kAction,
                                  S_IRUSR | S_IRGRP | S_IROTH));
  RETURN_IF_ERROR(WriteExactly(file, 0, text, kAction));
  const Status status =
      AddLink(file, staging.Get(),
              fmt::format("{}{:016x}", kMarkRecordPrefix, XXH3_64bits(text.data(), text.size())));
  return HasErrorCode(status, EEXIST) ? Status() : status;
}

// Returns the file's current path.
Result<std::string> ReadMarkRecord(const OwnedDescriptor& staging, const std::string& name,
                                   BackupManifest& manifest) {
  ASSIGN_OR_RETURN(const OwnedDescriptor file, OpenWithinMount(staging.Get(), name, O_RDONLY));
  ASSIGN_OR_RETURN(const struct stat status, file.ReadStatus());
  std::string text(std::max<size_t>(status.st_size, 1), '\0');
  RETURN_IF_ERROR(ReadExactly(file, 0, text));
  std::string path = text.substr(1);
  if (text.front() != static_cast<char>(PathSide::kBase)) {
    return path;
  }
  ASSIGN_OR_RETURN(const std::optional<TreeOperation> operation, manifest.FindOperation(path));
  return operation ? operation->path : path;
}

Status MarkPath(const OwnedDescriptor& root, const std::string& path) {
  return OpenBeneath(root, path, O_PATH | O_NOFOLLOW).and_then(MarkLostWrites);
}

}  // namespace

Status RunWithSuspendedMark(const OwnedDescriptor& staging, const OwnedDescriptor& parent,
                            const std::string& name, PathSide side, const std::string& path,
                            const std::function<Status()>& change) {
  if (Status status = change(); !HasErrorCode(status, EIO)) {
    return status;
  }
  ASSIGN_OR_RETURN(const OwnedDescriptor file,
                   OpenWithinMount(parent.Get(), name, O_PATH | O_NOFOLLOW));
  ASSIGN_OR_RETURN(const bool is_marked, HasLostWrites(file));
  // A concurrent call for another link can have cleared the mark.
  if (is_marked) {
    RETURN_IF_ERROR(WriteMarkRecord(staging, static_cast<char>(side) + path));
    const Status status = ClearLostWrites(file);
    RETURN_IF_ERROR(HasErrorCode(status, ENODATA) ? Status() : status);
  }
  return change();
}

Status RestoreSuspendedMarks(const OwnedDescriptor& staging, const OwnedDescriptor& root,
                             BackupManifest& manifest) {
  ASSIGN_OR_RETURN(NameReader reader,
                   NameReader::Open(staging.Get(), "list the staging directory"));
  while (true) {
    ASSIGN_OR_RETURN(const std::optional<std::string> name, reader.ReadName());
    if (!name) {
      return {};
    }
    if (name->starts_with(kMarkRecordPrefix)) {
      ASSIGN_OR_RETURN(const std::string path,
                       AddPathToError(*name, ReadMarkRecord(staging, *name, manifest)));
      // A member has replaced the file if the source's has lost its mark.
      ASSIGN_OR_RETURN(const bool is_replaced, manifest.HasMember(path));
      RETURN_IF_ERROR(AddPathToError("." + path, is_replaced ? Status() : MarkPath(root, path)));
      RETURN_IF_ERROR(
          CheckCall(unlinkat(staging.Get(), name->c_str(), 0), "remove the record of a mark"));
    }
  }
}

Status MarkMembers(const OwnedDescriptor& root, BackupManifest& manifest,
                   const BackupCallbacks& callbacks) {
  return manifest.VisitMarkedFiles([&](const std::string& path) {
    const Status status = MarkPath(root, path);
    // Only root can mark a read-only file, and a node of release 0.4.0 marks none.
    const bool is_refused = HasErrorCode(status, EACCES) || HasErrorCode(status, EPERM);
    callbacks.report_notice(fmt::format("{} may have lost unsynced writes before the backup{}",
                                        QuoteText("." + path),
                                        is_refused ? "; " + status.error().ToString() : ""));
    return is_refused ? Status() : AddPathToError("." + path, status);
  });
}

}  // namespace diskbound
