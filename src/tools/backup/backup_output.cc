#include "tools/backup/backup_output.h"

#include <fcntl.h>
#include <unistd.h>

#include <filesystem>
#include <sstream>

#include "base/units.h"
#include "tools/admin/text.h"
#include "tools/backup/part_reader.h"
#include "tools/backup/pax_acls.h"

namespace diskbound {
namespace {

// An interruption loses at most this much, and one member.
constexpr uint64_t kSendCheckpointBytes = 256 << 20;
// Six digits, so that a shell sorts the parts.
constexpr uint64_t kMaxPartNumber = 999'999;
// One sector, which is replaced as a whole.
constexpr size_t kSendStateSize = 512;

tl::unexpected<Error> MakeOccupiedOutputError(const std::string& path) {
  return MakeError(EEXIST, "{} is from another backup; choose another --output, or remove it",
                   QuoteText(path));
}

}  // namespace

BackupOutput::~BackupOutput() {
  if (state_.Get() >= 0 && (IsComplete() || (!part_ && !has_checkpoint_))) {
    unlink((prefix_ + ".state").c_str());
  }
}

std::string BackupOutput::GetPartPath(uint64_t number) const {
  return fmt::format("{}.{:06}.tar", prefix_, number);
}

uint64_t BackupOutput::GetFreeSize() const {
  return split_size_ - std::min(split_size_, part_->GetSize() + PartWriter::kMaxTailSize);
}

void BackupOutput::AdvanceToNextPart(uint64_t size) {
  paths_.push_back(GetPartPath());
  finished_size_ += size;
  trailer_.previous_checksum = trailer_.checksum;
  ++trailer_.part_number;
}

Status BackupOutput::CheckExistingParts(
    const std::function<bool(const BackupIdentity&)>& is_own) const {
  for (const uint64_t number : existing_numbers_) {
    const std::string path = GetPartPath(number);
    RETURN_IF_ERROR(directory_.OpenExistingFile(path, O_RDONLY));
    const auto part = PartReader::Open(path);
    if (!part) {
      return MakeError(part.error().code, "{}: {}; choose another --output, or remove it",
                       QuoteText(path), part.error().ToString());
    }
    if (!is_own((*part)->GetTrailer().backup)) {
      return MakeOccupiedOutputError(path);
    }
  }
  return {};
}

Status BackupOutput::Open(const BackupIdentity& backup) {
  ASSIGN_OR_RETURN(directory_, OutputDirectory::Open(prefix_));
  ASSIGN_OR_RETURN(OwnedDescriptor state, directory_.OpenAndLockFile(prefix_ + ".state"));
  ASSIGN_OR_RETURN(const struct stat state_status, state.ReadStatus());
  ASSIGN_OR_RETURN(existing_numbers_, directory_.ListPartNumbers(".tar"));
  state_ = std::move(state);
  has_checkpoint_ = state_status.st_size > 0;
  return CheckExistingParts([&](const BackupIdentity& found) {
    return found.snapshot == backup.snapshot && found.base == backup.base;
  });
}

Result<bool> BackupOutput::KeepExistingPart(const BackupCallbacks& callbacks) {
  if (!std::ranges::binary_search(existing_numbers_, trailer_.part_number)) {
    return false;
  }
  const std::string path = GetPartPath();
  callbacks.report_progress("verifying " + QuoteText(path));
  ASSIGN_OR_RETURN(const OwnedDescriptor file, directory_.OpenExistingFile(path, O_RDONLY));
  RETURN_IF_ERROR(AddPathToError(path, CheckCall(fsync(file.Get()), "sync it")));
  // The page cache could hide damage.
  posix_fadvise(file.Get(), 0, 0, POSIX_FADV_DONTNEED);
  ASSIGN_OR_RETURN(const auto part, AddPathToError(path, PartReader::Open(file.GetPath())));
  const Trailer& found = part->GetTrailer();
  if (found.backup != trailer_.backup || found.part_number != trailer_.part_number ||
      found.previous_checksum != trailer_.previous_checksum) {
    return false;
  }
  if (const Status status = part->VerifyChecksum(); !status) {
    callbacks.report_notice(fmt::format("{}: {}; writing it and the later parts again",
                                        QuoteText(path), status.error().ToString()));
    return false;
  }
  trailer_ = found;
  AdvanceToNextPart(part->GetSize());
  return true;
}

Result<BackupPosition> BackupOutput::Resume(const BackupIdentity& backup,
                                            const BackupCallbacks& callbacks) {
  RETURN_IF_ERROR(CheckExistingParts([&](const BackupIdentity& found) { return found == backup; }));
  trailer_.backup = backup;
  while (!IsComplete()) {
    ASSIGN_OR_RETURN(const bool is_kept, KeepExistingPart(callbacks));
    if (!is_kept) {
      RETURN_IF_ERROR(OpenPart(/*resumes=*/true));
      break;
    }
  }
  return trailer_.end_position;
}

Status BackupOutput::SaveState() {
  ASSIGN_OR_RETURN(const std::string checksum,
                   AddPathToError(GetPartialPath(), part_->Synchronize()));
  saved_size_ = part_->GetSize();
  const BackupIdentity& backup = trailer_.backup;
  std::string text =
      fmt::format("{} {} {} {} {} {} {} {}\n", backup.snapshot.id, backup.plan_hash,
                  trailer_.part_number, trailer_.end_position.member_count, saved_size_, checksum,
                  trailer_.version, trailer_.previous_checksum);
  text.resize(kSendStateSize, '\n');
  RETURN_IF_ERROR(WriteExactly(state_, 0, text, "save the state of the send"));
  RETURN_IF_ERROR(CheckCall(fsync(state_.Get()), "save the state of the send"));
  return directory_.Synchronize();
}

Status BackupOutput::OpenPart(bool resumes) {
  if (trailer_.part_number > kMaxPartNumber) {
    return MakeError(EFBIG, "the backup needs over {} parts; raise --split-size", kMaxPartNumber);
  }
  // It has files that others may not read.
  ASSIGN_OR_RETURN(OutputDirectory::PrivateFile file, directory_.OpenPrivateFile(GetPartialPath()));
  part_ = std::make_unique<PartWriter>(std::move(file.descriptor));
  saved_size_ = 0;
  std::string text(kSendStateSize, '\0');
  Trailer saved;
  uint64_t size = 0;
  std::istringstream fields(resumes && ReadExactly(state_, 0, text) ? text : "");
  fields >> saved.backup.snapshot.id >> saved.backup.plan_hash >> saved.part_number >>
      saved.end_position.member_count >> size >> saved.checksum >> saved.version >>
      saved.previous_checksum;
  // The previous part ends at another member if it has been written again with another split.
  const bool is_valid = saved.previous_checksum == trailer_.previous_checksum &&
                        saved.backup.snapshot.id == trailer_.backup.snapshot.id &&
                        saved.backup.plan_hash == trailer_.backup.plan_hash &&
                        saved.part_number == trailer_.part_number &&
                        size + PartWriter::kMaxTailSize <= split_size_;
  ASSIGN_OR_RETURN(
      const bool is_kept,
      AddPathToError(GetPartialPath(),
                     part_->Resume(is_valid ? size : 0, saved.checksum, file.predecessor)));
  if (is_kept) {
    trailer_.end_position.member_count = saved.end_position.member_count;
    trailer_.version = saved.version;
    saved_size_ = size;
  }
  return {};
}

Status BackupOutput::WriteAncestors() {
  for (const Member& directory : ancestors_) {
    RETURN_IF_ERROR(part_->GetMemberWriter().BeginMember(directory));
    RETURN_IF_ERROR(part_->GetMemberWriter().EndMember());
  }
  return {};
}

Status BackupOutput::BeginMember(const Member& member) {
  while (!ancestors_.empty() && !IsWithinDirectory(member.path, ancestors_.back().path)) {
    ancestors_.pop_back();
  }
  const uint64_t size = PaxWriter::EstimateSize(member);
  if (part_->GetSize() > 0 && size > GetFreeSize()) {
    RETURN_IF_ERROR(part_->BeginOperations(0, trailer_));
    RETURN_IF_ERROR(FinishPart(/*is_last=*/false));
  }
  if (part_->GetSize() == 0) {
    RETURN_IF_ERROR(WriteAncestors());
  }
  if (size > GetFreeSize()) {
    return MakeError(EFBIG, "{} needs an archive of {}; repeat the send with a larger --split-size",
                     QuoteText("." + member.path),
                     FormatSize(part_->GetSize() + size + PartWriter::kMaxTailSize));
  }
  if (ChangesModeInLibarchive(member)) {
    trailer_.version = Trailer::kAclVersion;
  }
  if (member.GetType() == S_IFDIR) {
    ancestors_.push_back(member);
  }
  return AddPathToError("." + member.path, part_->GetMemberWriter().BeginMember(member));
}

Status BackupOutput::WriteData(uint64_t offset, std::string_view data) {
  RETURN_IF_ERROR(part_->GetMemberWriter().WriteData(offset, data));
  return part_->GetStatus() ? Status() : AddPathToError(GetPartialPath(), part_->GetStatus());
}

Status BackupOutput::EndMember() {
  RETURN_IF_ERROR(part_->GetMemberWriter().EndMember());
  ++trailer_.end_position.member_count;
  return part_->GetSize() >= saved_size_ + kSendCheckpointBytes ? SaveState() : Status();
}

Status BackupOutput::FinishPart(bool is_last) {
  Trailer trailer = trailer_;
  trailer.is_last_part = is_last;
  RETURN_IF_ERROR(AddPathToError(GetPartialPath(), part_->Finish(trailer)));
  if (!std::ranges::binary_search(existing_numbers_, trailer.part_number) &&
      std::filesystem::exists(std::filesystem::symlink_status(GetPartPath()))) {
    return MakeOccupiedOutputError(GetPartPath());
  }
  if (rename(GetPartialPath().c_str(), GetPartPath().c_str()) < 0) {
    return MakeSystemError("cannot rename", QuoteText(GetPartialPath()));
  }
  RETURN_IF_ERROR(directory_.Synchronize());
  trailer_ = trailer;
  AdvanceToNextPart(std::exchange(part_, nullptr)->GetSize());
  return is_last ? Status() : OpenPart(/*resumes=*/false);
}

Status BackupOutput::Finish(uint64_t size, const OperationSource& visit_operations) {
  uint64_t& position = trailer_.end_position.operation_bytes;
  uint64_t part_end = 0;
  const auto begin_part = [&] {
    part_end = position + std::min(size - position, GetFreeSize());
    return part_->BeginOperations(part_end - position, trailer_);
  };
  RETURN_IF_ERROR(begin_part());
  uint64_t skipped_size = position;
  RETURN_IF_ERROR(visit_operations([&](const TreeOperation& operation) -> Status {
    const std::string encoded = EncodeOperation(operation);
    std::string_view bytes =
        std::string_view(encoded).substr(std::min(skipped_size, encoded.size()));
    skipped_size -= encoded.size() - bytes.size();
    while (!bytes.empty()) {
      if (position == part_end) {
        RETURN_IF_ERROR(FinishPart(/*is_last=*/false));
        RETURN_IF_ERROR(begin_part());
      }
      const std::string_view piece = bytes.substr(0, part_end - position);
      RETURN_IF_ERROR(AddPathToError(GetPartialPath(), part_->AddOperations(piece)));
      position += piece.size();
      bytes.remove_prefix(piece.size());
    }
    return {};
  }));
  return FinishPart(/*is_last=*/true);
}

Status BackupOutput::Commit() {
  CHECK(IsComplete());
  const auto remove = [](const std::string& path) {
    return AddPathToError(path, CheckCall(unlink(path.c_str()), "remove it"));
  };
  for (const uint64_t number : existing_numbers_) {
    RETURN_IF_ERROR(number > paths_.size() ? remove(GetPartPath(number)) : Status());
  }
  ASSIGN_OR_RETURN(const auto partial_numbers, directory_.ListPartNumbers(".tar.partial"));
  for (const uint64_t number : partial_numbers) {
    RETURN_IF_ERROR(remove(GetPartPath(number) + ".partial"));
  }
  return directory_.Synchronize();
}

}  // namespace diskbound
