#include "tools/backup/backup_output.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <filesystem>
#include <sstream>

#include "base/units.h"
#include "tools/admin/text.h"
#include "tools/backup/part_reader.h"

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
  if (state_.Get() >= 0 && !part_) {
    unlink((prefix_ + ".state").c_str());
  }
}

std::string BackupOutput::GetPartPath() const {
  return fmt::format("{}.{:06}.tar", prefix_, trailer_.part_number);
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

Status BackupOutput::Open(const BackupIdentity& backup) {
  const std::filesystem::path prefix(prefix_);
  std::error_code error;
  const std::filesystem::file_status status = std::filesystem::status(prefix, error);
  if (!prefix.has_filename() || prefix == "-" || is_directory(status) || is_other(status)) {
    return MakeError(EINVAL,
                     "--output {} is a directory, device or stream; expected the start of a "
                     "file's name, such as DIRECTORY/NAME",
                     QuoteText(prefix_));
  }
  const std::string directory = prefix.has_parent_path() ? prefix.parent_path() : ".";
  ASSIGN_OR_RETURN(directory_,
                   AddPathToError(directory, OpenDescriptor(AT_FDCWD, directory,
                                                            O_RDONLY | O_DIRECTORY, "open it")));
  while (!IsComplete()) {
    const auto part = PartReader::Open(GetPartPath());
    if (HasErrorCode(part, ENOENT)) {
      break;
    }
    if (!part) {
      return MakePathError(GetPartPath(), part.error());
    }
    const Trailer& found = (*part)->GetTrailer();
    if (found.backup.snapshot != backup.snapshot || found.backup.base != backup.base ||
        found.part_number != trailer_.part_number ||
        found.previous_checksum != trailer_.previous_checksum) {
      return MakeOccupiedOutputError(GetPartPath());
    }
    trailer_ = found;
    AdvanceToNextPart((*part)->GetSize());
  }
  const std::string path = prefix_ + ".state";
  ASSIGN_OR_RETURN(
      OwnedDescriptor state,
      AddPathToError(path, OpenDescriptor(AT_FDCWD, path, O_RDWR | O_CREAT | O_NOFOLLOW,
                                          "create it", S_IRUSR | S_IWUSR)));
  if (flock(state.Get(), LOCK_EX | LOCK_NB) < 0) {
    return errno == EWOULDBLOCK ? MakeError(EBUSY, "another send writes to {}", QuoteText(prefix_))
                                : MakeSystemError("cannot lock", QuoteText(path));
  }
  state_ = std::move(state);
  return {};
}

Result<BackupPosition> BackupOutput::Resume(const BackupIdentity& backup) {
  if (!paths_.empty() && trailer_.backup != backup) {
    return MakeOccupiedOutputError(paths_.back());
  }
  trailer_.backup = backup;
  if (!IsComplete()) {
    RETURN_IF_ERROR(OpenPart());
    RETURN_IF_ERROR(AddPathToError(GetPartialPath(), LoadState()));
  }
  return trailer_.end_position;
}

Status BackupOutput::OpenPart() {
  if (trailer_.part_number > kMaxPartNumber) {
    return MakeError(EFBIG, "the backup needs over {} parts; raise --split-size", kMaxPartNumber);
  }
  // It has files that others may not read.
  ASSIGN_OR_RETURN(
      OwnedDescriptor file,
      AddPathToError(GetPartialPath(),
                     OpenDescriptor(AT_FDCWD, GetPartialPath(), O_RDWR | O_CREAT | O_NOFOLLOW,
                                    "create it", S_IRUSR | S_IWUSR)));
  part_ = std::make_unique<PartWriter>(std::move(file));
  saved_size_ = 0;
  return {};
}

Status BackupOutput::SaveState() {
  ASSIGN_OR_RETURN(const std::string checksum,
                   AddPathToError(GetPartialPath(), part_->Synchronize()));
  saved_size_ = part_->GetSize();
  const BackupIdentity& backup = trailer_.backup;
  std::string text =
      fmt::format("{} {} {} {} {} {}\n", backup.snapshot.id, backup.plan_hash, trailer_.part_number,
                  trailer_.end_position.member_count, saved_size_, checksum);
  text.resize(kSendStateSize, '\n');
  RETURN_IF_ERROR(WriteExactly(state_, 0, text, "save the state of the send"));
  RETURN_IF_ERROR(CheckCall(fsync(state_.Get()), "save the state of the send"));
  return CheckCall(fsync(directory_.Get()), "save the state of the send");
}

Status BackupOutput::LoadState() {
  std::string text(kSendStateSize, '\0');
  Trailer saved;
  uint64_t size = 0;
  const bool is_valid =
      ReadExactly(state_, 0, text) &&
      std::istringstream(text) >> saved.backup.snapshot.id >> saved.backup.plan_hash >>
          saved.part_number >> saved.end_position.member_count >> size >> saved.checksum &&
      saved.backup.snapshot.id == trailer_.backup.snapshot.id &&
      saved.backup.plan_hash == trailer_.backup.plan_hash &&
      saved.part_number == trailer_.part_number && size + PartWriter::kMaxTailSize <= split_size_;
  ASSIGN_OR_RETURN(const bool is_kept, part_->Resume(is_valid ? size : 0, saved.checksum));
  if (is_kept) {
    trailer_.end_position.member_count = saved.end_position.member_count;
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
  if (std::filesystem::exists(std::filesystem::symlink_status(GetPartPath()))) {
    return MakeOccupiedOutputError(GetPartPath());
  }
  if (rename(GetPartialPath().c_str(), GetPartPath().c_str()) < 0 || fsync(directory_.Get()) < 0) {
    return MakeSystemError("cannot rename", QuoteText(GetPartialPath()));
  }
  trailer_ = trailer;
  AdvanceToNextPart(std::exchange(part_, nullptr)->GetSize());
  if (is_last) {
    return {};
  }
  RETURN_IF_ERROR(OpenPart());
  return AddPathToError(GetPartialPath(), part_->Resume(0, "")).map([](bool /*is_kept*/) {});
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

}  // namespace diskbound
